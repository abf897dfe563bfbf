# The scheduler with 400 workers and 15,000 blocks

## Problem

A registry leader has one core and an election timeout of 0.5 s. The scheduler had only met a few dozen workers.
`python -m benchmarks.scheduler scenarios/year.toml` drives the real dispatcher and state machine of the largest site
(2,874 shards) with 400 one-slot workers for 20 s: image jobs of 50 µs, patch jobs of 20 ms, about 1,000 unaccepted
blocks. It has no network, Raft log or other leader duty, and its CPU figure includes the emulated workers.
It showed that the scheduler alone would fill the core.

## Result

Three alternating runs each, on a 32-core AMD EPYC with a load average of about 20. A stall is the CPU time between
two 1 ms timers.

| | Before (7353c10) | After |
| --- | --- | --- |
| Cores | 0.90, 0.90, 0.95 | 0.50, 0.55, 0.50 |
| Slot utilisation | 0.87, 0.75, 0.74 | 0.99, 0.98, 0.98 |
| Polls per second | 3,530, 2,893, 2,889 | 1,981, 1,983, 1,988 |
| Workers per patch block | 17.5, 16.4, 16.9 | 2.6, 2.4, 2.5 |
| Longest stall, ms: copying a new campaign from the ledger | 63, 57, 63 | 46, 58, 63 |
| ... starting the campaign | 104, 110, 94 | 11, 25, 17 |
| ... 400 workers registering at once | 161, 72, 105 | 17, 25, 25 |
| ... running | 76, 180, 140 | 26, 28, 26 |
| ... taking over a whole site (9,385 blocks) | 146, 113, 152 | 30, 40, 31 |
| ... a new leader's dispatcher | 114, 206, 144 | 10, 21, 12 |

In the simulation, a leader built 13.1 site reports per second before, and 4.7 after.

## Changes

They were measured in three batches, not one by one.

1. **Cost per poll.** Held polls wait in one queue and are answered oldest first until the work runs out; before, one
   event woke them all. Open blocks stay sorted by rank, with running job counts. The poll of a worker that holds more
   than it needs is answered late. Patch leases grow to 8 s while work is plentiful, because each worker that touches a
   patch block expands its shard and reads its manifests. Ordering samples the other sites' shards. This batch gave
   the whole gain in CPU and utilisation, but left stalls of 52 ms at the start, 62 ms at a failover, 100 ms at a
   takeover, and one of 154 ms.
2. **Rebuilding in steps.** The queue's rebuild is a generator that the dispatcher advances between loop iterations.
   Start, takeover and failover fell to 17, 21 and 27 ms. A plan of up to 4,096 blocks still rebuilds at once, so that
   transfers that start after a reassignment get their priorities from the new order.
3. **Leases per iteration.** The 154 ms stall looked like steady-state cost or garbage collection. Measuring by phase
   placed it at registration: 400 first polls in one iteration, each granted many small border blocks. A limit of 256
   leases per iteration gave 60 ms, and 64 gave 19 ms.

## What did not work, and what remains

- Serving every report from a cache would break P3: an operator's status must count each job acknowledged before the
  request. That call builds a new report; peers and periodic duties share one for 0.2 s.
- The queue position in `jobs why` first summed over all unopened blocks, once for each of a query's 256 blocks.
  It now uses prefix sums.
- Copying a new campaign's 36,922 records from the ledger is one entry, and still takes about 60 ms.
- In a large plan, an input transfer that starts during a rebuild gets the lowest priority if its reader is new.
