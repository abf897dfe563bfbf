# One overload design for the data path

## Problem

At `1ef9322`, saturated stores [collapsed](worker-fleet.md). Limits applied to each connection, a timeout meant that the peer was dead,
and the abandoned request still ran. Against 24 simulated stores that refuse every call, one read made 29 calls to all 24.
It now waits for one store, and calls it once a second. [The manual](../docs/overload.md) has the design.

## Method

`python -m benchmarks.overload`: 1,000 one-slot workers, and three stores that share one core with their front ends, on a virtual machine
with eight cores. The host took 0 to 37% of the CPU time in a phase, and the same variant accepted 189 to 258 jobs/s in different runs.
Smaller differences between single runs mean nothing. Shards are accepted whole, so a 30 s phase is uncertain by about 30 jobs/s.

## The load curve

Accepted jobs/s on three machines. Each ran `bfa7b95`, then `1ef9322`.

| Offered jobs/s | Seconds | `1ef9322` | `bfa7b95` |
| ---: | ---: | --- | --- |
| 120 | 60 | 119, 114, 118 | 106, 120, 113 |
| 160 | 60 | 155, 153, 155 | 152, 151, 152 |
| 200 | 60 | 174, 195, 193 | 202, 190, 197 |
| 300 | 60 | 171, 112, 279 | 193, 219, 254 |
| 600 | 300 | 152, 160, 227 | **233, 231, 258** |
| 80 | 30 | 323, 631, 431 | 178, 174, 153 |
| 80 | 30 | 425, 503, 76 | 51, 67, 78, with 79 done |
| Unaccepted jobs at the end of the overload; normally 2,500 | | 18,770; 31,143; 12,237 | 3,561; 3,549; 3,512 |
| The same, 30 s later | | 13,709; 15,382; 2,548 | 1,944; 1,955; 2,403 |
| Writes per stored copy | | 1.10, 1.04, 1.02 | 1.00 each |

No run had an election. With its data on a loop device, `1ef9322` did worse: 21 of 450 offered, and 74 of 600.

600 jobs/s proved to be only 2.3 to 2.6 times the capacity, so two more machines ran `46b958a` at 260 jobs/s and then at 800 for 300 s.
One accepted 264 and then 250 jobs/s, or 94%. The other accepted 234 and then 186, or **80%**, while the host's share of its CPU time rose
from 10% to 24%. That probably explains the miss. Both were normal within 30 s, with no election and 1.00 writes per copy.

After [the review](overload-review.md), three new machines ran the same at `1603df3`. They accepted 258, 250 and 263 jobs/s, and then
260, 220 and 235: **101%, 88% and 89%**. The host's share rose by 1, 5 and 3 points, which does not explain all of the loss.
So two of five runs at three times the capacity met T17's 90%. Its other conditions held in all.

Two other workloads, once each, at 800 and 520 jobs/s offered:

| Workload | Done and accepted jobs/s, late in the overload | Afterwards |
| --- | --- | --- |
| 4,000 workers, whose queue is longer than the limiter's 20 s | 197 and 175 | The backlog was accepted within 90 s, not 30. Jobs took 29 s |
| Outputs of 300 kB, which need credit | 137 and 137 | Within 60 s. Jobs took 19 s |

## Each mechanism

Accepted jobs/s in the last 120 s of 180 s at 600 jobs/s, one run each, beside the whole design on the same machine.
The simulation is `python -m tests.simulation.overload stores --load-factor 8 --duration-s 100`, which has no noise.

| Variant | Accepted jobs/s | Whole design | Writes per copy | Simulated done jobs/s |
| --- | ---: | ---: | ---: | --- |
| The whole design | | | 1.00 | 63.8 |
| Without workers' backpressure* | 5 | 164 | | |
| Without permits* | 2 | 95 | 1.11 | 40.4 |
| Queued callers ping twice a second | 158 | 189 | 1.00 | 36.9 |
| Refusal above 2 s instead of 20 s | 219, with 9,684 unaccepted | 189, with 4,055 | 1.00 | 56.9 |
| Without busy probes | 257 | 229 | 1.00 | 63.8 |
| Without deadlines and cancellation | | | | 63.8 |
| Without the retry budget | | | | 63.8 |
| Backpressure alone | 12 | 229 | 1.47 | 51.2* |
| None of these | 0, and no recovery | 229 | 2.48 | Fails: results pile up |

\* Before the pings of queued callers were reduced. In the simulation, every other mechanism alone also let results pile up.

Backpressure and permits are both necessary. Probes, cancellation and the budget gain nothing here, because with permits the event loop
stays prompt and no call expires. They are kept for late loops, lost callers and failed stores, which only tests show.

## What failed

- **Refusing at a short queue.** I chose 2 s, as a web server would. Unaccepted jobs then rose to over 11,000. I blamed the share of seals and
  handoffs, and tried 16 and 8 upload permits, and separate threads for uploads (`d9d9104`, reverted: 256 jobs/s without them, and 63.5 simulated).
  None helped, and a log showed handoffs under 1.5 s. Refused uploads return in random order, and a shard waits for the slowest of
  hundreds. With backpressure the callers are bounded, so a queue is fairer and cheaper than retries.
- **Keepalives.** Each waiting worker pinged twice a second, so the cost of a queue grew with its length. One run accepted 157 jobs/s
  after a peak of 193. A pong now says that the calls are queued, and the caller waits 4 s longer. A store that stops silently while
  a call is queued is therefore detected after up to 6 s instead of 2 s. Before, overload doubled that timeout up to 16 s.
- **Deleting the detour** (`1dc3e89`, restored in `d843c40`). No gain had been measured, but only because nobody had tried.
  `edge.toml` without resets, with one link at 4 Mbit/s and two at 100, took 90, 86 and 83 s at `1ef9322`; alternately 198, 119 and 117 s
  without the detour; and afterwards 95, 89 and 85 s with it.
- **Deleting the handoff's hedge.** Sending each chunk to the less loaded copy made every small file wait for the slow one: with one store at
  20 s per read, 3 of 20 files had arrived after 4 s, against all. The hedge stays, without its own penalty timers and within the retry budget.
  So does the catalog server's, whose 0.25 s no failure detector can match.
- **One time of failure for a site.** In the shared table, probes of one dead store made a slow site look silent, which ended its transfers.
  A request that stays open now counts as an answer.

## Choices made without building the alternative

| Choice | Alternative, and why not |
| --- | --- |
| A deadline belongs to a task | With a context variable, every background task that a handler starts would have to clear it |
| Handlers are cancellable only by declaration | Cancelling an `await` of a thread releases its lock while the thread still renames files |
| Fixed permits for each class | In a shared pool, calls that wait for a link cap would hold other classes' permits |
| The listener's thread answers probes | A thread that wrote pongs into open TLS sessions would race with the loop for the descriptor. The kernel's acknowledgements continue for a stopped process |

## Handoffs

200 x 20 MB through the link emulator at 150 ms and 1 Gbit/s, on one machine whose disk had no room for 300. Builds alternated, except for the last run.
These runs were made while the detour was deleted.

| Share of the cap, % | `1ef9322` | New |
| --- | --- | --- |
| No faults | 96.3, 96.3, 96.6 | 96.3, 96.3, 96.3 |
| A reset every 10 s | 91.9, 92.1, 91.8 | 91.6, 91.4, 92.0 |

At `1603df3`, with the detour, the shares were 96.4, 95.9 and 96.7% against 96.6, 95.9 and 96.7%, and with resets 92.2% twice against 91.8, 91.9 and 92.2%.

## Size

The aim of a smaller data path was missed. Constants are numeric module constants, counting each element of a tuple or table.
`store/` includes the new code for site storage, and `net/` and `frontend/` that for Raft's keepalives and the front end's process.

| Lines and constants | `1ef9322` | `46b958a` |
| --- | --- | --- |
| `net/` and `system/deadlines.py` | 2,660 and 63 | 3,570 and 81 |
| `store/` | 3,068 and 79 | 3,423 and 82 |
| `handoff/` | 1,075 and 50 | 1,039 and 36 |
| `frontend/` | 366 and 8 | 471 and 6 |
| `worker/{outbox,polling,faults}.py` | 444 and 13 | 459 and 15 |
| Total | 7,613 and 213 | 8,962 and 220 |
