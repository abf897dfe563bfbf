# Finite capacity in the simulation

## Problem

On real processes, a site that was overloaded once stayed at 6 jobs/s of 100. Thousands of seeds had never shown that. Simulated callbacks
took no time, executor calls never queued, and the simulated network had its own copy of the liveness rule, in which a busy peer was never silent.

## Options

| Option | Result |
| --- | --- |
| Add service times to the simulated RPC network | Not built. The collapse involves pings, timeouts, redials and the handshake queue, and a copy of those would test only itself |
| Run the real `net/` on simulated sockets in every test | Not built. Unit tests depend on the double's exact timing |
| Run it when `has_finite_capacity` is set | Chosen, for a third of the seeds and all overload runs |

Each event loop has one queue of callbacks, each thread pool its real number of threads, and each disk serves one fsync at a time. TLS has its
flights and CPU time, but no cryptography. A front end, the listener and the keepalive thread each get a core of their own. So the model has
no interpreter lock between threads, no memory limit and no S3; the histories and benchmarks cover those.

The CPU times in `capacity.py` are guesses, with one check. With three stores on one core, they give 1ef9322 a capacity of about 157 jobs/s
(47.2 at a slowdown of 10, on three cores). Real processes with the collapse patched out gave 141. A simulated job costs about 20 ms of real
time, so a run slows the bottleneck until 150 workers saturate it.

## The collapse, and the new design

`python -m tests.simulation.overload BOTTLENECK`, seed 0, in jobs per virtual second. The offered load is 15, then 75 for 80 s, then 15.
"During" is the overload's last 55 s, and "after" is 30 to 60 s after its end. The old figures are from 1ef9322's source under this simulation,
without the front end's loop and the keepalive probe, which it lacks. The new ones are from 636ed97.

| Bottleneck | 1ef9322: done during | Accepted during | Done after | 636ed97: done during | Accepted during | Done after |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Stores' cores | 7.6 | 1.7 | 0.0 | 51.3 | 50.5 | 15.0 |
| Stores' disks | 14.9 | 1.7 | 0.2 | 43.5 | 44.1 | 14.9 |
| Shared filesystem | 35.4 | 0.0 | 14.5 | 36.4 | 32.3 | 15.0 |
| Leader | 16.3, one election | 0.0 | 15.1 | 24.5 | 27.1 | 15.1 |

Part of the first row's gain is the front end's own core, which doubled the stores' estimated capacity from 23.6 to 50.8.
In that row, 1ef9322 started 4,648 jobs and sent 16,731 puts for 1,289 done jobs.

With 300 workers and 40 s of overload, the new stores did 94.5 jobs/s. Without the limiter's refusals they did 86.6. Without the workers'
backpressure, 2,026 started jobs were undone when the overload ended. That is R15's mutation.

## Wrong guesses

- Handshakes were expected to sustain the simulated collapse, since real processes had 8.6 per job. The run above had 118 in all. Timeouts,
  repeated puts and the unbounded outbox suffice. A simulated store still sent bytes often enough that its connections stayed open, so
  this scenario does not reproduce the loop of reconnections, even at 14 times the normal load.
- The lasting collapse has a threshold. With 150 workers and only 40 s of overload, 1ef9322 recovered after 40 s; with 300 it stayed at 0.
- The first invariant measured acceptance from 10 to 40 s into the overload, and a healthy leader failed it with 9.6 jobs/s. The delay from done to accepted
  grows at the onset, and a 90 s run accepted 25.1 of 24.8. The window is now longer, and is also compared with the done rate.
- A context variable for the time of a thread's fsyncs made disks free, because `asyncio.to_thread` runs in its own context.
  The invariant now requires that the bottleneck is busy.

## Random seeds

Their small campaign never fills a queue for the 20 s that cause a refusal, so a fault fills the real limiter's queues instead, and 16 KiB need credit.
The runs exposed four wrong assumptions of the checkers:

| Seed and source | Report | Cause | Check now |
| --- | --- | --- | --- |
| 3196 at 636ed97 | R9: a silent site is not stale | The status was built early enough, and then waited 0.8 s for its frozen view to commit | Silence counts until the handler starts, as in the histories |
| 3220 at 636ed97 | An unretrieved `DialError` | The run ended in the instant in which a paused process resumed, before the task's waiter ran | A task that has just failed gets 0.1 s |
| 2769 at 1e4d0cd | No `too_few_stores` problem | The stores were up for 0.25 s between two polls | Each start of a process is observed |
| 12079 at 43950b0 | Liveness | A mount was missing for 326 s, beyond the timeout of 180 s, and retries wait up to as long again | For that fault, the timeout starts when the retry is due |

Seed 6046 at 2275267 found a fault in the product, because stopping now takes time. A put that was running while a replaced store exited raised
`RuntimeError` from the store's finished task group. It now answers `UNREACHABLE`.

Seed 6648 there cut a site's power while its disks were saturated. It then did about 3 jobs/s for 85 s, with its disks fully busy: each restarted store
fsynced every file and its directory when the registry first checked it, in case it was a restored copy in the page cache. One `syncfs` at the start
gives the same guarantee, and the site now does 48 jobs/s at once. It also waits for other programs' unwritten data on that filesystem.

## Open

With 100 workers, where a log entry takes 50 ms on every replica, the leader is only 87% busy and does 15.8 jobs/s of an estimated 18.0, which fails
the invariant. Probably its backlog limit of 0.25 s, five such entries, does not cover the followers' delay. With 150 workers it does 93%.

## Real processes

A history may delay each request of a site's stores by 50 to 200 ms, each of its registry's by 20 to 50 ms, or serialize its shared
filesystem's writes at 50 to 300 ms each, for 8 to 25 s. The checker accepts none of these as a reason for a revocation.
Seeds 36 to 65 passed at 2275267, and seeds 110 to 119 with `--mixed-storage` at b26872b.
