# Failure records, broken workers and `jobs why`

## Failure records

The registry kept up to eight raw first lines per block and no traceback, so one bug whose message names a file
filled all eight. Tracebacks per block were rejected by arithmetic: 15,000 failing blocks with 16 messages of 2 KB are
480 MB in every snapshot. There is now one table per campaign: exact job bitmaps per normalised cause, and up to 128
reports for each of 33 groups. Reports of resolved jobs are dropped first, since transient failures would otherwise
displace the one exhausted job that matters. Error numbers and exit codes are not normalised, because 1 and 139 are
different bugs.

## Broken workers

Retries go first, and a worker that fails at once polls most often, so it took all attempts of job after job.

| Option | Verdict |
| --- | --- |
| Count one failure per job and worker | Not built: state per job, and a small site could never exhaust a job |
| Ban a worker after N failures | Not built: a pipeline bug bans every worker, and the campaign never becomes `blocked` |
| Quarantine relative to the other workers, with single-job probes | Chosen: constant state per worker, in the leader's memory |

On a local cluster, a four-slot worker whose command always failed ran beside two healthy two-slot workers at a site
with 754 jobs. It was quarantined, and the only exhausted jobs were those with a planted bug. A new leader starts without
this state, so each failover gives a broken worker two more rounds.

## The latency of `jobs why`

The operator's leader forwards the query over its open connections, which costs one round trip instead of a handshake
and a search for the remote leader. With the year's plan, 150 ms links, compiled bytecode and a load average of 23 on
32 cores, five new processes each took:

| Query | Seconds |
| --- | --- |
| One detector at another site | 0.81 to 0.95; 0.91 to 1.15 in three runs without the cached plan |
| A whole wide-field exposure at the operator's site | 0.84 to 1.15 |
| A waiting patch at another site (two round trips) | 0.88 to 1.16 |

Of the first, imports and argument parsing take 0.3 s, the plan 0.15 s, finding the job 0.08 s and the round trip 0.16 s.
Skipping the garbage collections at exit saved 0.1 s. The first measurements, 1.1 to 1.8 s, were misleading: they included
0.5 s of compiling without a bytecode cache.

Finding jobs requires expanding their blocks, at about 25 ms each. Selecting 50 exposures, some in deep fields, touched
1,455 blocks and took 32 s.
