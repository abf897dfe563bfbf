# Placement and layout of stored files

Figures are from a shared 32-core virtual machine whose load average varied from 4 to 45.

## Placement

A year has millions of packs on up to 400 stores per site, and the registry leader may keep no state per
file. Rendezvous hashing needs no table and gives a full order, so a writer's fallback is also a reader's.
No alternative was built. With 400 stores, 20,000 blocks and three copies, every store gets between 100 and
200 blocks (mean 150). Small files are keyed by block: 3,960 ranges in 20 packs of one block take one request.

The price is that only a search of every store proves absence. One search is not enough either, because stores
answer at different times. `LOST` therefore needs two searches with unchanged contents tokens.

## One directory instead of campaign/block/epoch

The first layout nested three directories. I expected group commit to make directory syncs cheap, but a batch
touches many blocks, so it synced almost one directory per file. A standalone loop with batches of 20 files of
20 kB, timed alternately:

| Layout | Files/s |
| --- | --- |
| Nested | 892, 796, 743 |
| One directory, with the campaign, block and epoch in the name | 1,285, 1,185, 1,226 |

One directory also leaves no empty directories after deletions, and needs no record of which parents are
durable. `benchmarks/store.py` went from 347 and 623 files/s to 1,062, but the machine's load fell between those
runs. In one call of 18,000 tiny files, three stores take 2,800 to 3,300 files/s with two copies.

## Confirming blocks that are already held

The publication check asks for up to 60,000 blocks. With 6,000 blocks of three files on three stores:

| Design | First call, blocks/s | Pack lists cached, blocks/s |
| --- | --- | --- |
| Two `hold_files` calls per block, with only the disk checks batched | 497 | 800, 893 |
| Two calls per request: all manifests, then all packs | 1,501 | 5,639, 5,708 |

The load was lower for the second row, so the gain is overstated. The second design was chosen. Its cost is that
no pack of a request is fetched until all its manifests have arrived.
