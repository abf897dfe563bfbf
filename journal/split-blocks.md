# Splitting a deep field's block (T28)

## Problem

In `one-field.toml`, one image block has 39,922 of the 60,000 images. A block has one owner, so Lyra had 70% of the work on 40% of the slots: 125 s for that block alone.
b6e99315 took 160 s, against a bound of 82 s.

## Options

| Option | Result |
| --- | --- |
| Smaller shards | Not built. Nearly every image would be a border of several sites, and a field without dithering still has one block |
| Parts by the exposure's index | Not built. One further exposure in a successor would shift every part, so all packs would be rewritten |
| Give the parts away in the first split | Not built. The planner knows neither the outputs' size nor the links' rate: with 20 MB outputs, the 24,000 moved images would need 5 hours at 200 Mbit/s |
| **Parts by a hash of the exposure's id, moved by the rebalancer** | 101.7 s, in one run on six cores beside other work |

A block with over 8% of all image jobs becomes 2^k parts of 1 to 2% each, and of at least 250 jobs. The graph needs no new field, since earlier plans never have two blocks with equal shards and sites.

A site gives parts away only when no whole shard can move, and once one part is sealed, which shows the outputs' size. The outputs of all parts that it awaits must cross the link in half of its remaining time.
Until a link has been saturated, it assumes 1 MB/s, or moves one part to measure it.

## What remains

In that run the slots were full until 85 s, when 97.9% was done. The deep patches can start only after the last part, and each reads tens of thousands of images. They and the last checkpoints took until 100 s.
The bound does not count that chain's inputs.

## Tests

`tests/plan/test_splitting.py`, the rebalancer's cases in `tests/registry/test_balancing.py`, and `tests/simulation/test_split_blocks.py`. Fresh simulation seeds from 3,400,000 also passed with parts forced on their small plans.

## T18's generator

It now also draws a single detector with one deep pointing, a detector stage with a table, a catalog that fills the links, and links whose rates change. Seeds therefore name other scenarios than before.
