# A finish estimate that counts transfers (5.15)

## Problem

The estimate knew only slots. Links could suppress it, but only through their backlog, so a link without one counted as fast. A small campaign on capped links
showed under 1 s with a minute to go. With one slow link the finish was "unknown" throughout, with no reason.

## Design

Each site reports its jobs' mean output sizes. The ledger's owners then give the bytes that each link has yet to carry: what another site reads, and one second copy of the rest.
Neither bytes nor rates are known exactly, so both are bracketed.

| | Least time | Most time |
| --- | --- | --- |
| Bytes | The smaller of two counts: the backlog plus the outputs of future jobs, and all unaccepted outputs | The larger |
| Rate | The cap, or that measured while saturated; otherwise infinite | What the link has delivered; 0 before its first transfer |

If the most time is within a fifth (or 2 s) of the estimate, `status` gives a time. Otherwise it gives the least time as a bound, and names the link.
An unmeasured stage, a silent site and a critical problem also give bounds, which replaced `phase_estimate`.

## What failed

These are from the simulated campaign of 67 jobs on links of 15 kB/s.

| First attempt | Result | Change |
| --- | --- | --- |
| A link is saturated after 2 s with a backlog | "At least 346 s" with 40 s to go: a transfer's first seconds are slow | 10 s |
| The whole backlog has to cross | 44 s with 6 s to go: most of it was a frontier that had become unnecessary | The smaller count |
| Samples are timed by the observer, and dropped while a site is stale | A saturated link delays reports, so it lost its own measurement | They are timed by the report's age, and kept |

## Cost

On fast links that campaign takes 15 s, and has a time only for its last 4 s, because its outputs are too small to prove a rate earlier.

## Accuracy

From 20% done, in the virtual-time model of the five generated campaigns without a fault that were tried:

| Seed | 0 | 1 | 2 | 4 | 106 |
| --- | ---: | ---: | ---: | ---: | ---: |
| Statuses with a time | 98% | 98% | 99% | 99% | 84% |
| Median error of that time | 9% | 7% | 16% | 6% | 5% |

None of the 121 bounds exceeded the remaining time by over a second. Real processes can be much worse at first. On two cores of an overloaded host, with jobs of at most 2 s,
the first jobs' durations gave "at least 230 s" with 77 s to go, and later 285 s with 54 s to go. Both figures rest on durations from a stage's first few jobs, and no minimum of samples is required.
