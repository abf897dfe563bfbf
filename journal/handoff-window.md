# The transfer window

Several stores pull through one link whose rate, from 16 Mbit/s to 10 Gbit/s, none of them knows. Too little in
flight wastes the link. Too much forms a queue in which priorities no longer apply.

The figures are from `tests/handoff/link_model.py`: the real scheduler, three stores, one FIFO queue, 150 ms.

| Window | Latency at 16 Mbit/s | Use of 1 Gbit/s | Use of 10 Gbit/s |
| --- | --- | --- | --- |
| Fixed, 1 MiB | 1.57 s | 17% | 2% |
| Fixed, 16 MiB | 24 s | 100% | 25% |
| Delay-based (chosen) | 0.47 s | 100% | 100% |

## The target latency

| Target | Shares of stores that start 5 s apart, at 1 Gbit/s | Use of a link rerouted to 300 ms |
| --- | --- | --- |
| Base + 0.2 s, plus 16 KiB per round trip | 0.98, 0.01, 0.01 | 100%, after losing 11 s |
| Base + 25 ms per halving of the window below 1 GiB | 0.35, 0.35, 0.30 | 70% |
| 1.6 x base + 20 ms per halving (chosen) | 0.40, 0.31, 0.29 | 100%, after losing 5.4 s |

I expected the additive term to make the windows converge. It does at 16 Mbit/s, but is negligible beside a
window of 40 MB. A target that falls with the logarithm of the window works at both rates.

With a rerouted round trip of 500 ms, the chosen rule took the delay for a queue and used 0.5% of the link. Each
store now measures the route through the third site at its start. Using that as a floor on the whole target gave
88%, but removed the slope, and a late store got only 15% of the link. It is now a floor on the base term alone.
The ramp on such a route still takes tens of seconds.

## Real processes

`benchmarks/handoff.py`, 300 x 20 MB at 1 Gbit/s, on a shared 32-core machine:

| Run | Load average | Time | Share of the cap | Extra bytes |
| --- | --- | --- | --- | --- |
| Second target above | 45 | 49.8 s | 96.3% | 0.1% |
| Final | 69 | 49.1 s | 97.7% | 0.2% |
| Final, reset every 10 s | 71 | 53.3 s | 90.0% | 2.9% |

The receiving stores used 109 to 125 CPU-seconds for 6 GB. In a profile, the largest parts outside the event loop
were TLS and SHA-256, which runs once for each of the two copies. Files of 20 kB reach only 660 files/s, probably
because each is copied inside the site by its own request.

Real TCP later changed the target latency, its floor, the rate estimate and the use of connections: see
[separate machines](separate-machines.md#handoff). Busy hosts then raised the target of small windows: see
[flood throughput](flood-throughput.md#stalled-acceptance).
