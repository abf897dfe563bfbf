# Each scheduling feature's own gain

[Slot utilisation](slot-utilisation.md) timed most changes together. Here each is disabled by itself.

## Method

The code was `1c3faa4` with one switch per feature. The switches were not kept, so the command below no longer applies them:

```sh
SKYLEDGER_ABLATION=rebalancing skyledger run scenarios/ablations/uneven.toml --output output/ablation
```

Each row ran on one 8-core AMD EPYC virtual machine with 32 GiB, alternating `1c3faa4` and the branch three times. The tables
give every makespan in order, and *gain* is the difference of the medians. All 138 runs published and verified. The machines'
speeds differ and vary, so compare only within a row. Three runs do not establish a gain of a second or two.

| Scenario | Ideal, s | Contents |
| --- | ---: | --- |
| `outage-small` | 160.4 | As on main: 10,000 slots, 4 s jobs and a 40 s outage |
| `deep` | 160.3 | That, with 25% of the exposures in the deep field |
| `large-workers` | 160.3 | That outage with equal shares and one worker of 3,334 slots per site |
| `failovers` | 160.4 | No outage. Two leader kills, and twice two of a site's three workers killed for 5 s |
| `uneven` | 120.8 | No fault. Shares of 3:3:2 on workers of 2:3:3 |
| `stragglers` | 100.2 | No fault. 4,000 slots and 1 s jobs; one attempt in 10,000 takes 100 times as long |
| `edge` | 64.5 | As on main: 16 Mbit/s links. Its 20 workers saturate 8 cores, so its rows are noisy |
| `edge-light` | 64.5 | That, with 5 workers of 200 slots and shares of 40:40:20. Added after the first noisy runs |

## Scheduling and workers

| Disabled | Scenario | Unchanged, s | Disabled, s | Gain, s |
| --- | --- | --- | --- | ---: |
| Speculative copies | `stragglers` | 108.7, 109.9, 108.8 | 258.6, 295.1, 258.6 | 149.8 |
| Rebalancing | `outage-small` | 197.9, 198.4, 197.7 | 227.8, 228.8, 228.9 | 30.9 |
| Rebalancing | `uneven` | 140.9, 141.0, 141.2 | 201.5, 202.3, 201.4 | 60.5 |
| Lease reserve: no job queued behind a slot | `outage-small` | 197.5, 197.7, 197.5 | 200.2, 196.9, 199.5 | 2.0 |
| Reserve of 2 s, leaving 0.5 s | `outage-small` | 197.9, 197.7, 197.8 | 198.1, 197.2, 197.3 | -0.5 |
| Reserve of 2 s, leaving 0.5 s | `failovers` | 187.5, 187.2, 187.4 | 187.0, 187.3, 187.0 | -0.4 |
| Deep fields first | `deep` | 198.3, 196.7, 196.5 | 198.0, 197.2, 197.9 | 1.2 |
| Deep fields first | `edge-light` | 75.7, 76.8, 75.5 | 77.8, 75.6, 76.0 | 0.3 |
| Deep fields first | `edge` | 87.3, 82.3, 85.9 | 87.7, 84.3, 81.6 | -1.6 |
| Higher garbage collection threshold | `large-workers` | 201.3, 201.2, 201.3 | 201.6, 201.5, 201.6 | 0.3 |
| Pinned workers | `large-workers` | 201.4, 201.3, 201.1 | 201.3, 201.2, 201.1 | -0.1 |

- Speculation and rebalancing account for nearly all of the gain.
- The reserve gains at most about 1% with 4 s jobs, and one run without it was the fastest. Shorter jobs were not tried.
  Its length made no difference, even with two failovers.
- Deep fields first shows no gain. A synthetic patch job sleeps equally long at any depth, so these scenarios lack
  the long jobs that the order is meant for.
- Pinning lowered the workers' CPU time from a median of 261 to 225 s, but not the makespan.

## Rules of rebalancing

| Disabled | Scenario | Unchanged, s | Disabled, s | Gain, s |
| --- | --- | --- | --- | ---: |
| An imbalance must persist | `failovers` | 187.0, 186.8, 186.7 | 188.6, 189.4, 182.5 | 1.8 |
| The gain must exceed the link's delay | `edge-light` | 78.0, 80.2, 79.4 | 78.6, 81.4, 79.5 | 0.1 |
| The gain must exceed the link's delay | `edge` | 137.2, 90.1, 93.8 | 119.4, 88.3, 92.8 | -1.0 |
| Blocks withheld while a donation commits | `uneven` | 141.6, 140.9, 140.7 | 140.8, 140.6, 141.5 | -0.1 |
| Running jobs count as half done, and a move takes 1.5 s | `outage-small` | 198.9, 197.7, 197.3 | 197.7, 196.2, 196.3 | -1.4 |
| Border blocks make up a fraction of a shard | `outage-small` | 197.5, 198.0, 197.9 | 198.4, 198.4, 198.4 | 0.5 |

- Persistence moved 2,018 jobs in each run, against 112,087 to 145,929 without it. On fast links that hardly affects the makespan.
- The link-delay rule shows no gain. `edge-light` never rebalanced, with it or without it.
- **The rule does not prevent harmful moves on saturated cores.** The unchanged code ran `edge` 15 times, in 82.2 to 137.2 s with
  a median of 90.1 s. The two slowest runs, 134.6 and 137.2 s, were the only two that rebalanced. They moved 2,661 and 7,314 jobs,
  which raised the input bytes from 369 MB to 450 and 518 MB.
- Without withholding, no result was refused either, so these runs did not show the race that it prevents.
- **Counting running jobs as half done was slower in all three pairs**, by 1.0 to 1.5 s. It came in together with the border
  blocks, for a gain of 1.9 s in one run of `outage.toml`. It stays until it has been measured by itself at that scale.

## Pushing borders early against fetching on demand

On demand (`SKYLEDGER_ABLATION=early_handoff`), a site announces and offers a border block only while the reader's site reports
no runnable job, and that site fetches accepted inputs only then. Border blocks still run first. Without borders first, a border
block runs with the site's own shard that reads it, or last if there is none, and is still pushed at once.

| Disabled | Scenario | Unchanged, s | Disabled, s | Gain, s |
| --- | --- | --- | --- | ---: |
| Any transfer before demand | `edge-light` | 79.4, 80.8, 79.4 | 120.2, 124.1, 122.2 | 42.8 |
| Any transfer before demand | `edge` | 134.6, 105.5, 90.9 | 135.8, 140.5, 160.4 | 35.0 |
| Borders first | `edge-light` | 74.1, 74.1, 74.7 | 95.8, 96.6, 98.1 | 22.5 |
| Borders first | `edge` | 86.1, 84.9, 82.2 | 103.5, 103.9, 104.6 | 19.0 |
| Pushing before the seal (`push_borders_early`) | `edge-light` | 78.8, 77.2, 81.9 | 80.3, 79.6, 80.8 | 1.5 |
| Pushing before the seal (`push_borders_early`) | `edge` | 86.1, 99.8, 96.2 | 80.9, 109.6, 91.7 | -4.5 |

Pushing early stays. On `edge-light` both variants move the same 348 MB, but on demand each slot waits 39 to 42 s for inputs,
against 0.1 to 0.3 s. Without borders first it waits 16 to 17 s. Whether the push starts at a pack or at the block's seal
makes no measurable difference with jobs of 0.2 s.

## Again, with long jobs in virtual time

At `bf343b8`: `python -m benchmarks.policies SCENARIO --ablations --time-scale 100 --depth-factor 2 --seeds 3`. Image jobs take 20 to 400 s,
and a patch job's duration grows with its depth. [Link-aware scheduling](link-aware-scheduling.md) describes the model.
Mean efficiencies; with three seeds, a difference of 0.02 can be noise.

| Disabled | `outage-small` | `late-outage` | `uneven` | `edge` | Decision |
| --- | --- | --- | --- | --- | --- |
| Nothing | 0.773 | 0.851 | 0.955 | 0.694 | |
| The link-delay rule | 0.773 | 0.851 | 0.955 | 0.694 | Deleted |
| A doubled quota for the first shard | 0.777 | 0.882 | 0.953 | 0.694 | Deleted |
| Border blocks make up a fraction of a shard | 0.748 | 0.799 | 0.950 | 0.694 | Deleted later: once borders went to the less loaded side, it gained at most 0.002 in five scenarios |
| Running jobs count as half done | 0.767 | 0.845 | 0.946 | 0.694 | Kept: no mean was better without it |
| An imbalance must persist | 0.772 | 0.848 | 0.941 | 0.685 | Kept |
| Similar speeds count as equal | 0.764 | 0.852 | 0.956 | 0.694 | Kept, on weak evidence |
| Deep fields first | 0.773 | 0.852 | 0.950 | 0.753 | Now only a preference in the greedy sweep, where it gave 0.600 against 0.564 on `polar` with `--depth-factor 3` |
| Pushing before the seal | 0.773 | 0.861 | 0.948 | 0.673 | Deleted. Ten seeds near `9bc994a`: 0.833 against 0.831 without it on `polar`, and 0.911 against 0.922 on `late-outage` |

The reserve of 2 s was deleted on the real runs above. With 250 s jobs it is less than one job for a worker of under 125 slots.
