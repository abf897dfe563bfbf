# Releases of any graph

## Problem

Only the patch stage could publish. A real release has Source (detector), Visit (exposure), Object and ForcedSource (two patch stages), and a NaN centroid failed its whole patch.
Publication read every manifest once more for its software, which took 10 s for a two-stage year, and seven stages double the manifests.

## Tables

| Question | Options | Choice |
| --- | --- | --- |
| How a detector table is partitioned | At export; by an implicit patch stage | The stage. An export would sort 400M files on one machine. The stage is ordinary, so scheduling, reuse and verification needed no case for it |
| A patch-band table | Several leaves for each patch; the same implicit stage | The stage. Partitions, margins, ids and the server all assume one leaf for each patch |
| Who publishes an image's rows without a position | The patch at its centre; the detector job | The job, in a second output. The centre's patch depends on the patch order and the cone, which would have entered the detector job's fingerprint |
| A source that matches no object | Always apart; by its own position if it has one | By its position, with a null `object_id`. Every patch that reads an image returns its unmatched sources, so apart they would appear up to four times |
| Accounting for a detector table | Compare dropped rows, as for patches; compare totals | Totals. The job has already checked each position against the patches that read it, and the comparison would call a star's detections in two visits duplicates |
| Seven million 64-byte outputs | A file each; tar; concatenation by block | Concatenation, from 20,000 jobs. A tar member takes 1 kB, and the manifest already has the sizes. Large outputs stay files, because astronomers open them by name |

A wrong guess: the gathering stage got a `NAME_unlocated` output like any patch stage. It was always empty, and hid the detector stage's output of that name, so the release verified
without those rows. The simulation's graphs have no such row; a test that gives every returned row a label found it. `verify` now also recounts the row accounts from the manifests.

Unmatched sources outside the patch are counted, but not looked for. Their own patch may have matched them to an object more than 1 arcsecond away, which the comparison would call a loss.

## Publication

| Option | Verdict |
| --- | --- |
| Software uses and table row counts in the seal | Chosen. The store that seals has the columns in memory. It costs 103 bytes for each block with one use |
| Reread accepted blocks in the background, and trust that at publication | Rejected: a file that is deleted afterwards would not refuse the release (R10) |
| Reread in batches from the store's own disk, while the documents are built | Chosen. Each file had been one call to the store itself, through TLS |

With these fields a seven-stage year's records (88,283 blocks) are 34 MB, and four uses in each seal would exceed the 64 MiB of a request. A build's request therefore omits usage, and all uses beyond 100,000.
The building store's own work on those records takes 2.8 CPU-seconds.

A task spends most of its 0.5 to 1 s on round trips, and four passes shared each store's two slots, so twelve stores ran them in several waves. Tasks now grow until each store has one, and indexing has its own slots.
With 24,717 patches, four sites 150 ms apart, two outages and six cores of a busy machine, the time from the last acceptance to the release fell from 4.3 to 3.4 s (one run each).
Of the 3.4 s, the passes take 2.3, copying the documents to the other sites 0.5, and the commit 0.2. Rereading ends 0.7 s before the build. `flood.toml` took 3.8 s on eight such cores, before this step.

A wrong step: trimming the request in a thread made a leader with a hung disk wait for ever, because its executor was full. It now yields on the event loop.

## Verification

One task still stands for a shard, and checks the blocks of all stages there, so that they share the shard's expansion. An exposure block reads detector blocks of a dozen shards:
in the year's plan the tasks read 13.6 times as many rows as there are jobs. A block that another task checks is therefore read only for its digest columns, a sixth of its bytes.

## Tracing

Expanding a deep shard takes seconds, so a trace derives edges from the keys of its few jobs; a test compares them with `expand_inputs` for all 16 pairs of dimensions.
Through a survey job everything is connected. A trace says so, and lists the jobs that share the start's sky.
