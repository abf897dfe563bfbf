# `reassign = "all"` against `"on_demand"`

`scenarios/outage-small.toml` (ideal 160 s), with Northmoor cut off for 40 s or destroyed at 30% progress. One verified
run of each, in pairs at the same time on one machine.

| Northmoor | Policy | Makespan | Results refused | Jobs moved by fences | Jobs rebalanced |
| --- | --- | --- | --- | --- | --- |
| Cut off | `all` | 200.4 s | 36,180 | 79,039 | 55,660 |
| Cut off | `on_demand` | **181.8 s** | 0 | 0 | 1,029 |
| Destroyed | `all` | 251.5 s | | 87,762 | 12,170 |
| Destroyed | `on_demand` | 251.4 s | | 90,220 | 42,237 |
| Destroyed, all sleeps equal | `all` | **204.1 s** | | 73,925 | 5,299 |
| Destroyed, all sleeps equal | `on_demand` | 206.8 s | | 75,129 | 27,340 |

The middle pair ran while the machine was starved of CPU, so only its difference means anything.

`on_demand` is the default. It saves the whole outage when the site returns, and cost at most 1.3% when it did not. The
expectation was a clear loss for a dead site, because the survivors ask for work only when their queues are empty; the
leases that workers hold in reserve cover most of that wait. `all` remains for an operator who wants the survivors' final
regions fixed at once.
