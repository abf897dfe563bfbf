# Inputs by source stage

## Problem

A patch job read one stage, through a Python object for each job. A release has two other shapes. 416M detector jobs all read the
survey's fit, and that one job reads 2.2M exposures.

## Leases

| Option | Verdict |
| --- | --- |
| List inputs by source stage in the lease | Not needed: a manifest names its block, and the plan gives the block's stage |
| Keep one list of manifests | Chosen, with no change of format. The year's fit gets 7,187 of them |

## An input that all jobs share

| Option | Verdict |
| --- | --- |
| Stage it for each lease, like any other | Compared on paper. One fetch of 17.6 MB for each lease, and Python work for each job |
| The worker's file cache | Compared on paper. It checks the file after each job, and may evict it between leases |
| One spool for each worker, keyed by the manifest | Chosen. Such a lease skips staging, and a job's view of its inputs is created on access |

The first synthetic stage hashed the shared value in each call. That suits a fit of 300 kB, but not the year's. It now takes the digest that the worker has verified.

## A survey job

With the year's plan, 2.2M inputs of 256 bytes, and stores replaced by memory, on one core of a busy machine:

| Step | Seconds | Peak resident memory |
| --- | --- | --- |
| Before the lease | | 270 MB |
| Expand, locate and digest | 2.2 | 749 MB |
| Fetch, verify and spool | 6.1 | 860 MB, and the spool's 563 MB |
| Read with `read_batches` | 0.6 | |
| Read item by item | 8.0 | |

Over half of the fetch is SHA-256 of single values. Locating compared every row with every manifest, so it now sorts the rows by block once.

Reading from the stores while the job runs would hide the fetch. That exists only for [large values](large-inputs.md), which are worth a request each.

## Loading stages

Each function's import costs a child process, so only the first stage is loaded at the start. It still exposes a broken installation before any lease.
Stages with `in_worker` load then too, because a worker imports user code only once.

## Exposure jobs

One exposure block of about 300 jobs has 58,000 inputs. Its worker spends 0.4 s (0.2 to 1.3) on expanding them, 0.03 s on locating and 0.15 s on verifying and spooling.
An input's job number is its rank in its detector block, so the expansion projects all 0.9M images of the source blocks.

I guessed that short leases made several workers repeat this, and sized exposure leases like patch leases. With 9,000 exposures on six workers, the stage took about 55 CPU-seconds either way, so that change was dropped.

In the year on 260 machines each site then spent about 50 s on this stage, 14% of its phase. A block of 300 exposures projected 8,000 to 15,000.

| Option | CPU seconds for a wide block; for one job of it; for the deepest block | Verdict |
| --- | --- | --- |
| Job numbers from the plan | 0.8 to 2.5; the same; 6.0 | Still used by `verify`, reuse and `jobs run`, which must not trust a manifest or have none |
| Blocks of 16 shards | Estimated at a sixth of the total | Not built. Leases shrink as a stage ends, and each would pay for a whole larger block |
| The worker names images by exposure and detector, and the store finds them in the manifest's key columns | 0.03 to 0.16; 0.006; 2.9 | Chosen. The cost follows the lease, and not its block |

These are seven blocks of the year's plan on one busy core. `verify` derives the numbers independently, so it would refuse a job that had read other rows.

## A burst of catalogs

With `in_worker`, each call encodes its tables in the worker's thread pool, whose queue also holds the building of completions. In a burst of 5,000 patch jobs, other results trickled out for 15 s.
At most two calls now encode at once. With five workers of 5,000 slots, the trickle is gone, and the last job ended at about 180 s instead of 188 s, in one run each on a busy machine.
