# The workers' bytes and the year's serial steps

## Problem

`year-release.toml` took 695 s on 260 machines, against a limit of 165 s. The one-core machines were 80% busy, and all of them idled for `submit` (27 s) and for the fit's inputs (20 s).

## Method

A *patch campaign* has the year's stages and depth on 12 by 12 degrees: 4.9M jobs. Four workers and four stores were pinned in pairs to four cores, like the year's machines, and the registries had two more.
The other 26 cores were busy, so equal runs differ by up to 15% in CPU time. Byte counts repeat within 2%. Loopback is nearly free here, whereas one of the year's cores moves 63 MB/s.

## Roofline

For each job of the patch campaign at 0b208116:

| Cost | Needed | Measured |
| --- | ---: | ---: |
| SHA-256 of five outputs and two inputs, at 0.6 to 0.9 µs a call | 5 µs | 7 µs, with building rows and spooling |
| Event loop: TLS, copies and system calls | | 7 µs |
| Expansion and input digests | | 2.5 µs |
| Function processes, of which encoding tables was about two thirds | | 12 µs |
| Inputs fetched | 410 bytes | 595 bytes |
| Rows, which cross the network three times | 160 bytes of digests | 208 bytes |

The year's machines spent 175 µs on each job, and half of that in the store, the kernel and the host, which all follow bytes. So I cut bytes, not the worker's Python.

## Changes

| Change | Before | After |
| --- | ---: | ---: |
| Fetch exact ranges: MB that `summarize` read for 151 MB of inputs | 1,028 | 151 |
| The same: MB that the whole campaign read | 2,911 | 2,011 |
| Compress the rest of a row beside its digests, for 0.2 µs to encode and 0.14 µs to decode: bytes | 208 | 164 |
| Relay a survey job's output down a tree: copies that the busiest of 87 stores sends (calculated) | 87 | 3 |
| Four full completions in delivery instead of two: busy share of the pinned cores (one run each, measured with six) | 85% | 89% |
| One call for locations to each store: calls of the year's fit (calculated) | 7,187 | About 100 |
| Counts by extent as arrays: CPU-seconds of the planner's parent process, for the same plan | 12.5 | 9 |

**Exact ranges.** A worker read over gaps of up to 8 KiB. An exposure's 64-byte values are about 1 KB apart, so it read whole packs. The store now drops the gaps, and still reads adjacent chunks of the file at once.

**The tree.** Every worker read the fit's 17.6 MB from its first holder. The plan had a tree, but each level stored the whole file before it forwarded any.
Both now flow in parts of 256 KiB. Giving each part its own relay would be as fast for 87 stores, but every store would need a connection to most others.

**Deliveries.** [An earlier measurement](flood-throughput.md) chose 32,768 unreported jobs, when rows still passed through the leader. On a tenth of the flood, the new limit took 25.8 and 26.5 s, against 24.5 and 26.0 s.

**The planner.** Its parent was busy throughout the scan, adding counters of tuples. On six busy cores the scan fell only from 10.6 to 9.6 s, since its children need 34 CPU-seconds. No remaining step exceeds 1 s.

Against b6e99315, alternately:

| | b6e99315 | At e7463af5 |
| --- | --- | --- |
| A tenth of the flood, five workers on six cores | 27.7, 27.3 and 26.5 s | 26.8, 27.1 and 26.1 s |
| Patch campaign | 70.7 and 71.6 s | 70.7 and 67.4 s |

## Wrong guesses

- **The tracer and the new checks cost the workers 5 to 13%.** Profiles differed mainly in imports: my checkout had no bytecode, so each process compiled for 0.2 to 0.4 s. The table above includes that handicap. Synthetic stages are not traced.
- **Fewer bytes would show on one machine.** They hardly do, since each range costs the store about as much as its gap did on loopback.
- **The switch interval of 0.2 ms makes hashing threads thrash.** On one core, eight threads took 0.76 µs a hash, and one took 0.72.
- **One hash of a whole pack could replace those of its values.** It would save 1 µs of 29 for each job, but nothing would then check a manifest's offsets. Not built.

## The year, before compressed rows and batched locations

One run at c70afcc3, which has changes to other parts too. All jobs were accepted at 608 s. `submit` took 23 s, one sampled worker had the plan 5 s later, and the fit's output 2 s after its first lease.

The fit took 67 s instead of 40. The leader offered it to the youngest worker, and the slowest machine had started last. It spent 15 s on 7,187 calls for locations, and 22 s on fetching, with its one core saturated.

## What stands in the way

- **The fit's 680 MB of inputs and locations pass through one core:** 11 s at 63 MB/s, and 5 s to expand, verify and spool them. Only fetching before the barrier would hide that.
- **Followers.** In the first phase, each of Lyra's received 160 MB/s of rows, with its event loop 70% busy. The median machine of the three larger sites idled for a fifth of the time, mostly waiting for reports. At the smallest site it idled for 2%.
  Compression has since removed a fifth of those bytes, and 98% of the rest are digests. A worker could also hand them to the store that seals them, which would spare the followers all sending.
- **Hashing** is a quarter of a worker's samples, and nearly all of it is the overhead of calls. Only native code would remove it.
- **`coadd` and `force` fetch the same images,** usually on different machines. That is 850 bytes for each image.

## Batched locations were reverted

8e3fdd15 changed the schedule of `test_campaign_finishes_with_small_disks[900000]`, in which Lyra's stores then filled and stalled. A bisection found it. The commit touches no space accounting, so this is probably the open bug 2.19.
I reverted it instead of changing the test. The year's 626 s were measured with it, and the fit's 7,187 calls may add about 15 s. It can return once 2.19 is fixed.
