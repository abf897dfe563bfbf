# The leader's work outside the report path

## Problem

In the year's run on 997 machines each leader's thread was saturated, periodic steps took 22% of it, and the last 3% of the
jobs took 64 s. `python -m benchmarks.leader_services` runs three leaders' real services on the year's 36,922 blocks and 1,000
stores, at 1.6M jobs/s of virtual time. Raft, TLS and stores are stubs: a transfer runs at 10 MB/s, with a lognormal factor.
It has no throttle, and its CPU time includes the stubs.

## Each change

Each line adds one commit. Three rounds on an 8-core machine, with all eight variants at once, so a difference below about
20 s is noise. Unaccepted jobs are the mean over time of the largest site's. The last two columns are one deterministic seed.

| Change | CPU seconds | Unaccepted, M | Seconds after the last job |
| --- | --- | ---: | ---: |
| Start, with sealed jobs already counted incrementally | 362, 364, 349 | 21.2 | 35 |
| Plan from changed blocks; filter receipts before checking R5 and R6; no takeover prediction | 324, 286, 281 | 20.9 | 58 |
| Encode each retention change once; scan only degraded stores | 165, 138, 147 | 20.9 | 58 |
| Count a transfer's waiting jobs at its start | 168, 158, 155 | 20.9 | 58 |
| Audit only stored blocks. These runs lose no store | 193, 138, 133 | 21.8 | 38 |
| No congestion from catalogs; a new target after 10 s | 124, 106, 115 | 20.5 | 45 |
| Hedge the last handoffs of a fast link after 10 s | 136, 114, 108 | 20.5 | 45 |
| Copy all borders if they add under 5%; one pass over done blocks for a status | 99, 90, 81 | 10.7 | 40 |

The third and fourth changes show no gain here. The hedge cannot: no modelled transfer hangs. It rests on a guess, that the
64 s were `IDLE_TIMEOUT_S`, and only a unit test shows its effect.

## Wrong guesses

- I expected planning to dominate. Retention did: each store asks for another range of the ledger, so cached updates were rebuilt.
- A 105 MB catalog takes over 2 s, so the year's links always counted as congested. I expected that ending this would lower the
  unaccepted work. It did not: each target still waited for its slowest transfer. Only copying all borders separates the shards.
  With small catalogs the borders exceed 5%, and a slow transfer still delays the shards of its own target.

## Deleted heuristics

Efficiency in `benchmarks.policies`, as the mean and the worst seed.

| Variant | `late-outage`, 12 seeds | `destroyed`, 12 seeds | `late-outage`, 60 seeds |
| --- | --- | --- | --- |
| Start | 0.913 (0.869) | 0.854 (0.844) | 0.919 (0.856) |
| No takeover site for a frontier | 0.910 (0.870) | 0.859 (0.840) | |
| No order of sources | 0.909 (0.826) | 0.854 (0.839) | |
| All changes | 0.905 (0.838) | 0.859 (0.845) | 0.915 (0.838) |

The loss of 0.004 is about one standard error, but 9 of the 60 seeds are below 0.89, against 4. `outage` and `edge` did not change.

Real processes on eight cores, alternating, in seconds:

| Scenario | Start | All changes |
| --- | --- | --- |
| `late-outage.toml` | 293, 278 | 291, 280, 276 |
| Its peak of unaccepted jobs, thousands | 116, 115 | 112, 127, 138 |
| `outage.toml`, one pair only | 670 | 680 |

## Not done

- Offers are not batched: the three leaders make 65,000 such calls in 300 s.
- Reports, status samples and checkpoint selection still visit every unaccepted block, and link counters every store.
- After a failover or a store's change, every later seal and receipt is audited once more, for the rest of the term.
- Queries still run in the leader's event loop.
- Schema negotiation stays. The manual makes `catalog_columns` optional, so requiring it would break existing pipelines.

## Review

The loss in `late-outage` is real, and all of it comes from aebe5da. The model's results on 209 new seeds, paired:

| Commit | Mean efficiency | Seeds below 0.89 |
| --- | ---: | ---: |
| Before aebe5da | 0.9230 | 9 |
| aebe5da | 0.9192 (standard error of the difference: 0.0014) | 24 |
| a9df74e, and 8de0c8c | 0.9193 | 24 |

That commit both deleted `TakeoverPredictor` and changed the order of offers. The two were not separated, and the loss is
not corrected. The model's unaccepted work did not rise (23.05 before, 22.79 after).

- Reused borders were copied early, although their outputs need not cross a link. They now wait for a frontier.
- "Audit only stored blocks" is reverted, because its gain was within the noise.
- In the outage, recovery and successor simulations, the planner's seals, frontier and dirty blocks, and every update of
  `RetentionLog`, were compared at each call with values computed from scratch. Nothing was missing or stale.
- `_has_store_changed` cannot reset after an audit: a worker may report a pack at any time after storing it.
