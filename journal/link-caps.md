# Link caps

## Problem

A center must be able to cap its own links, whatever the other sites configure. The cap is for the site, but 3 to 400
stores move the bytes, and the busy ones change with every block. Handoffs also treat delay as a fault: after 2 s a
receiver hedges, and after 4 s with a full window and a long backlog it tries the detour.

## Dividing the cap

Only the last option was built. The others were rejected by reasoning, not by measurement.

| Option | Assessment |
| --- | --- |
| Each store gets `cap / N` | One busy store of 400 gets 0.25%. Kept as the fallback without an arbiter |
| The registry leader assigns rates in heartbeats | Rates lag demand by 0.5 s, which is longer than a small block's transfer. Operators' reads send no heartbeats. Needs a second mechanism without a leader |
| Reservations at the registry leader | Exact, but loads the core that limits job throughput, and stops during elections |
| Reservations at a store | Exact, O(1), one float for each link and direction, and nothing to recover after a failover |

A process reserves what its waiters need plus `0.1 s / N`, at most 50 ms of link time, and sends after the interval ends.
Sending first would let 400 stores each send a request at once.

In simulation, with 400 stores per site, a cap of 40 Mbit/s and 400 files of 125 kB, no byte was repeated:

| Capped site | Blocks | Mbit/s | Reservations per second |
| --- | ---: | ---: | ---: |
| Sender | 1 | 39.4 | 21 |
| Sender | 400 | 38.8 | 68 |
| Receiver | 1 | 39.5 | 45 |
| Receiver | 400 | 39.5 | 157 |

[Deployment](../docs/deployment.md#link-caps) has the figures for real processes.

## Where bytes wait

- **Receiver:** in the priority queue, before a request and its timers exist.
- **Sender:** a request waits for at most 1 s, which is below the hedge delay, and then fails with `THROTTLED`. The receiver
  queues the chunks again by priority and shrinks its window. Credit accumulates across retries, so an 18 MB read at
  1 Mbit/s completes although a read times out after 120 s. A reply says whether the cap delayed it, which suppresses the detour.
  Without that, a simulated 10 MB handoff between 12 stores per site sent only 7.9 MB directly.
- **Relay:** it sees only TLS records, so it can only pause reading. It forwards slices of 5 ms, so that no tunnel appears
  silent. The ends cannot distinguish this from a slow link, and may hedge.

## A wrong guess

The receiver first waited for the credit of a whole request, even for a file's last 2 kB. With 40 stores and 100 files of
100 kB at 4 Mbit/s, the unused credit made a 20 s transfer take 22.6 s. Requiring no more than the unrequested backlog
brought it below 21.5 s.
