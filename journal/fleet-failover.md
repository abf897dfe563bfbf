# What a failover and a power loss cost a fleet

All figures are from 8-core virtual machines, at `70d0d60` unless stated. Their hosts took up to 29% of the CPU time.

## Duplicate slot-seconds after a failover

Some failovers added thousands of `speculative` slot-seconds. To separate the causes, each registry node kept a hash of every completion's
block, jobs and `slot_seconds`. A duplicate with a known hash is a *repeated report*, whose first reply was lost. Any other is a *rerun*.

| Run | Failovers | Slot-seconds of repeated reports | Of reruns |
| --- | ---: | --- | --- |
| 100,020 workers | 2 | 0 | 0 |
| `fleet.toml`, three runs | 6 | 15,966 and 3,916, after two of the pauses | No 10 s with over 100 |
| Two stores per site | 3 | 3,984 | The same |
| Jobs a third as long | 5 | 2,423 | Up to 235 in 10 s, and 16,000 in the campaign's last minute |

The spikes are repeated reports, and cost no slot time. The hashes do not cover cancelled attempts. With churn, those were 600 slot-seconds
in 10 s, or 0.2% of Westhaven's slots, before and after its failover. An earlier run had 325 in a minute; the difference is unexplained.

Reading found two ways in which a job did run twice. Each now has a unit test.

- A front end's sessions shared one object. A reply to an old poll could enter the new session, and the resent poll then released its lease.
- A silent front end was unregistered while its workers still had their grace period, so the next leader did not wait for it.

On real processes, 189 jobs of 600 s each started once through two failovers and a worker's 60 s cut
(`LONG_JOB_S=600 pytest -m slow -o timeout=0 tests/end_to_end/test_long_jobs.py`, before these changes).

## Power loss

A new leader waited one worker timeout, up to 60 s, for front ends that no longer existed. That timeout is for workers which have yet to notice
a silent front end. Once most missing stores have a new front end, the leader now waits only until no unknown worker has brought a lease for 5 s.
Leasing from the end of the queue meanwhile was rejected without a measurement, since it scatters the order of blocks.

One run each, with 6,000 workers, three stores and jobs of 15 s that offer 400 jobs/s, after the whole site was off for 30 s:

| Done jobs/s in the 10 s up to | 20 s | 30 s | 40 s | 50 s | 60 s |
| --- | ---: | ---: | ---: | ---: | ---: |
| Before | 0 | 0 | 0 | 142 | 331 |
| After | 0 | 43 | 165 | 305 | 367 |

That gains 10 to 20 s, and still misses T17's 30 s. The processes take over 10 s to start and join on that machine, workers wait up to 14 s before
loading the plan, and a job then takes 15 s. If the workers survive, the rate is normal after 40 to 50 s with either build.

## `status` with a paused leader

A silent connection and its redial take 2 s each to time out, while an election takes under 1 s. `status` now also asks the other nodes after 0.4 s.
With 100,020 workers the slowest call fell from 4.5 s to 1.07 s. It was 0.86 s with a killed leader, and otherwise under 0.4 s.

## The leader's roofline

| Cost | Measured |
| --- | --- |
| Per worker | 0.12 to 0.16 cores for 35,000 idle workers, with the ledger's leader and two `status` calls a second: at most 4.5 µs per worker and second |
| Per job, saturated | 0.31 to 0.37 ms, with emulated workers and empty outputs |
| Expected for 40,000 workers and 923 jobs/s | 0.41 to 0.50 cores |
| Lyra, 40,000 workers | 0.41 before the first checkpoint; then 0.66 and, for the next leader, 0.60 |
| Westhaven, 35,000 with churn | 0.70 and 0.67; a follower takes 0.14 |

T11's half core is missed. Lyra's profile is flat: polls and grants 22%, the log's and senders' threads 22%, the event loop 11%, reports 7%,
periodic steps and reviews 7%, applying 5%. The hashes above cost under 1%.

| Change | Gain by itself |
| --- | --- |
| Unchanged polls skip the totals, and a block's leased jobs are kept incrementally (`cbbf5e2`) | None measurable without churn: 0.49 cores before and after, side by side on one saturated machine. Not measured separately with churn |
| "Align all front ends' batches of polls in time", reverted | Lyra's leaders: 0.73 to 0.60, and 0.59 to 0.61 |
| Batches of polls every 1 s instead of 0.5 s, not kept | 0.73 to 0.67, and 0.59 to 0.62 |
| Both | 0.73 to 0.65, and 0.59 to 0.57 |

The last three rows alternated with the default every 10 s during the large run, which gave 4 to 6 samples each for the first leader and 10 for the second.
I expected alignment to save 0.2 cores through warm caches. It probably saves about 5%. Not tried: dropping the poll that confirms a lease.

That run had a utilization of 0.978. Workers were back within about 20 s of each failover, and there was no other election. 99.7% of the jobs were done
after 700 s, and all were accepted after 1,004 s. It was not published.

## An overloaded leader

`python -m benchmarks.overload --bottleneck fleet --workers 40008 --capacity 4000 --exposures 16000`. There was no election, `status` took at most 0.32 s,
and it named the leader from 4,000 jobs/s.

| Offered jobs/s | Done jobs/s | Accepted jobs/s | CPU time taken by the host, % |
| ---: | --- | --- | --- |
| 4,000 | 2,975 | 3,449 | 4 |
| 5,000 | 2,803 | 3,360 | 12 |
| 8,000 | 2,404, 2,405 | 2,768, 2,410 | 17, 29 |
| 12,000 | 3,051, 2,820 | 3,125, 2,744 | 11, 15 |

The last four minutes average 90% of the peak of done jobs, and the worst has 81%. Acceptance in the first two rows includes a backlog.

## `fleet.toml` on eight cores

| Variant | Published after, s | From 15% to 80% done, s | Elections without a fault |
| --- | --- | --- | --- |
| Unchanged | 1,052; 1,118; stopped at 1,162 with 99.4% accepted | 407; 407; 464 | 0; 0; 0 |
| Two stores per site | 1,082 | 427 | 1 |
| Jobs a third as long | 1,022 | 470, a utilization of 0.29 | 3 |

Full utilization needs about 410 s for that phase with 40 s jobs. All runs were stopped before verification. The last variant took 637 to 878 s on other machines and earlier builds.

## Not changed

Raft's clock counts ticks, so a late event loop lengthens an election. Counting real time would depose more leaders on a saturated machine,
where the variants above already had one and three elections without a fault.
