# Backpressure, liveness and an overloaded leader

## Problem

At `1ef9322`, a one-slot worker started jobs until 32,768 were undelivered, and gave up its finished jobs after ten heartbeats of any
failure. Heartbeats shared their store's event loop. Busy leaders were deposed, and at three times the load a cluster accepted 300 of
666,000 done jobs. [The data path's half](overload-control.md) of the design has its own entry.

All machines below are 8-core virtual machines. Their speed differs by a factor of 2, and one machine's changed by 1.7 within half an hour.
Figures are single runs unless several are listed.

## Backpressure

| Option | Outcome |
| --- | --- |
| Start no job while results wait | Rejected: leased jobs would stop during every failover |
| Withhold all leases while a store is overloaded | Rejected without a measurement. The signal arrives one job's duration late, so the stores would alternate between a burst and idleness |
| Withhold leases from each worker whose own results wait | Kept. A one-slot worker with jobs of over 2 s has at most two results, and the bottleneck always has a queue |
| Never release a worker's finished jobs | Rejected: a worker that can poll but not upload would strand them. They are released only after failures that neither an overload nor an outage explains |

A quarter of `flood.toml`, alternately, took 25.2, 23.6 and 27.0 s with the backlog rule, and 27.5, 23.7 and 23.8 s without.
It took 21.8, 22.2 and 26.8 s at `0f4644b`, which has front end processes and keepalives, and 22.4, 21.9 and 26.7 s at its parent.

## Liveness

A front end is forked from its store, which passes it connections before their handshake, by their ALPN name. A second port would have changed every cluster
file and firewall. The cost is one more connection for each worker.

| Test for "busy, not hung" | Outcome |
| --- | --- |
| A longer election timeout | Rejected: it slows every failover |
| The loop's thread uses CPU time | Rejected: an endless loop would look busy |
| The loop finishes callbacks | Kept. It makes every long callback a bug, so we logged them |

I expected batches of reports to cause the unexplained elections. Of those that I traced on real processes, most were garbage collections, which also stop the keepalive thread.

| Stall | Before | Change | After |
| --- | --- | --- | --- |
| Full collection with 40,000 workers | 0.40 s | Untracked workers and leases, and frozen modules (`ef13662`) | 0.16 s |
| Young collection on a saturated machine, of 35,000 cyclic objects | 0.7 to 1.25 s, and an election at each site | A threshold of 2,000 instead of 50,000 (`5fb56bd`) | No election there in the same 270 s |
| Review of 512 workers on such a machine | Iterations of 0.5 to 0.65 s | Steps of 64, and open keepalive connections (`8037f43`) | Not measured by itself |
| A new leader's audit of unsealed packs | An iteration of 0.77 s, with no election | Batches (`0062b6c`) | Not measured |

## Each mechanism by itself

`python -m tests.simulation.overload leader` offers 75 jobs/s to a leader that can apply about 26.

| Disabled | Done jobs/s | Accepted jobs/s | Elections |
| --- | ---: | ---: | ---: |
| Nothing | 26.8 | 34.5 | 0 |
| The backlog rule | The run stops with 782 started jobs undelivered, on 150 slots | | |
| The limit on unapplied reports | 27.3 | 25.0 | 0 |
| Applying entries in slices of 10 ms | 4.6 | 9.1 | 66 |
| Keepalives | 26.9 | 34.5 | 0 |

With slices, this loop is prompt, so keepalives gain nothing here. A limit of 0.25 s of unapplied reports instead of 0.5 s gave 24.5 done jobs/s.

## The leader at three times its capacity

`python -m benchmarks.overload --bottleneck fleet --workers 40008 --capacity 4000 --exposures 16000`, with 24 real front ends and emulated workers.
There was no election, and `status` named the leader from 3,000 jobs/s.

| Offered jobs/s | Seconds | Done jobs/s | Accepted jobs/s | Slowest `status`, s | CPU time taken by the host, % |
| ---: | ---: | --- | --- | ---: | --- |
| 2,000 | 40 | 1,973 | 1,921 | 0.10 | 2 |
| 3,000 | 40 | 2,253 | 2,272 | 0.18 | 11 |
| 4,000 | 60 | 2,690 | 3,142 | 0.16 | 4 |
| 6,000 | 60 | 3,164 | 3,175 | 0.45 | 6 |
| 12,000 | 5 x 60 | 3,424, 3,533, 2,966, 3,888, 3,094 | 3,859, 3,448, 2,918, 3,924, 3,065 | 0.20 | 3, 4, 17, 1, 12 |
| 2,000 | 30, 30, 60 | 1,624, 2,000, 1,964 | 938, 1,131, 1,764 | 0.17 | 3, 3, 4 |

The five minutes average 3,443 accepted jobs/s. Acceptance then returns slowly because the load falls by lengthening the jobs sixfold, which puts more of them in progress.

After a power loss of 30 s, with 6,000 workers, three stores and jobs of 15 s, leases resume after 20 to 30 s and the rate is normal within 45 s. That holds whether the
workers survive or not. The leader spends most of that time waiting one worker timeout for the front ends of before the loss, so it would be 60 s with 5,000 workers per store.

## Roofline

| At 40,000 workers | Cores |
| --- | ---: |
| No campaign: Raft, reports, 24 idle sessions and 2,048 reviews/s. That is 2 µs per worker and second, and does not grow with the fleet | 0.08 |
| 923 jobs/s at a saturated leader's 0.25 to 0.30 ms per job | 0.23 to 0.28 |
| Measured with real workers, over 20 s: the median, and the range without the failover | 0.52; 0.41 to 0.60 |

The rest is small batches and cold caches. The profile is flat: the event loop itself 21%, the log's and senders' threads 18%, recording polls 14%, replies and reviews 12%, reports 9%,
applying 5% and periodic steps under 3%, so those were not made incremental.

| Change | Leader's cores, alternately |
| --- | --- |
| Batches every 0.5 s instead of 0.25 s, with 40,000 emulated workers | 0.55 and 0.61 before; 0.52 and 0.48 after |
| No budget for a full worker (`11d4be8`), with 6,000 workers and jobs of 6 s | 0.72, 0.85 and 0.75 before; 0.63, 0.82 and 0.68 after |

The build before `75f3c24` took 0.47 in the first series, so its differences are within the noise. Not tried: dropping the poll that confirms a lease, about 10%,
and requeuing a lost worker's job without visiting its block's other leases.

## 100,020 workers

Five times `fleet.toml`, shortly before `325f3fe`, on 25 machines with 150 ms between sites: one for each registry, eleven for 66 stores and eleven for workers.

| Measure | Result |
| --- | --- |
| Start | All workers had joined after about 15 s |
| Steady rate, through churn and both failovers | 2,279 of 2,308 jobs/s, or 0.987 |
| Elections | Only those of the two faults |
| Workers back after a failover | Within 20 s |
| Slowest `status` | 0.72 s with the leader killed, 4.5 s with it paused, and 1.45 s during the next leader's audit. Otherwise under 1 s |
| Duplicate work in the minute after each failover | 100 and 325 slot-seconds, as at other times |
| Leaders' cores | Lyra 0.52; Northmoor 0.35; Westhaven, with churn and the ledger's leader, 0.6 to 0.85 |

I stopped it after 800 s, with 99.9% of the jobs done and 77% accepted.

## `fleet.toml` on eight cores

All 20,000 workers, nine stores and nine registry nodes on one such machine are a harder test than the scenario intends. Each release verified, except the first, which was not checked.

| Variant | Build | Published after, s | Elections without a fault |
| --- | --- | ---: | ---: |
| Jobs a third as long | `11d4be8` | 878 | About 6 |
| Two stores per site | `5720669` | 1,049 | 2 |
| Jobs a third as long | `8037f43` | 637 | At most 1 |
| Unchanged, on a slower machine | `8037f43` | 1,399 | About 10 |
| Unchanged | `325f3fe` | 1,050 | 0 |
| Unchanged, on three machines | `544ea97` | 984, 1,076, 1,149 | 0, 0, 4 |
| Two stores per site | `544ea97` | 999 | 0 |
| Jobs a third as long | `544ea97` | 769 | 4 |

Steady utilization was 0.992 at `325f3fe`, and 1.007, 0.964, 0.871, 0.998 and 0.371 in the five runs of `544ea97`. The value above 1 is unexplained.
The earlier runs found two faults, and one limit.

- Most workers in a handshake queue of 2,048 were refused after waiting 10 s, and came back within 10 s. With two stores per site, 30,000 jobs were done after 240 s.
  A queue of 512, a longer backoff and a random delay before loading the plan made that 165 s, on another machine. Lyra's first 150 to 300 s are still slow.
- A worker lists a new lease up to half a heartbeat later, so a new leader leased such jobs again. Failovers cost up to 16,000 slot-seconds. Front ends now list those
  leases (`325f3fe`), and the next run's two failovers cost under 100. Three later failovers still added 3,200 to 6,900, probably from repeated reports, which the same counter includes.
- In the slowest run, 22% of the jobs were accepted when 94% were done, and Lyra had 29 sealed shards but no transfer. I guessed that slow handoffs count as a congested link,
  whose checkpoints wait for unfinished shards. "Checkpoint sealed shards while the stores are overloaded" prevented that, but with jobs a third as long it had accepted 134,000 of 256,000
  done jobs, against about 133,000, and published after 661 s. It is reverted. No machine was slow enough to repeat the first case.

## Remaining limits

- By mistake, two copies of the variant with two stores shared one machine, which also ran short of memory. With a tenth of a core for each store of 4,000 workers, Lyra did
  0 to 3 jobs/s for 14 minutes. Its stores mostly sent refusals and accepted dials, so at that ratio they still collapse.
- A leader with a tenth of a core needs 0.5 s for one batch of polls, and is then deposed.
- A hung front end beside a working store is left by its workers, but `status` does not name it.
