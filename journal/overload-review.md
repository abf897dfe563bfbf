# An independent review of the overload design

The review read the data path against R15, P1 to P4, R2, R3, R8, R11 and R12, and then forced each suspected fault.
It found no wrong answer and no loss. [overload-control.md](overload-control.md) has the design.

## Faults

All six were new since 1ef9322, or worse. Each has a regression test.

| Fault | How it was forced | Fix |
| --- | --- | --- |
| The listener's thread sent `BUSY` to every dialing worker, even if the event loop was hung. By the constants, the worker waited 18 s instead of 2 s, and its polls ended as `EXPIRED`, which causes no failover | A worker dialed a store whose loop slept in one callback | The loop sends `BUSY`. If the loop is late, the existing probe decides |
| That thread also accepted workers without a bound while the loop was busy, until no file could be opened | 900 dials to a process with 512 descriptors: 324 of 500 `open` calls failed, against 26 at 1ef9322 | The queue stops growing at 90% of the limit: 38 failed. Sockets that have sent nothing yet are still unbounded |
| Reports and heartbeats shared one limit of 256 MiB, so a backlog of reports refused polls, stores' heartbeats and other sites' liveness calls | The limiter alone | Reports have their own traffic class, which replaces the front end's two queue limits |
| Sixteen retrying deliveries took every token, and left none for their own calls to failed stores | Simulation: after a 60 s outage, uploads took 5.2 to 6.8 s to finish | Four more tokens, which retries leave: under 4 s. Taking them from the 32 made 400 queued writes of one process take 39 s instead of under 22 |
| A call to another site's leader was not repeated after `EXPIRED`, so a slow confirmation refused a release | Simulation | It is repeated until the caller's own deadline |
| Only the outermost caller retried, so one refused read restarted a whole build, audit or reread | Simulation: with every second transfer refused, publication did not finish in 120 s | The innermost caller retries, until its inherited deadline |

The last fix departs from the design, whose aim was that retries do not multiply. Still only one level retries, because an inner loop
ends only when the outer deadline has passed. Seals, manifests and the plan already worked that way, in shared tasks without a deadline.
Giving only builds and audits such tasks was tried first, and publication still did not finish.

Two threads sample the loop's frames, and one could enable the collector during the other's sample. A lock now prevents that.
A stress test did not provoke the deadlock without the lock.

## What held

- Frame sampling told a hung loop from a busy one in every sample, on Python 3.11.7, 3.12, 3.13 and 3.14, with uvloop and asyncio.
- A real campaign published and verified, twice, through these faults: two of three front ends stopped, a store stopped beside its
  running front end, all front ends killed, all stores down for 25 s, and the leader stopped. No child process was orphaned.
- In the simulation, 4% of calls, and 15% of cancellable ones, got a random deadline between 0.1 ms and 1 s. 44 of 45 seeds kept
  every invariant. The other stayed blocked on jobs whose raw files had been missing (R20), and was not diagnosed here.

## Remaining limits

- A store that forwards `UNREACHABLE` from a nested read is itself marked as down until its next reply, as at 1ef9322.
- The data path has more lines than at 1ef9322. The deadlines, limiter, keepalive thread and front end process were added, and
  these older mechanisms remain: the handoff's hedge and detour, the catalog server's hedged reads, `THROTTLED`, and the arbiter's
  own backoff. Together they have about 250 lines, so deleting them would not close the gap. Deleting the detour made one
  campaign take 198 s instead of 90 s. The others were not measured.
