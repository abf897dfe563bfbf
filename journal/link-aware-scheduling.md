# Scheduling that knows the links

On `late-outage.toml`, a link carries 53 images a second while Lyra makes 730. Up to 47% of the campaign was done but unaccepted.

## The model

`python -m benchmarks.policies` runs the real queue, checkpoint planner, balancer and ledger on modelled slots and links. It reproduced the
old code: efficiency 0.809 with 44% unaccepted, and 0.804 with Northmoor destroyed. CPU time and publication are free in it, and its links
carry 90% payload, so it is optimistic. Each seed is another survey, and one seed's efficiency can vary by 0.05.

## The least traffic

| Share of all images | Geometry | Real run without the fault | With it |
| --- | --- | --- | --- |
| Inputs | 2.3%: the borders of the best first split found, which is no proven minimum | 2.6% | 3.6% |
| Frontier | 14% for a checkpoint after each shard. An estimated 7% for the four cuts per site that 20% unaccepted needs | 8.9% | 8.4% |

Lyra's two links can carry 14% of its images. The total fits, but exports fill the first minute, and a takeover the last.

## Each change by itself

`late-outage.toml --ablations --seeds 6` at `ac79aeb`. Means, with the worst seed in parentheses.

| Disabled | Efficiency | Peak unaccepted, % | Inputs, % |
| --- | --- | --- | --- |
| Nothing | 0.914 (0.887) | 22.5 (24.1) | 3.4 |
| Short frontiers; freeze all sealed shards instead | 0.909 (0.883) | 31.1 (35.7) | 3.6 |
| The greedy sweep; rings instead | 0.918 (0.898) | 27.7 (29.6) | 3.6 |
| Choosing moved regions by their border | 0.901 (0.811) | 23.6 (26.2) | 4.2 |
| Counting the frontier in a link's load | 0.918 (0.901) | 23.2 (26.4) | 3.3 |
| Sending a frontier to the takeover site | 0.908 (0.857) | 21.7 (23.0) | 3.6 |
| Postponing shards that lack imports | 0.913 (0.867) | 22.9 (23.8) | 3.5 |
| Fetching from the holder with less work | 0.919 (0.911) | 22.7 (24.0) | 3.4 |

Only the first three are clear. The last gained 1.9 points of unaccepted work in a prototype, and nothing here.
Other scenarios, before and after: `destroyed` 0.804 and 0.855, `polar` 0.782 and 0.820, `uneven` 0.969 and 0.972, `edge` 0.943 and 0.937,
`outage-small` 0.822 and 0.816, `outage` 0.939 and 0.940.

## What lost

Only the first is a commit (`61090b6`, reverted by `ac79aeb`). The others were prototypes, each compared with its own baseline.

| Option | Result |
| --- | --- |
| A sweep by recursive bisection | 0.903 and 24.0% unaccepted |
| The best of up to 48 greedy sweeps | No gain |
| The best prefix of the sealed shards only | 35% unaccepted, against 29% with unfinished shards |
| Filling every gap on a congested link with other frontiers | 0.868 against 0.901: a block takes up to 10 s and cannot be recalled |
| 70% of a link for checkpoints, instead of 30% | 21% unaccepted against 24%, but 0.868 against 0.925 |
| Pacing exports, or withholding frontiers behind urgent ones | Unaccepted work did not fall |
| Cancelling transfers whose reader has moved | 0.920 against 0.914; not built in the stores |

## Real processes

At `ac79aeb` on 32 cores, with three to five campaigns at once that kept 25 to 27 cores busy. That lowers every figure, by an unknown amount.

| Scenario | Efficiency | Peak unaccepted |
| --- | --- | --- |
| `late-outage.toml`, three runs | 0.848, 0.837, 0.859 | 25.9, 25.5, 24.9% |
| The same at `a5ad806`, beside the last two | 0.830 | Over 53% |
| Without its fault | 0.897 | 25.1% |
| Northmoor destroyed | 0.768 | 27.6% |
| `outage.toml`; `storm.toml` | 0.912; 0.885 | |
| `edge.toml` | 134.9 s | |

The targets of 0.89 and 20% are missed. An earlier real run used half of each link with one frontier block in flight, so the minimum window doubled.

The `edge.toml` run rebalanced 12,111 jobs, which raised its inputs to 501 MB, as [the old code did](ablations.md#rules-of-rebalancing) on
saturated cores. The guess that short borders made link rates unnecessary was wrong. A move is now refused if its inputs would arrive after the owner
would finish. Counting only the added images refused nothing; counting the link's queue too raised `edge-uneven` from 0.877 (0.737) to 0.892 (0.799)
in the model. One later run of `edge.toml`, on 32 cores at a load above 40, took 82.5 s and moved nothing; whether the rule acted is unknown.
