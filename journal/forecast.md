# Forecasting link traffic and storage

`plan` showed only inputs, a fifth of the bytes on `late-outage.toml`'s links. It now uses closed formulas, because the virtual-time model needs seconds
even for 500 blocks. The constants were fitted to that model and to one real run: `late-outage.toml` without its fault, with a tenth of the jobs at ten times the size.

| Other runs, one each | Forecast against `link_bytes`, six links | Against `peak_store_bytes`, three sites |
| --- | --- | --- |
| `late-outage.toml` without its fault | -16% to -2% | -20% to -14% |
| `edge.toml`, which took twice its ideal time | -40% to -5% | -7% to +1% |
| The fitted scenario at 1 Gbit/s, with every frontier sent to its takeover site | -31% to +188% | -18% to -10% |
| The same with frontiers divided evenly, and jobs of 0.5 s | -21% to +10% | -19% to -5% |
| `edge.toml`, in 82.5 s | -18% to +28% | 0% to +1% |

`link_bytes` also has TLS, consensus and the export. The third row is why the takeover site is now preferred only on congested links.
