# Queues without refusals

**Problem.** Stores [missed T17](overload-control.md#the-load-curve), and [collapsed](fleet-overload.md#remaining-limits) with a tenth of a core for 4,000 workers.
Both are still true. This entry has the profiles, and one change that did not fix them and was reverted.

## Profiles

`python -m benchmarks.overload` on 8-core virtual machines, where three stores and their front ends share one core. One run each.
The figures are CPU seconds in 20 s, for each store, while py-spy sampled the processes, which slows them.

| Workers | Build | Store's loop | Its listener thread | Its pool threads | Front end's loop |
| --- | --- | ---: | ---: | ---: | ---: |
| 1,000 | Before | 1.3 | 0.1 | 2.2 | 1.9 |
| 4,000, starting | Before | 1.3 to 1.6 | 0.8 to 1.3 | 1.1 | 1.3 |
| 4,000, starting | After | 2.5 to 2.9 | 0.6 to 0.8 | 1.1 | 1.4 |
| 8,000, with `--busy-loops 3` | After | 0.01 to 0.04 | 0.5 to 1.0 | 0.06 | 0.07 |

## The change, reverted

A refused call returned within 20 s and a refused dial within 32 s, so both cost CPU time in proportion to the workers. I took that for the root.
In "Queue calls and handshakes instead of refusing them", both waited until memory or descriptors ran out, a queued call's timeout was renewed,
and its pings were spaced by the queue's delay. The same commit removed a done callback, a weak reference and an unused `asyncio.timeout`
from each call, and one timer from each long poll.

**The guess was wrong.** With 4,000 workers, the first five periods of 30 s had 7, 6, 1, 21 and 142 done jobs/s before, and 9, 5, 6, 15 and 148 after.
The first run's load fell after 90 s. In the second it fell after 210 s, and 9,379 jobs were unaccepted 90 s later. With 8,000 workers and the busy loops,
no job was done in 300 s; that case has no run before the change. With 1,000 workers, 300 s at 870 jobs/s accepted 231 jobs/s after a peak of 267, or 87%.

**Decision.** "Revert queueing instead of refusing" restores the refusals. Queueing had no gain, delayed a queued caller's detection of a silent store
from 6 s to as much as 18 s, and left only the descriptor limit to bound the handshake queue. The cheaper calls stay.
Every "after" figure in this entry includes both parts of the commit.

## What the profiles suggest

None of these was built.

- Probes are not bounded. Each worker at a late loop opens a TCP connection about once a second. In the collapse, the listener thread took
  over ten times the loop's CPU time, and each store had 10,000 to 13,000 descriptors. The profile does not separate probes from redials.
- A front end's 250 heartbeats/s do not depend on its CPU share. Front ends took a fifth of the core while almost no job ran.
- Each worker reads the plan from a store before its first job, which may explain the first 120 s with 4,000 workers.

## Probe counts

One worker made one call to a store whose loop ran callbacks of 10 ms. A loop that was 10 s late got 8 probes, one every five ticks of 0.25 s.
A loop that was 22 s late got 16: after `MAX_BUSY_TICKS`, the worker probed in every tick and then closed its connection, although the store was only busy.
Each probe is a new TCP connection, so 8,000 waiting workers would open 6,400 a second. After 17 s each also needs a new handshake.
The cost thus grows with the workers. No run has shown that it causes the collapse.

The probes are unchanged. These options were reasoned about, and none was built:

| Option | Drawback |
| --- | --- |
| Back off while probes succeed | A busy loop that then hangs is detected later by the added interval. The timeout is 2 s, and the interval is already 1.25 s |
| Use the connection's TCP acknowledgements | The kernel also acknowledges for a hung or stopped process |
| Limit the probes that a listener answers | The other callers time out and redial, which costs more than a probe |
| Keep a probe's connection open, and send `BUSY` on it each second | It keeps the detection time and saves the repeated accepts, but still costs a descriptor and a send per second for each worker |

The last is the one to try, with `--workers 8000 --busy-loops 3` and separate counts of probes and redials.

## T17 and call cost before the revert

Accepted jobs/s, one machine for each row. The reference is only 50 s near the capacity, and the overload 230 to 240 s instead of T17's 300.
No run had an election or more than 1.00 writes per copy.

| Bottleneck | Reference | Overload | Stolen CPU time in each | Unaccepted jobs before, at the end, and 30 s later |
| --- | ---: | ---: | --- | --- |
| Stores | 261 | 222, or 85% | 0% and 14% | 2,932; 3,976; 2,216 |
| Stores, reference still starting | 118 | 171 | 18% and 4% | 3,195; 4,742; 1,938 |
| Stores, reference still starting | 149 | 153 | 12% and 22% | 3,704; 4,266; 3,062 |
| Filesystem | 46.4 | 48.2 | 1% and 2% | 1,646; 1,742; 2,050 |
| S3 | 25.5 | 27.0 | 8% and 4% | 872; 1,376; 858 |

`benchmarks/transport.py` with 64 calls of 256 B in flight, alternately: 13,047, 11,513 and 9,192 requests/s before, and 15,638, 13,160 and 13,801 after.
