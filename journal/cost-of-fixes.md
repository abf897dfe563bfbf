# What the fixes after 8131c54 cost

Each `bug-*.md` has its own fix's cost. Together, up to aeec14c, on `scenarios/flood.toml` with 32 cores, in three alternating runs that all verified:

| Commit | Accepted jobs/s | CPU-seconds |
| --- | --- | --- |
| 8131c54 | 182,617; 219,325; 264,293 | 1,329; 1,235; 1,217 |
| aeec14c | 211,645; 212,584; 266,747 | 1,277; 1,246; 1,217 |

The medians differ by 3% and 1%, within the range of 8131c54. The host had other load, which fell from run to run.
aeec14c lacks the storage generations and the workers' check of positions.
