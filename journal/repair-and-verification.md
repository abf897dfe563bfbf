# Repair and verification of a year

At b6e99315, on 260 machines, the seven-stage year lost one of four sites. Copying 46,377 of 88,283 blocks to a second site took about 310 s, and `release verify` took 384 s. The target is 120 s for each.
All figures below that are not from separate machines come from single runs on one shared machine.

## Verification

### Where the time went

The guess was that the stores' SHA-256 or disks were badly used: they read 537 GB at 8 MB/s each. But the release has only about 200 GB. Counting the tasks on the year's plan showed the rest:

| Per run | Before | After |
| --- | ---: | ---: |
| Digests of `calibrate` read to check `summarize`, for 416M images | 10.5B (335 GB) | 1.6B (51 GB) |
| Partial reads of its manifests | 614,645 | 103,472 |
| CPU time to locate the exposures' images, from samples of 20 and 8 tasks | 5,300 s | 760 s |

An exposure is 3.5 degrees wide and a shard 1.8, so each shard's exposure block read the digests of 85 image blocks, and projected all of their images to number the jobs.
A task did that three manifests at a time, in two or three round trips each, and then went through the stages one after another. With holders at other sites, that is about 10 s of waiting in a task of 13 s.
The one task that checks the survey stage read 7,187 manifests, three at a time.

The roofline is CPU time: about 0.45 s for each of 7,251 shards and the 760 s above, or 23 s on each of 174 remaining stores at this machine's speed, before TLS.

### Changes

Measured on a field of the year's depth (16 shards, 166 blocks, 350 MB), with one core, the files in memory, and 150 ms added to every read.

| Change | CPU | Elapsed |
| --- | ---: | ---: |
| None (0b208116) | 11.7 s | 67.0 s |
| Adjacent exposure blocks share a task and one projection; all stages read at once; a large manifest's first read is 32 KiB | 8.2 s | 12.4 s |
| Equal schemas are not normalized, and small leaves share one computation of their cells | 6.9 s | Not measured |

The CPU gain of the second row is the grouping's, and nearly all of the rest is the concurrency's. A group holds at most 6M digests, or 1.25 times what its first block needs alone.
No check was dropped. A failure now suppresses only the checks that depend on it, instead of all later stages of the shard.

I rejected tasks of several whole shards, which would have lengthened every task and the tail, and a cache of digests at each store, which needs a scheduler that keeps neighbours on one store.
Running the threads' work inline saved only 5%, so it stays off the event loop.

## Repair

I guessed at the ledger's commits and the leader's thread. Neither was the bound: a site declares its new blocks every 5 s in one entry. There were three causes.

- **32 transfers for each site**, whatever its size. A block takes at least two round trips, so three sites copy at most about 270 blocks a second, which is what the year reached. It is now 16 for each store, up to 512.
  In the simulation, with 12 stores at each site, this alone took the fetches of 395 small blocks from 1.06 to 0.46 virtual seconds, which is a single round of them.
- **Publication searched the whole site for each absent file.** It asks a second site to reread each block, and to fetch it if it lacks it. The failed read of an absent file asked every store about that one file: for the year, about 100,000 files times up to 87 stores.
  Such files now share batched searches. For 100 files and 12 stores, the checks' requests and replies fell from 2,208 to under 200. This probably explains the year's slow first minute, but that run has no profile to show it.
- **Publication and repair chose different sites.** Publication copied each block to its own site or the first other one, and repair to the site with the highest hash. So about half of the blocks were copied twice. Both now use `rank_repair_sites`.

The leader also computed its share of the blocks with 64 bitmap operations for each site at every receipt. It now takes two.

Four sites of 12 stores as real processes, with 3,074 small blocks, 150 ms links and a publication that starts at the fence. The four cores were saturated, so this shows the saved work, not the saved waiting:

| From the fence | Before | After |
| --- | ---: | ---: |
| Blocks at one site | 1,059 | 1,052 |
| Until every block has two sites | 32.6 s | 24.1 s |
| Until published | 38.1 s | 26.8 s |
| Stores' CPU time | 100 s | 66 s |
| Replicas at the end, for 3,074 blocks | 7,036 | 6,499 |

A copy still counts only after its check. `release publish --wait` now reports whether it waits for jobs, copies or the stores' rereads.

## The year on 260 machines, with these changes

One run at c70afcc3 missed both targets: repair of 47,686 blocks took about 280 s from the fence, and verification 238 s. Publication followed the last copy at once. The changes in this section came after that run.

**Repair hardly gained, so the limit of 32 was only the first bound.** Samples of every store showed the next ones.

- The stores wrote about 310 GB, for three copies. Lyra's 87 were done after 90 s. Northmoor's 50 and Eastfield's 37 each wrote 10 to 17 MB/s for 220 s.
  A site's share now follows the square of its store count, since a large site cannot take the many blocks that it holds. By arithmetic, that takes about a sixth from the busiest site.
- At those two sites, two or three stores were saturated while the mean store was 40 to 55% idle. The saturated ones wrote no more than the others: they were slower machines with an equal share, and one also ran a profiler. That one was the only saturated store in the last 50 s.
  A repair's copy now skips one store to which an earlier copy is overdue (`BulkCopier`). Only a simulated test shows this; its gain is not measured.
- Before the loss, two stopped stores made a busy site check 36,000 blocks, 32 at a time, and the backlog fell by 30 a second. The limit now grows with the stores, to 256.

What stands in the way is the cost of a byte. A store that copies 13 MB/s uses about 40% of its machine beyond idle, much of it outside its process. At that cost, perfectly even work on the two smaller sites would take about 75 s, and an equal share on the slowest machine about 150 s.
That machine still fetches and distributes every file for which it ranks first.

**Verification** spent 16 s on loading, about 40 s on the exposure groups, 105 s on the other shards, and 75 s on one task.

- That task was my own mistake. The deepest group has 9.5M images, and I had passed their locations through the expander's cache of 8M. So each of its 55 blocks was projected again, at about 4 s each. The task now holds them itself.
- Stores were 30 to 39% idle with one task each. They now take two, under one lock for the computing threads. On the local field, that took the elapsed time from 11.4 to 8.2 s at equal CPU time.

## Publication's row accounting

It needed no change. On the year's plan, with 1.8M patches and synthetic replies, the store that builds the release spends 0.5 s on 242 tasks of at most 56 kB, and 1.0 s on the verdict.
If every patch drops rows, a reply has 1.4 MB, the verdict takes 3.4 s, and that process peaks at 1.6 GB. The leader only forwards the ledger's records, about 31 MB against a message limit of 64 MiB.
