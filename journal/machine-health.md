# Machine health and the evidence for an exclusion

## Problem

With `on_exhausted = "exclude"`, any five failures removed a job from the release. A missing mount removed up to 365 good jobs, one worker
that lacked a quarter of the raw files 160, and killed workers the job that outlasted them. Three mechanisms each guessed at the cause
from counts: a worker's failure streak, a majority test for the site, and a count of lost workers. Counts cannot tell bad data from a bad
machine. So bad jobs also quarantined 38 of 40 good workers, while a broken machine with 64 one-slot workers exhausted good jobs.

## What proves a job's fault

These were compared on paper, except for the last.

| Rule | Fault |
| --- | --- |
| It failed on two machines that had succeeded before | A mount that disappears in mid-campaign excludes every remaining job |
| It failed on two machines that succeeded afterwards | When the mount returns, the first two successes exclude every job that the outage exhausted |
| Both, within a short time | A short outage passes. The last jobs of a stage are followed by no success at all |
| Each failure is followed by a run of a known good job | Sound, but at 7% bad jobs it adds at least 14% to the campaign |
| Two more attempts in turn, each between two successes of its machine. A done job runs again only if no ordinary job follows | Chosen. A bad job costs two more attempts |

The second confirmation starts only after a success has followed the first, so one outage cannot cover both. Eight failures in a row
start a probe, whose failure discards the machine's pending evidence. A mount that fails and returns as fast as jobs run is a random
failure, and excludes a job with at most that probability to the power of `max_attempts + 2`.

The evidence could have been in the site's log. That needs each completion's machine and start order, on the hot path and in every snapshot.
In the leader's memory, a failover costs two attempts for each exhausted job and no format changes. Jobs that an older build exhausted are
confirmed like any others.

A new leader does not know the machines that are restarting, so it waits a minute before it accepts one machine's evidence alone.

## What a machine is

A host name alone makes every testbed a one-machine site, and a process alone lets two pilots on one broken host exclude a job. It is the
host name, or the process if the whole cluster is on one host.

## Mistakes

- The first version never raised `last_lease_id`, so any success vouched for a machine, also that of a job from before the outage. All
  scenarios and 100 seeds passed. It was found by reading, and a unit test now lets such jobs finish during an outage.
- Probes of done jobs alone would keep a machine suspect for ever where raw files are removed after use. A broken machine therefore alternates them with new jobs.
- A site whose machines all fail still leases its jobs. Withholding them would save the attempts, but `run` and `publish --wait` would never end.

## Results

| Case | Before | After |
| --- | --- | --- |
| A site's mount is missing for 60 s | up to 365 excluded | 0 |
| One of two workers lacks a quarter of the files | 160 excluded | 0 |
| 30% bad jobs on 40 workers | 38 workers quarantined | 0 |
| 18,900 images, every 14th bad, and 26 bad patches | | exactly those 1,376 excluded, with no operator |
| `flood-tenth.toml`, `max_attempts = 2`, each attempt fails with probability 0.2646 | 79,457 excluded | 4,967, near 0.2646^4 |

In 981 simulation seeds with bad jobs and up to five faults of machines, no release had a good job excluded. Without confirmations, 10 of 30 did.
In 52 of these 65-job campaigns, a site had no success that it could run again, and needed its operator. One seed
missed its liveness limit: a crashed worker had restarted at once, yet its old process kept two bad jobs for the two minutes of its
grace period, and their confirmations came after that. A restart now ends the grace period.

`flood.toml` on one eight-core machine, alternating with the commit before this design, took 89.9 to 95.4 s (median 91.8) against
82.5 to 97.3 s (median 90.6), in five runs each.

## Independent review

The first three cases ran on real processes, with 962 jobs and one three-slot worker per site.

| Case | Before | After |
| --- | --- | --- |
| The mount with every 16th raw file is down at all sites for 20 s, and one file never exists | 8 excluded | 0. The job without a file waits for an operator |
| Four jobs always fail with `ENOSPC` | They stayed first in the queue, and kept the worker suspended: 371 done after 77 s | They are deferred: all 762 runnable jobs done |
| One job kills its worker, with `max_attempts = 1` | Its confirmations never ended, and the campaign was never blocked | Blocked after 9 kills, and then ever rarer attempts |
| Good jobs share a worker with that job | Exhausted with it | Each is confirmed apart. With `"block"` they still wait for an operator, which keeps the number of kills fixed |
| One bad job and many idle machines | Every machine ran a probe, which for a patch reads 1,700 inputs | Four probes for each unproven job |
| Pilots have time for one job each | A pilot was verified only when it had no time left, so probes never ended | It may confirm before its first success |
| An outage ends while the limit withholds proven jobs | New successes ended the excess, and the stale evidence excluded the jobs | They are confirmed again |
| 40,000 machines | Each poll merged all leases of 16 blocks, and each report visited every suspect machine | Both use indexes |

No test of machines can tell an absent file from an absent mount that holds only some files. These were compared:

| Rule for a missing file | Verdict |
| --- | --- |
| The job's fault | Loses good jobs |
| The job's fault if its directory has other files | Wrong while a copy to the site is in progress, and the worker would block on a hung mount |
| Never the job's fault, unless the path is the attempt's own | Chosen. A pipeline knows which files may be absent, and can raise `ExcludeJob` |

One confirmation with such a message used to need an operator for good, which the wider rule would have made common. It is now repeated with a
doubling delay. Messages cannot cover a library's own wording, so the site's majority test is back for outages of over 1,000 jobs.

Requeueing one failed job still merges all leases of its block, as it did before this design. That dominates the leader's cost when thousands of one-slot workers fail at once.

## Second review

The first four cases ran on real processes, with 962 jobs of which four were affected.

| Case | Before | After |
| --- | --- | --- |
| Jobs time out in uninterruptible sleep, as on a hung mount | 4 excluded | 0. The campaign is blocked, and `jobs retry` resumes it |
| Jobs always fail with `ENOSPC` | `running` for ever, and no command named the jobs | Blocked at the fifth return. `--all-failed` selects exactly those four |
| Raw files are absent | A probe followed each confirmation, so `blocked` needed a delay longer than a job | Blocked after 7 s of delays, with no further probe |
| An exception, a segmentation fault, an exit and a timeout, on one machine | | Exactly those four excluded |
| One job's local fault gives back its whole call | Good jobs could stay behind it | Each return divides the lease by 16 |
| One of two machines gets its mount back after a long outage | The preference had expired during the delay, so the other could take every confirmation | The preference starts after the delay |
| Four confirmations of a bad job lose their workers, found by a seed | The campaign was blocked | The first losses are free, as for other attempts |
| 40,000 machines | Each tick visited every machine with a pending confirmation | Eight per block. A test counts the executed lines |

A confirmation needed an earlier success of its machine. That took probes of idle machines, a limit on them, and an exception for short pilots.
The argument against outages uses only the success that follows, so all three are gone. A machine without any outcome may now confirm, and
every probe follows a failure of its machine, which bounds their number.

These look redundant, and are not:

| Mechanism | The case that only it covers |
| --- | --- |
| The worker's 5 s suspension | A site's only machine is never avoided, so a full `TMPDIR` would be a busy loop. It also reports an unreadable plan |
| Deferral of returned jobs | Counting returns like lost workers would use attempts during a long outage of `TMPDIR` |
| Matching messages | A mount with some of the files is down on every machine |
| The site's majority test | The same outage in a library's own words, where 10% of the stage is millions of jobs |

Two cases still count as the job's fault, because no observation separates them from it: an outage of some files in a library's own words, under 1,000 jobs,
on all of a site's machines or on its only one; and a network read that hangs interruptibly. Requiring a second machine for ever once a site has had one
would need an operator for every bad job after a site shrinks.

## Time limits

Idle workers got work oldest first, which under churn is the pilot nearest to its end: 0 of 8 jobs finished in 100 starts. With the latest
deadline first, and then the youngest worker, 8 of 8 finished in 18 starts, although those pilots stated no limit.

A duration estimate cannot be a hard requirement, since it may exceed every limit. An interruption can: it becomes part of the job's
demand, like memory. The existing code then reports a job that fits no worker, and one new rule moves either kind to another site.

Slurm announces a preemption only to a job's steps, and the worker is the batch script. Running it as a step would signal its jobs too,
so an idle step relays the signal. Against a real Slurm, a pilot without the relay had not drained after 120 s of a one-hour `GraceTime`.
