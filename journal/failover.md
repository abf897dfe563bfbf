# Failover at peak load

## Problem

T8 allows 2 s from a leader's death until jobs complete again. One machine needed 0.7 to 2.1 s, and 260 machines needed 6 s,
for no known reason.

## Method

One site had three registry machines of 6 or 8 cores, and 60 one-core machines with a store and a worker. That saturates
the leader with reports of up to 3 MB. Each registry node logged its role, indexes, followers' lag and event loop delay
every 50 ms. The leader got SIGKILL and stayed down. The code was `2c162ad` plus the named change.

The machines' tunnels differ: one plain TCP stream between two of them carried 45 to 205 MB/s. The rate therefore
depends on which node leads, and that was not controlled.

## Profile and roofline

| Phase | Time | Limit |
| --- | --- | --- |
| Election | 0.57 to 1.0 s | A timeout of 0.5 to 0.75 s |
| The other follower catches up | 0 s to over 25 s | Its lag, divided by its bandwidth |
| Workers find the leader, and one report commits | 0.2 to 0.6 s | Retries every 0.25 s |

With three nodes, a commit needs only the faster follower, so the slower one falls behind. After the kill, nothing commits
without it. In the first run, a follower with 60 MB/s was 1.5 GB behind after 25 s of load.

It then caught up at only 20 MB/s. Workers were sending their whole reports to each node in turn, four times a second,
only to be told that it did not lead. I had expected the new leader's event loop to stall under those reports, but its
delay never exceeded 0.16 s.

## Options

1. **Probe.** After a failure, a worker finds the leader with an empty call, and only then repeats its report.
2. **Probe and pacing** (branch `experiment/pace-followers`). While a working follower is over 32 MiB behind, each large
   report first waits for twice the duration of a commit.

With the 60 MB/s follower, killed after 25 s, one run each:

| Design | Mean rate, MB/s | Lag at the kill, MB | Catch-up, MB/s |
| --- | ---: | ---: | ---: |
| Original | About 120 | 1,463 | 20 |
| Probe | 125 | 1,507 | 64 |
| Probe and pacing | 73 | 460 | 60 |

With more similar machines, killed after 12 s. The designs alternated in two series, and the rate is that of the last 8 s:

| Design | Leader | Rate, MB/s | Lag at the kill, MB | Gap in completions, s |
| --- | --- | ---: | ---: | ---: |
| Original | A | 152 | 197 | 11.9 |
| Original | B | 49 | 25 | 5.0 |
| Original | C | 87 | 375 | Over 8; not observed to its end |
| Probe | A | 160, 154 | 83, 29 | 3.2, 1.2 |
| Probe | C | 101, 96, 113 | 376, 307, 378 | 4.0, 3.7, 3.1 |
| Probe and pacing | A | 103 | 28 | 1.2 |
| Probe and pacing | B | 61, 55 | 33, 26 | 1.8, 1.7 |

## Decision

The probe is kept. It costs nothing without a failure, and brings the slow follower's catch-up to the rate of plain TCP.

Pacing is not kept. It met T8 on similar machines, but cost 34 to 42% of the peak rate under the same leader, all the time.
Without it, a failover loses at most the time that the faster follower had gained. So T8 is missed at a saturated leader
whose followers differ in speed. A year in three weeks writes under 50 kB/s to all registries together, and causes no lag.

The first commit of the probe lost its only caller in a merge, and its test covered only `LeaderClient`. A review found that,
and a worker's test now counts its reports.

In the run on 260 machines the killed leader was restarted, which probably hid most of the catch-up. Its successor's
step-down after 2.1 s did not recur here, and remains unexplained.

New leases resumed after 2.3 to 4.9 s with the probe, because a new leader first hears from every worker. In the slowest run,
half of the workers took over a second to poll it. That was not profiled.
