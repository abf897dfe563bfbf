# A table of stages

## Problem

A real release has seven stages. About 500 lines in 126 files named one of two fixed stages, most through `is_patch_block`.
That one test stood for five different questions, which get different answers once a shard has several stages.

| The code meant | It now asks |
| --- | --- |
| Which counter, duration or queue length | The stage's name, as a key |
| Which key columns, record layout and batch | `Stage.dimension` |
| Whether a job waits for inputs | `Stage.sources` |
| Whether rows have the catalog's columns | `Stage.has_catalog` |
| Whether the block stands for a shard | `BlockGraph.is_shard` |

## Where the table lives

These were compared on paper.

| Option | Verdict |
| --- | --- |
| `dimension` as a field of `StageSpec` | Stored specs lack it, and every new field of a spec enters the fingerprint. The scheduler would also need the pipeline to classify a block |
| A list of stages derived on each call | No format change, but nothing could vary the names, so nothing would show a remaining branch on one |
| One small `Stage` value, stored in both the pipeline and the block graph | Chosen. Its default is the two-stage shorthand, so earlier plans and entries need no migration. The registry checks that both copies agree |

Block `s` below `shard_count` still stands for shard `s`. The ledger, the balancer, candidates, the catalog server and stored plans all rely on that,
so further stages of a shard should get later block numbers, and the stage with the catalog the first.

## Evidence

Of simulation seeds 0 to 23, 14 gave the same trace of calls and the same release before and after the scheduler's change. Eight of the other ten charge time for each
byte, and a site's report is now longer. I did not trace the last two, seeds 2 and 11; all 24 pass.

Seeds from 1,000,000 draw the stages' names, including the two old names swapped, and which outputs are read and published. They also draw three to five sites,
all of which vote. Earlier seeds keep their schedules, because tests and other entries name them.

Four sites needed two changes. A takeover divides its blocks by peeling off one recipient at a time, which is the old rule for two.
The first split searched all orders of the sites, and now searches only among the last three.

## What still assumes two stages

| Area | Assumption |
| --- | --- |
| `check_stage_table` | Refuses every other shape |
| `PipelineSpec`, `config/` | The fields `image` and `patch`; `[[rerun]]`, `output_bytes` and placeholders use those names. `StageSpec.inputs` has no stage prefix |
| `BlockGraph` | `stage_blocks` has two ranges. `readers` is both a block's edges and its position on the sky |
| `plan/expansion.py`, `matching.py`, `workload.py`, `partition.py` | A shard reads detector blocks |
| `reuse/`, `release/audit/`, `release/trace/` | The only stage with inputs is `catalog_stage` |
| Checkpoints and `balancing.py` | One edge deep; work is measured in jobs of the first stage, across the whole campaign |
| `SiteCampaignState.job_seconds` | A stored list of two items |
| `ImageBatch`, `PatchBatch` | One class for each dimension, and jobs have no `stage` |
| JSON of `plan`, releases and reports | `image_job_count` and `patch_job_count`, now totals by dimension |
| Cluster and scenario files | Exactly three sites. `BorderModel` tabulates 4^n masks of sites |
