# Why `release.toml` misses 615 s

## Question

It took 644 s, against a bound of 538 s. Is the rest overhead that can be removed, or does it follow from the rules?

## Every idle slot-second

`python -m benchmarks.policies SCENARIO --steps 2000` has no CPU time, start-up or publication, and took 613.9 s for 486 s of work.

| Seconds of all slots | Model | The bound allows | Why |
| --- | ---: | ---: | --- |
| The last `coadd`, `measure` and `force` blocks, and `reprocess` | 44.3 | 0 | Three blocks in a row each wait for their slowest job, of about 17 s |
| The fit, its fence and its second run; and sites that are down | 60.9 | 52 | The bound puts the fit at the smallest site, whose power loss then costs 6 s less |
| The last `calibrate` jobs | 11.4 | 0 | One slowest job |
| The last `summarize` jobs | 7.1 | 0 | One acceptance, and one slowest job |
| The last checkpoint | 1.7 | 0 | |

The other 2.5 s are mostly jobs that run again.

## Real processes add little

I expected workers' CPU time and sealing to lengthen each tail. `scenarios/release-tails.toml` has the same stages, slots per worker and shard size, but no fault, and tails for a third of its time.
Six runs on nine of 32 idle cores had all jobs accepted at 182.7 to 184.9 s, with the first job at 1.7 s. **The model gives 182.9 s.** `python -m benchmarks.stage_times` shows one of them:

| Stage | First job | 95% done | 99.9% | All |
| --- | ---: | ---: | ---: | ---: |
| `calibrate` | 1.7 | 51.3 | 54.6 | 57.6 |
| `summarize` | 56.5 | 61.8 | 64.8 | 64.8 |
| `fit` | 65.4 | | | 67.8 |
| `reprocess` | 68.2 | 121.1 | 125.4 | 128.5 |
| `coadd` | 76.0 | 136.8 | 142.1 | 149.3 |
| `measure` | 90.5 | 155.5 | 162.7 | 165.8 |
| `force` | 129.2 | 171.9 | 178.1 | 182.1 |

Each side of the fit costs about half a second. The full scenario's real runs were 17 s behind the model when all was accepted. Those seconds are not explained here:
that run has five times the jobs, and its faults. It was not run again.

## Options

| Option | Result |
| --- | --- |
| Shards of a quarter of the size | Makespans of 182.2 to 185.3 s instead of 185.6 to 187.0 s, in six runs each, on seven cores instead of nine. But registries used 20% more CPU time, and stores 45%. Not adopted; `sky.shard_jobs` gives it |
| A quarter and a sixteenth, on the full scenario's model with 1,500 steps | 616.4 and 616.1 s instead of 618.3 s. Each block's maximum falls, but more shards compete to be the last |
| Copy every running job to the idle slots | Not built. A synthetic job's duration follows from its key, as a real one's mostly does from its data, so a copy ends later |
| The fit at the smallest site | 6 s by calculation, and only because the scenario cuts that site's power. Not built |
| A returning site [leases at once](phases-between-sites.md#a-site-that-returns) | About 2 s. Not built |
| A patch waits only for its own inputs | The only large gain: about 16 s by calculation. Not built |

The last needs jobs to read the done rows of an unsealed block. R3 makes those final within an epoch, and R7 already revokes their readers.
But R4 identifies inputs by their manifests' digests in leases, completions, seals and checkpoints, and the leader does not know which jobs a job reads.
Without it, 615 s leaves nothing for start-up and publication.
