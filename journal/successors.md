# Successor campaigns

## Problem

A flux bug that was found in mid-campaign left 2,929 of 4,955 objects wrong in a release that verified. The only remedy was `cancel`,
which also deletes every correct image. A veto list, a late exposure and a survey-wide calibration each meant running everything again.

## Who finds the reusable results

The draft of R17 sent reuse through a lease. None of the worker designs was built; they lost on paper.

| Option | Verdict |
| --- | --- |
| Each lease first tries reuse | A one-slot worker would read a 10 MB manifest for one job. A lease rarely covers a whole pack, so most packs would count as partly reused |
| A special whole-block lease | Needs its own sizing, speculation and timeouts. A worker may not ask stores to restore copies, so it cannot establish R2 for an old pack |
| **A store matches the block, and the leader commits the result** | Chosen. It resembles sealing, changes nothing in the worker, and works on every backend through `ensure_replicas` |

Leases are only hints (R3), so omitting one weakens nothing: the completion passes the same check of owner, epoch and input manifests.
A `BlockMatched` entry then makes the block's other jobs runnable. A new leader repeats the match of a block without one, and R3 discards the duplicates.

A reused completion has no records, only the source's manifest and 4 bytes per job, and sealing copies the rows with Arrow's `take`. Full
records would have needed an 8-byte offset per output and the original site, epoch, worker and version, above 48 bytes per row.
The columns for external inputs and for more tables were written at the same time, and needed no code here.

## Fingerprints are derived, not stored

A row already names its pipeline version, and `reused_from` its campaign. That pair selects a stored `PipelineSpec`, and the source's plan has the
exposure row and geometry. A stored digest would cost bytes per row, could not waive only the code, and could not tell `--dry-run` *what* differs.
It also would not exist for campaigns of cluster version 1, which are now sources like any other. They lack only the digests per stage.

The comparison ignores a fixed list of fields, so a field that is added later forbids reuse until someone lists it.

Holes that were found while writing the rules down as code, each now a test:

- `input_digest` is equal if one image is excluded instead of another with the same bytes. Patch jobs also compare their inputs' keys.
- B rejects a result of A with `rerun`, and is superseded before it runs the job. C would reuse A's result. Rules now attach to each source and are inherited.
- A `pipeline update` in the successor must stop the reuse of the replaced code, so the leader compares with the current version.

Two ancestors may also share a version label for buggy and for fixed code, so `reuse_versions` names only the nearest.

## Pruning

A store cannot know which later manifests name a pack. Each seal therefore lists the earlier blocks whose packs it names, and a sweep of a pruned
block keeps the union of those manifests' packs. An open successor needs no pin: it can name only packs of its sources' manifests, and its sources cannot be pruned.
Pruning a superseded campaign revokes its blocks like a cancellation, which stops their repair, but stores are told the previous epochs.

## Measurements

`python -m benchmarks.successors scenarios/flood-tenth.toml`: 1,133,811 image jobs and 12,188 patch jobs, one run, on a shared 32-core machine at a
load average of 40 to 140. The times show only that reuse is about as fast as a pipeline that does nothing.

| Campaign | Image jobs run | Patch jobs run | Image pack bytes written | Accepted after |
| --- | ---: | ---: | ---: | ---: |
| First | 1,133,811 | 12,188 | 100% | 26.9 s |
| Changed patch stage | 0 | 12,188 | 0% | 32.6 s |
| One exposure vetoed | 0 | 871 | 18.10% | 43.4 s |
| One late exposure | 189 | 877 | 0.02% | 48.8 s |
| The same from scratch | 1,133,811 | 12,188 | 100% | 41.3 s |

The dry run's estimate was exact each time, and took 8 to 15 s. Comparing the plans costs 3.1 CPU-microseconds per image job.

The veto copies far more than expected: these packs hold thousands of tiny images, so 189 vetoed ones lie in 18% of the bytes. A real image fills
a pack by itself, and nothing is copied. Naming partly reused packs too would avoid the copies, but pruning could then never free their other bytes.

## Failures

- Publication looked up a leaf's holders by its pack's block number, which for a reused pack is the source's. The simulation passed, because
  its variant plans rarely renumbered shards. A real-process test that vetoes a whole field failed. Random seeds now drop a whole end of the sky.
- The simulation's garbage check ignored manifests, so it could not have noticed a pruned campaign that kept them.

## Limits

- A leaf with another schema runs again; it is not converted.
- A block is matched in pages of 262,144 jobs, and a pack that spans two pages is copied.
