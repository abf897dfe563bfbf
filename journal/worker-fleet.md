# 100,000 separate workers

## Problem

At `a5ad806`, every worker polled the registry leader over its own TLS connection. With 4,992 workers, a site did 12 of a possible
80 jobs/s and did not answer `status`. Lyra needs 40,000 workers.

## Roofline

A handshake with OpenSSL 3.0 cost each side 4.2 to 4.4 ms on the test machines, or 2.7 to 3.3 ms with session resumption, which was
too small a gain to keep. A process could open 20,000 files.

| At 40,000 workers | Direct connections | Front ends |
| --- | --- | --- |
| Leader's open files | 40,000, twice the limit | A few for each store |
| Leader's handshakes after a failover | 170 CPU-seconds, against a target of 30 s | Those of the stores |
| Leader's cost per idle worker | One call per heartbeat | One review, at 2,048 reviews/s for any fleet |
| Leader's messages per job | Separate calls | Two polls and one report, in batches |

Jobs of 43 s make 923 jobs/s at Lyra, so half a core allows 0.54 ms per job. The leader took about 0.9 ms, including Raft, sealing
and transfers. Saturated, with empty outputs and full batches, it served 2,000 to 3,000 jobs/s, which is 0.3 to 0.5 ms per job.

## The two designs

One run each, with 8,000 workers and all nodes on one 8-core machine, through churn, a killed leader and a paused leader.
The front-end run had the first three changes of the next table.

| | Front ends (`9f24495`), kept | Direct, with intervals set by fleet size (`20b5b8e`), reverted |
| --- | --- | --- |
| Jobs done | 85% at 582 s; 182.1 of 184.6 jobs/s in the steady phase | 56% at 601 s |
| Workers back after a failover | Within 10 s | 20 to 35 s, with duplicate jobs and 7 elections in all |
| Slowest `status` | 0.76 s, and 2.09 s with the leader paused | 6.6 s |
| Leader's CPU | 24 to 30% | Up to 76% |

## Changes, in order

Each figure is from one run. Changes in one row were not measured separately.

| Change | Before | After |
| --- | --- | --- |
| Accept in batches and queue handshakes (`a36d94a`); load the plan once per process (`64b8362`) | libuv accepts one connection per iteration, so the backlog of 4,096 stayed full, and 8,000 workers had not joined after 100 s | They join in 14 s |
| Keep idle connections for 10 minutes, use one lane for small transfers, and space batches (`8a55ed4`) | Handshakes took half of the stores' loop time. Full rate after 90 s; leader at 38 to 40% | 46 s; 24 to 30% |
| A home store (`9d8cf3d`); the plan from the front end, and 15 s for a handshake (`75f5dd0`) | With the first alone, 100,000 workers collapsed: plan reads timed out, and each worker then tried all 24 stores | They join; leader at 95 to 108% and overloaded |
| Two polls per job instead of three, and one write for all front ends' reports (`d7d7145`); untracked messages (`c8808ad`) | Leader overloaded | 78 to 84%; utilization 0.970 |
| Less relocation and log scrubbing (`d9f571a`) | 4% and 10% of the leader's profile | Not measured at 40,000 workers |

## Saturated stores still collapse

[A later entry](fleet-overload.md) resolves this, and measures the remaining limits again.

`scenarios/fleet.toml` has three stores per site, or 2,667 workers for each of Lyra's; the run on 32 machines had 1,667. Neither run
on one 32-core machine finished. Both shared it with tests.

| Commit | CPU time taken by the host, in one sample | Result |
| --- | --- | --- |
| `378f08f` | 17% | About the full rate through both failovers, with stores at 84 to 109% of a core. From 68% done, Lyra and Westhaven mostly did under 50 jobs/s. Stopped at 740 s and 78% |
| `1e1b646`, reverted | 37% | Lyra never reached its rate, and did no job from 155 s. Its stores grew to 1.1 GB and did not answer the leader for 30 s. Stopped after 8 minutes |

In the first run, workers closed connections to stores that were silent for 2 s or more, and their new handshakes kept the queues full.
`1e1b646` made them wait as long as for a poll. I expected that to end the collapse, but polls then timed out instead. The second run's
machine was slower, so it does not show whether the change did harm. Its store spent 62% of the samples that held the interpreter lock in disk threads,
mostly writing staged files.

R15 therefore holds for the leader and not for stores. Not yet tried: a bound on the workers' writes and reads that a store has admitted, a
cheap refusal of the rest, and front ends in processes of their own.

## Remaining limits

- The leader exceeds half a core at 40,000 workers. In that run Lyra also had about two elections that no fault explains, and
  reported overload during the patch jobs.
- 98% of that campaign was done at 670 s, but the last block was accepted at 1,070 s. This tail has not been profiled.
- Duplicates rose by 4,980 slot-seconds around the pause of Westhaven's leader. That site also had churn, and the counter
  does not separate restarts from speculative copies.
