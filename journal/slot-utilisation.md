# Keeping 100,000 slots busy

All runs are of `outage.toml` or `storm.toml` on a shared 32-core virtual machine; ideal is 596.5 s. The final figures
are in `docs/benchmarks.md`, and [ablations](ablations.md) has each change's own gain on smaller scenarios.

## Where the first version lost its time

The first full run took 652.7 s (0.914), at a load average of about 100 from other work.

| Part | Seconds of all slots |
| --- | --- |
| Ideal | 596.5 |
| Jobs that held their slot longer than their sleep | 5.5 |
| Northmoor's refused results | 13.9 |
| Planning, submission and first leases | about 4.5 |
| From the last image job's start to the release | about 25 |
| Idle in mid-run, and speculative copies | about 7 |

The tail is the slowest image job (up to 14 s), then the slowest patch job (about 10 s), then publication. A job's
sleep is the same in every attempt, so speculation cannot shorten it. The second and last rows could be removed.

## Late wake-ups in workers

Each variant ran for 80 to 230 s. *Overshoot* is Lyra's mean slot time per job minus the mean sleep, over 25 s windows.

| Variant, cumulative | Overshoot |
| --- | --- |
| Start | 22 to 45 ms |
| A reserve of 2 s instead of 0.5 s, and a higher garbage collection threshold | 16 to 48 ms |
| The default switch interval of 5 ms instead of 0.2 ms | 10 to 37 ms |
| Each worker pinned to one core | 0 to 1 ms |

The first two guesses, empty queues and full collections, were wrong, and so was the switch interval. A probe on the event
loop then showed a median lag of 0.4 ms most of the time, and 75 ms for ten seconds on a worker that was running patch
jobs. The job thread and the loop ran on different cores, and each numpy call passed the interpreter lock through a
wake-up of the other core. Pinning the running workers with `taskset` cut the machine's context switches from 219,000/s
to 56,000/s and the worst lag from 346 ms to 59 ms. `node worker --core` does that now.

The longer reserve and the collection threshold showed no gain by themselves. They were in place for every later run, so
they stay; the reserve is also what lets slots run through a leader failover.

## Stragglers

The first `storm.toml` run had every job but a few done by 680 s, and was stopped at 924 s with 98.3% accepted. A lease
was marked once it had a speculative copy. When that copy failed, the original still held the job, so it was neither
retried nor copied again, and its block waited out a 400 s sleep. The scheduler now derives "has a copy" from the leases
that exist. In the next run the release followed the last full wave of jobs by about 30 s.

## Rebalancing

| Version | Result |
| --- | --- |
| Donate when another site would finish 15% sooner | `outage.toml`: three moves in all, and Northmoor has new shards within a second of rejoining. `storm.toml` on a starved machine (load average 250, 28% steal): 11.2M jobs moved, where 3.2M were needed, because speed estimates swung with each failover |
| The imbalance must last for a tenth of the recipient's remaining time | Kept. An idle site still gets work at once |
| No donation unless the gain exceeds the link's current delay | Kept. On `edge.toml` a move of 2,785 jobs had added 30 MB, or 15 s, to the busiest link |
| Blocks are withheld from workers while the donation commits | Kept. A benchmark had seen 2,765 jobs start at both sites |

Those three were timed by themselves only [later](ablations.md#rules-of-rebalancing). With them and pinning, `outage.toml` took 641.6 s (0.9297), and the sites ran
out of image jobs 4.5 s apart. Counting running jobs as half done, and making up the last fraction of a shard with border
blocks, gave 639.7 s. Each is one run, so the 1.9 s may be chance: the sites were still about 3 s apart.

## What remains

On an idle machine the run without a fault took 624.7 s at `b61a9c5` and 626.1 s at `1c3faa4`; 0.95 needs 627.9 s.
At `017da8b`, beside other work, it took 629.1 s. Planning took 3.0 s of it beside other work (1.1 to 1.5 s in
the other runs) and submission 1.4 s. About 20 s go to the tail of the two stages, and 3.2 s to publication, which took 1.9 s before it reread the release. Not tried: refining the
first split with border blocks, reading patch manifests before the last acceptance, and accepting sealed images early.
