# Jobs that crash their worker

Since [forked children](forked-children.md), this concerns only async functions, and bisection differs.

## Problem

Without `timeout_s`, a function runs in the worker's process. In a campaign of 7,560 image jobs, one job segfaulted,
one called `os._exit` and one sent itself SIGKILL, in place of an out-of-memory kill. `skyledger run` failed at the first
exit. With workers restarted as in a deployment, 16 workers died and 985 jobs were exhausted, with no signal named.

## When a job becomes a suspect

The registry sees only silence, and SIGKILL is both preemption and the out-of-memory killer, so it counts losses.

| Option | Verdict |
| --- | --- |
| Always use children | Not built: every job would pay for the [round trip](child-processes.md) |
| After one loss | Not built: every preemption would start a child |
| After two losses | Chosen. Each crashing job costs two workers |
| After three, also the holder's other leases | Added by reasoning: with many crashing jobs, a new one would keep ending the worker that holds the suspects |
| Losses use attempts from the sixth | Failed the existing fault test's 30 s. They do from the fourth, and that failure now commits before the jobs are leased again |

## How suspects run

The test of ordinary kills had 228,407 synthetic jobs of 4 s with the storm scenario's failures and stragglers, and two
workers of 5,000 slots per site. One worker was killed six times in about 25 s. All figures are single runs on four cores
of a busy shared machine.

| Design | Makespan | Most children at once |
| --- | --- | --- |
| No isolation | 67.4 s | 0 |
| One child per slot, as for `timeout_s` | Not built | Up to 5,000 per worker |
| Eight children per worker, each replying after its 625 jobs (`d92eb98`) | 201.0 s | 16 |
| One child per stage that streams results; eight more only to bisect its crash | 66.1 s | 4 |

The wrong guess was that speculative copies would hide the stragglers. At their rate, 27% of the groups of 625 contain
one, and so do the copies. A lease of one job also occupied a whole child.

## Crashes with the chosen design

Each row is one `skyledger run` with one worker per site and five attempts, timed from its start to the refusal.
Exactly the crashing jobs were exhausted, each with its signal or exit code.

| Function | Slots | Crashing jobs | Worker exits | Seconds |
| --- | --- | --- | --- | --- |
| `def`, the campaign above | 4 | 3 in one exposure | 2 | 46 |
| `batch_function` | 4 | The same | 2 | 40 |
| `async def` | 5,000 | The same | 2 | 62 |
| Async generator | 5,000 | The same | 2 | 65 |
| Patch `def` | 4 | 4 | 8 | 33 |
| `def` | 4 | 40, one in each exposure | 44 | 142 |

The eight reused children were faster here (26, 27, 53, 52, 29 and 78 s), because each bisection step now starts a process
and imports the pipeline. Preemption is the common case, and `timeout_s` avoids this cost for a stage that often crashes.

One of the 44 exits was a bug: a task continued after its cancellation. The likely cause was `asyncio.wait_for`, which in
Python 3.11 drops a cancellation that coincides with its result. `asyncio.timeout` replaced it.

## Found in review

- **Each call copied its lease's inputs.** A lease that became isolated after fetching still had its inputs in memory, and
  every call pickled all of them: up to 1 GiB for each slot, in a worker whose jobs may have been lost for their memory use.
  The first pickle now spools the column. Pickling 64 MiB for 32 calls gave 2.1 GB in 4.5 s, and now gives 9 kB in 0.17 s.
- **An import that hung only in the child used no attempt.** `TimeoutError` is an `OSError`, so the worker blamed `TMPDIR`
  and returned the jobs, however often that happened. It now fails the attempt, as it does with `timeout_s`.

Repeating the last row at a load average near 60 gave 53 exits, all segmentation faults, and exceeded its 150 s timeout.

## Without crashes, and niceness

189,000 empty image jobs with one slot per site took 28.3, 26.0, 25.4 and 27.8 s before the change, and 26.6 s after it.
With every worker at niceness 5 they took 35.8, 36.4 and 32.7 s. Workers therefore keep their niceness in a cluster of
one host, where no other machine waits for a server.
