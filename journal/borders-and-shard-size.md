# The first split, shard size and early pushes

## The first split

Cutting off one site at a time along the shortest line minimises the total border, but links are separate resources.

| Objective | Images on the busiest link of `edge.toml` | On all links |
| --- | --- | --- |
| Shortest total border | 6,997 (57 s at the cap) | 24,259 |
| **Shortest longest border**, over six candidates for each cut | 4,597 (38 s) | 22,551 |

The first objective left Lyra and Northmoor without a common border, and their two links without inputs.

## Shard size

`edge.toml` with 5 workers of 200 slots and shares of 40/40/20, to use less CPU; one verified run each.

| `shard_jobs` | All accepted at | Input bytes | Slots waiting for inputs | Registry CPU |
| --- | --- | --- | --- | --- |
| 1,000 | 94.4 s | 437 MB | 8.9 s | 131 s |
| **From the data: 107 shards, 2,650 jobs on average** | 74.9 s | 348 MB | 0.0 s | 84 s |
| 12,000 | 76.8 s | 399 MB | 0.1 s | 61 s |

Small shards make many small blocks, and large ones leave fewer places for a balanced cut. The default stays.

## Pushing borders early

Same scenario. With `push_borders_early`, a pack is fetched when it is registered; without, when its block is sealed.
In both, border blocks run first.

| `push_borders_early` | All accepted at | Slots waiting for inputs |
| --- | --- | --- |
| true | 74.9 s | 0.0 s |
| false | 74.6 s | 0.1 s |

No difference: with jobs of 0.2 s a block seals about as soon as its first pack is written. It stays on, because with
jobs of minutes a link would otherwise idle until the first block seals; that case was not measured. Fetching only when the
reader's site has no runnable job was [built later](ablations.md#pushing-borders-early-against-fetching-on-demand), and is much slower.

The `true` run then took 20.7 s to publish instead of 2 s. A connection reset failed one confirmation request, and the
third site was asked to fetch all those blocks. Such requests are now repeated.
