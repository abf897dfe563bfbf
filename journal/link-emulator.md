# Link emulator

## Problem

Benchmarks and fault tests need 150 ms round trips, caps from 16 to 1,000 Mbit/s, cuts and resets between sites
on one machine. `make demo` must work without root, which rules out `tc netem` and network namespaces; they
were not measured. The emulator must not be the bottleneck, and it must not add latency of its own to
heartbeats, or every measurement through it describes the emulator.

## Design

One HTTP CONNECT proxy process per pair of sites. Each direction is a queue discipline, a rate limiter and a
delay line. The proxy stops reading a socket once two segments are queued for it.

A cut holds bytes instead of discarding them. Discarding would leave a gap in a TLS stream, which real TCP
never produces. Holding gives the same result as retransmission: silence, then the old bytes late. The end of a
stream is queued behind its data, so a close cannot cross a cut either.

## Measurements

`python benchmarks/link_emulator.py --duration-s 4` on an AMD EPYC virtual machine with 32 cores, one run per
cell. Bulk streams saturate both directions at 150 ms: 16 streams at 1,000 Mbit/s, 32 at 16 Mbit/s. "Control" is
the median round trip of 100 bytes on another connection. Each variant changes one line of `channel.py`.

| Variant | Rate at 1,000 Mbit/s | Control | Cores | Rate at 16 Mbit/s | Control |
| --- | --- | --- | --- | --- | --- |
| **Chosen:** fair queueing, 2 ms segments, 10 ms burst | 1,000 | 155 ms | 0.41 | 16.0 | 154 ms |
| Round robin instead of finish tags | 1,000 | 173 ms | 0.38 | 16.0 | 217 ms |
| No burst after a late timer | 543 | 155 ms | 0.27 | 12.3 | 155 ms |
| Segments of 1,500 bytes at every rate | 380 | 288 ms | 1.04 | 16.0 | 153 ms |

- Round robin makes a heartbeat wait for other streams' segments, so its latency grows with their number.
  Ordering by virtual finish tag puts it first.
- Event loop timers have a resolution of 1 ms, half a segment. Without a burst allowance the lost time is never
  recovered.
- Packet-sized segments cost one Python iteration and one write each. Sizing segments by time keeps their rate
  near 500 per second at any cap up to 1 Gbit/s.

Three links at once each carried 1,000 Mbit/s each way on 0.43 to 0.46 cores and 72 MB.

## Limits

- With a 10,000 Mbit/s cap the benchmark reached 3,600 Mbit/s each way at 0.88 cores, and control latency rose
  to 269 ms. The load generator is one Python process too, so this is a lower bound on the emulator's limit.
- TCP ends at the proxy, so there is no slow start and no window limit: one stream can fill the link. On a real
  150 ms path it cannot. The benefit of parallel streams must be measured on real machines.
