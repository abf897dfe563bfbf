# Planning and reusing a graph of stages

Timings are single runs on a busy 32-core machine, unless a row says otherwise.

## What the graph stores

A year of seven stages has 88,283 blocks, 148,000 local edges and 681,000 barrier edges. Every ledger node keeps the graph.

| Option | Verdict |
| --- | --- |
| Store both lists of edges | Not built. Each detector stage would repeat the same geometry, and the ledger would have to validate 830,000 edges |
| Store each image block's shards once, and derive the edges | Chosen. Two-stage graphs keep their bytes and numbers. Deriving all edges takes 1.0 s, only in processes that ask |
| Exact edges from image blocks to exposure blocks | Not built. Shards are chosen after the scan, so it needs a second scan, or an estimated 26M more counters |
| Edges from a circle around each exposure block | Chosen. A wide block lists 73 image blocks and reads about half; the deepest lists 373 and reads about 280 |

An exposure's block depends on libm, so the plan stores it. That and the patches' bands take the year's plan from 27.0 to 31.8 MB.

## Planning time

`build_plan` and `encode_plan` on four cores, in seconds. The last row has two runs.

| Change | 7M images, two stages | Seven | 416M images, two stages | Seven |
| --- | ---: | ---: | ---: | ---: |
| One scan for each band | 1.1 | 4.3 | 19.9 | 47.2 |
| One scan with a mask of bands for each cell; two samples instead of one; a table instead of a sort | 1.0; 0.8 | 1.1; 0.7 | 13.4; 12.5 | 17.6; 17.7 |

The three changes were measured together. The wrong guess was that merging `Counter`s took half of the time. A profile of the parent says so, because the merge is where it waits
for its children. With the tasks in one thread, merging was 7% and sorting box keys 34%. Those keys lie close together, so `sort_unique` now marks them in a table.

A caller of the library got a BLAS thread for each core in each child, because the fork server imported numpy before anything had set the thread count.

## An exposure block's inputs

A job's number depends on every image of its block, so an exposure block needs all images near it. CPU seconds with empty caches:

| Method | Wide block, 50,000 inputs | Deepest, 5.3M inputs |
| --- | ---: | ---: |
| Expand each input block, and filter | 1.3 | 41 |
| Project each nearby image once | 0.95 | 4.3 |
| Also in sky order, and remembering each extent's block | 0.55 | 4.1 |

The deepest takes the process to 600 MB. Splitting that block would not help, since each part would read the same image blocks.

## The cone

Keeping whole exposures would have changed no other code, but every image needs a shard and every shard a job, so a cone of half a degree would have run a whole field of 3.5.
The plan instead marks omitted detectors in a bitmap, which the classifier applies. Rows are trimmed by patch and not by the circle, so no result depends on the cone, and a trial's results are reusable by the full campaign.
The first run on real processes was refused, because rows in the patches next to the cone looked like a pointing error. They now have their own fate.

## Reuse

A fingerprint had the whole table of stages. It now has only the stage's dimension and its sources' names and dimensions, and `sources` follows the stage's own `inputs`, so that no other stage can reorder its digest.
`input_digest` cannot tell equal bytes from different jobs, so the keys of each source are compared too.

A reused row keeps its packs, and an output's pack depends on whether it is read. So the first reader of an unpublished output at first reran that stage, although its site still had the bytes.
Putting every output in the input pack would avoid that, but frontiers would then carry outputs that nobody reads. Letting readers use the old pack would make every transfer, repair and deletion depend on a second campaign's kinds.
Instead the store copies the unpublished outputs into packs of the successor's kinds, as it does for `repeats`, up to 1 GiB in one call. Jobs whose pack is lost or at another site run again.

An exclusion belongs to a stage's name. Dropping it silently after a rename would bring a bad image back, so `submit` refuses.
