# What the fixes after 8131c54 cost

Each `bug-*.md` has its own fix's cost. Together, on `scenarios/flood.toml` with 32 cores, in four series of three alternating runs that all verified:

| Series | Commit | Accepted jobs/s | CPU-seconds |
| --- | --- | --- | --- |
| 1 | 8131c54 | 182,617; 219,325; 264,293 | 1,329; 1,235; 1,217 |
| 1 | aeec14c | 211,645; 212,584; 266,747 | 1,277; 1,246; 1,217 |
| 2 | 8131c54 | 232,116; 237,248; 263,086 | 1,196; 1,073; 1,101 |
| 2 | 0a5fbde | 227,595; 237,509; 211,968 | 1,170; 1,105; 1,117 |
| 3 | 8131c54 | 241,252; 237,658; 194,799 | 1,275; 1,132; 1,059 |
| 3 | cf2ef5d | 214,802; 178,485; 174,715 | 1,306; 1,227; 1,201 |
| 4 | 8131c54 | 196,192; 250,855; 204,135 | 1,268; 1,120; 1,231 |
| 4 | c5327d4 | 207,892; 238,448; 205,937 | 1,256; 1,266; 1,345 |

In the second series the median rate is 4% lower, just below the range of 8131c54, and the CPU time 1% higher, within its range.
In the third the median rate is 25% lower, below the range of 8131c54, and the CPU time 8% higher, within its range.
The host had other load, which varied from run to run. In the third series the CPUs waited 96, 22 and 243 s for it during the runs of 8131c54, and 120, 274 and 336 s during those of cf2ef5d.
The two pairs of runs with similar waits differ by 11% and 8%.
In the fourth, with waits of 12 to 78 s, the median rate is 2% higher and the CPU time 3% higher, both within the range of 8131c54.

`scenarios/outage.toml` also published and verified in three alternating runs. They shared 32 cores with other tests, at load averages of about 70 to 390,
so they can neither rank the builds nor be compared with the figures in `docs/benchmarks.md`.

| Commit | Makespan, s | Efficiency | CPU-minutes |
| --- | --- | --- | --- |
| 8131c54 | 936; 758; 712 | 0.637; 0.787; 0.838 | 96; 80; 104 |
| d773525 | 789; 722; 743 | 0.756; 0.826; 0.803 | 103; 124; 103 |

A worker's measurement of the histories' pipeline, which imports much of skyledger, takes 5.9 and 5.8 CPU-seconds at 02b0478, against 4.1 and 3.1 at d773525 (two calls each, on a saturated machine).
The site starts no job of a new pipeline version until then. Histories whose operators update the pipeline often exceeded their 300 s on that machine, with workers that spent most of the time loading.
