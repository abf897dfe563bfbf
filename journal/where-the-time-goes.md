# Where the time goes at full size

## Question

One machine with 32 cores runs a fortieth of the year, and there the processes compete for cores. It cannot show whether the year on
separate machines is limited by the workers' cores, a leader's thread, the disks or coordination. 260 machines are the fewest with a target (T2a).

## The two-stage year at 63c20898

One run of `year-narrow`: 417.6M jobs, nine 8-core registry machines, and 251 one-core machines with a store and a worker each. Round trips were 150 ms.
Northmoor was cut off from 33 to 73 s, Lyra's leader was killed at 150 s, and two of Westhaven's machines were destroyed at 170 s. The machines are virtual, their
traffic passes through tunnels on their own cores, and their processors differ by up to a factor of 2. `benchmarks/deployment` recorded everything.

**Published after 545 s, against a limit of about 96 s.** It verified in 54 s. The limit is the largest of these:

| Resource | Count | Least time |
| --- | --- | ---: |
| Registry disks | Two copies of a 205-byte row for each job, on nine disks of 200 MB/s | 96 s |
| Workers' cores | 2.9 µs for an image job's function and 4.8 µs to hash its outputs (measured on one core of another machine): 13 s. Sending 2.2 kB for each job (copies of outputs, rows and manifests, and inputs) at the 63 MB/s that one core moves: 58 s | 71 s |
| Stores' disks | The 1,054 GB that were written, on 249 disks of 200 MB/s | 21 s |

| Phase | Start | Half of the machines | 90% | Last | Long tail |
| --- | ---: | ---: | ---: | ---: | ---: |
| `submit` (one machine) | 0 | | | 19 s | |
| Image jobs | 19 s | 255 s | 257 s | 260 s | 3 s |
| Patch jobs | 23 s | 259 s | 262 s | 264 s | 2 s |
| Last checkpoints | 264 s | | | Under 270 s | |
| Publication (one coordinator) | 270 s | | | 545 s | |

The workers' machines up to the 90%, from the kernel's counters, with idle time divided by what the worker waited for:

| Use | Share |
| --- | ---: |
| Sending and receiving in the kernel and the tunnel, and the jobs' short-lived forks. The counters do not separate these | 36% |
| Store process | 20% |
| Worker's processes | 17% |
| Stolen by the host | 8% |
| Waiting for the disk | Under 1% |
| Waiting for a lease | 9% |
| Waiting for the leader to commit a report | 4% |
| Waiting for a lease's inputs, or its expansion | 4% |
| Waiting for uploads | 1% |

| Request, under full load (about 30 each) | Median | Slowest 1% |
| --- | ---: | ---: |
| `status` | 0.39 s | 0.49 s |
| `jobs why` (the worse of its two forms) | 0.70 s | 1.00 s |
| `trace` (likewise) | 0.65 s | 2.41 s |

**The last machines** were at Northmoor, and were 93% busy while the others idled: its share of the last blocks was slightly too large. The tail is 2% of the run, so it is not the problem.

### What stands in the way, largest first

1. **Publication, 275 s.** I expected 15 s, as before rows were accounted for. The stores' logs show ten attempts of about 24 s. A profile of one coordinator had it in `np.unique`
   on the year's 1.8M patches, four seconds after the next attempt had begun on another store. So its event loop probably starved, and the leader gave it up.
   Sorting instead takes 1.8 s against 9.2 s on one core, and holds the GIL for at most 0.04 s against 1.5 s. Each attempt also made its passes over the manifests one after another, and each pass
   chose the dead stores again, at 2 s for each connection. A store that has failed is now chosen last.
2. **Busy machines.** They were 81% busy under load, and sent 22 MB/s each: 3.2 kB for each job. Hashing was 46% of a worker's samples, and a store's time was mostly TLS and system calls.
   The registry followers wrote 130 to 167 MB/s, near their disks' limit. So the steady 2.25M jobs/s can grow by about a fifth before rows must shrink.
3. **The outage.** Northmoor's 38M results were refused, which is 17 s of the whole cluster.
4. **`submit`, 19 s,** while every worker idles.
5. **`max_unaccepted_jobs`.** Lyra stopped twice, for about 33 s in all, with 21 to 24M unaccepted jobs. Acceptance lags by 10 s normally, and by more after a fence. This is the 9% that waited for a lease.
6. **Rebalancing** moved 68M jobs besides the 130M at Northmoor's return, mostly because Lyra's stops looked like a lower rate.

The killed leader was replaced in 2.0 s. No election happened without a fault.

## The seven-stage year

### Question

A thirtieth of it (`scenarios/year-release-strip.toml`; a tenth does not fit the disk) published in 203 s on 32 cores at 725d2c0d, and verified. Its slots waited for inputs for 37% of the time, mostly in the exposure stage.
One machine cannot show what grows with 80,000 blocks and 250 stores: the leaders' work at a barrier, a survey job with 2.2M inputs, and the fit's 17.6 MB reaching every worker (T21).

### The run at c818b31a

One run of `year-release`: 848.2M jobs at four sites. Each had three 8-core registry machines, and 87, 74, 50 or 37 one-core machines with a store and a worker each.
A site was cut off from 42 to 82 s, Lyra's leader was killed at 533 s, and two stores were destroyed at about 588 s.

**T21 (480 s) was missed. All jobs were accepted after about 860 s, and publication needed a fix and a restart.** It then took 41 s, and the release verified in 331 s.
The limit is about 165 s, counted as above: two copies of a 205-byte row for each job on twelve disks of 200 MB/s (145 s), and the fit's 20 s, which nothing can overlap.
The row size is the two-stage year's, and was not measured again.

| Phase | First lease | Half of the machines | 90% | Last |
| --- | ---: | ---: | ---: | ---: |
| `submit` (one machine) | 0 | | | 28 s |
| `calibrate` | 28 s | 364 s | 370 s | 380 s |
| `summarize` | 66 s | 388 s | 393 s | 397 s |
| `fit` (one job) | 398 s | | | 445 s |
| `reprocess` | 446 s | 834 s | See below | See below |
| `coadd` | 452 s | 842 s | See below | See below |
| `measure` | 457 s | 844 s | 847 s | See below |
| `force` | 458 s | 849 s | See below | See below |

**The last machines** of the third phase were Eastfield's 37, which are 15% of all. That site stalled at about 710 s without an injected fault, and was fenced. The others had finished its blocks by 860 s, while its workers reported until as late as 1,493 s.
In the first phase the tail is 10 s, or 3%. The barriers cost 1 s on each side of the fit, but the fit spent 27 s on its 2.2M inputs besides its own 20 s.

| Use of the workers' machines | First phase | Third phase |
| --- | ---: | ---: |
| Worker's processes | 29 to 33% | 16% |
| Kernel, tunnel and short-lived forks | 21% | 30% |
| Store process | 21% | 19% |
| Stolen by the host | 10% | 10% |
| Waiting for the leader to commit a report | 6 to 8% | 10% |
| Waiting for a lease | 5% | 9% |
| Waiting for inputs | 3% | 4% |

| Request, under full load | Median | Slowest 1% |
| --- | ---: | ---: |
| `status` | 0.47 s | 1.33 s |
| `jobs why` | 3.1 s | 7.4 s |
| `trace` | 1.5 s | 11.5 s |

### What stands in the way, largest first

1. **The rate, 1.1 to 1.4M jobs/s,** against 2.25M with two stages. The workers' machines were about 80% busy, and the leaders' threads were saturated.
   A leader's profile is flat and grows with blocks, not jobs: checks of barriers were 6%, and the scan for blocks to fetch 5%. I had expected the barriers themselves to be the cost.
2. **Rebalancing** moved 731M jobs, 86% of the campaign, and the sites exchanged 232 GB of manifests. The faults explain only the 44M refused results. The plan of remaining work that would replace these reactions was not built.
3. **A term that could not end (fixed).** `asyncio.wait_for` can lose a cancellation in Python 3.11, so Eastfield's deposed leader kept a task of its term, and never stepped down fully.
4. **Publication's livelock (fixed).** The start of each attempt caused an election, and the deposed leader kept the call. Both fixes are in aeabe47f, with `tests/simulation/test_term_end.py`.
   I attached a debugger to the live registries and repeated `release publish` before I restarted them, so the run has no makespan.

### Question: does the rate follow the blocks?

In that run Eastfield's 37 machines did 620,000 `calibrate` jobs a second, while Lyra's 87 did 440,000 and Westhaven's 74 did 300,000, with their leaders' interpreters saturated.
Under a tenth of a leader's samples were in code whose cost grows with jobs. A quarter of the blocks should therefore let every site reach Eastfield's 60 µs for each job, but
each worker would expand larger shards, and each block would wait longer for its last job. One machine saturates its cores long before a leader, so it cannot show which effect is larger.

**Answer: `calibrate` follows the blocks, but the makespan does not.** One run at 14d20809 with 2,139 shards instead of 7,251, through the same three faults, **published after 864 s without intervention, and verified in 134 s.**

| | 7,251 shards (c818b31a) | 2,139 shards |
| --- | ---: | ---: |
| `submit` | 28 s | 19 s |
| Lyra's best rate | 0.9M jobs/s | 1.4M |
| `calibrate` done on half of the machines | 364 s | 256 s |
| `summarize` done | 397 s | 445 s |
| The fit, with its inputs | 47 s | 38 s |
| Third phase | 414 s, with a stalled site | 356 s |
| Publication | 41 s | About 20 s |
| Most unaccepted jobs at a site | 18M | 36M |

Blocks of 45 MB made single stores the limit. A few were saturated at 50 MB/s while the median machine was 60% idle, they grew to 2.2 GB, and Eastfield's last 19M jobs took 120 s to be accepted.
During `summarize` the median machine sent 16 MB/s and wrote 1: a store read a whole manifest from itself, through TLS, for each request for locations, and its cache held four of them. It now reads its own disk.
Reading only the needed columns, a fifth of the bytes, was built and dropped: it cannot check the manifest's SHA-256, which a test of corrupt inputs requires.
The default shard size stays, and `sky.shard_jobs` chooses another.

### Question: do the last changes hold at full size?

Rebalancing by slots, merged packs, the stores' overload control and the new lookup of locations all change costs that grow with machines, and none has run on more than one.
The two-stage year has not run since its publication was fixed. Both years therefore run once more, with default shards.

**Answer: both publish and verify without intervention, and neither is near its target.** One run each at a69c4d65, on the same 260 machines, through the same three faults.

| Seven stages | c818b31a | a69c4d65 |
| --- | ---: | ---: |
| `submit` | 28 s | 28 s |
| `calibrate` done on half of the machines | 364 s | 285 s |
| `summarize` done | 397 s | 412 s |
| The fit, with its inputs | 47 s | 39 s |
| Last job of the third phase | About 860 s | 867 s |
| Published (T21: 480 s) | Only after a restart | **910 s** |
| Verification | 331 s | 347 s |
| Jobs rebalanced | 731M | 235M |
| Manifests between sites | 232 GB | 170 GB |

I expected the cheaper exposure stage to end the first phase a minute earlier. Workers' CPU in that stage fell from 33% to 12% of the machines, but they then waited for leases (13%) and inputs (13%):
`summarize` ran for 112 s after the last `calibrate` job, while Northmoor's last 1.4M jobs took about 90 s to be accepted. The third phase still runs at 1.0 to 1.3M jobs/s, with no single cause above 19%.
The changes were not timed apart on these machines, whose speed differs from run to run.

Seven elections had no fault. Four came within 3 s, just after `submit`. I did not find their cause.

The two-stage year **published after 356 s** (T2a: 210 s; 673fd7c took 259 s without a killed leader), and verified in 58 s. Publication took 16 to 26 s instead of 275.
But its jobs ended at about 335 s instead of 264: the steady rate was about 1.5M jobs/s instead of 2.25M. Westhaven ran at half of the others' rate, and 97M jobs were rebalanced besides Northmoor's 64M.
Two elections followed no fault of their site. One run cannot tell slower machines from slower code, so that fall is unexplained.

## `release.toml` on 32 idle cores

Three runs at 5eb7b18c took 643.7, 643.2 and 644.2 s, and verified. The bound is 537.8 s, and T20 is 615 s. The policy model had predicted 610 to 617 s.
`calibrate` was accepted at 325 to 327 s, the fit started at 335 to 338 s and its readers at 380 to 386 s, and all was accepted at 630 to 632 s. Publication took 12 to 13 s.
The first run logged six error lines, which were not kept.

## Unseen campaigns

`python -m benchmarks.unseen` at 725d2c0d, on eight cores each. These eight seeds are a third of T18's, and none was compared with 8131c54.

| Seed | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Lower bound / makespan | 0.912 | 0.925 | 0.949 | 0.830 | 0.943 | 0.945 | 0.848 | 0.921 |

These were drawn after the last change to the source, and ran at d9d013b1 on idle cores. All verified. The worst has the release's graph, a polar sky, outages and uneven workers.

| Seed | 100 | 101 | 102 | 103 | 104 | 105 | 106 | 107 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Lower bound / makespan | 0.842 | 0.934 | 0.917 | 0.925 | 0.936 | 0.942 | 0.900 | 0.930 |

## The year after the bug fixes

### Question

The leaders' cost for each block, the keepalives, repair, verification and the workers' cost for each job have each been changed and measured on one machine, which holds a thirtieth of the year.
It cannot show whether 88,000 blocks and 248 stores still saturate a leader or cause elections (T21, L1), how fast a destroyed site's blocks regain a second site (T26), or whether the new checks of rows and copies hold at that size.
260 machines are the size of those targets. The first run also destroys a site before publication; the second follows the last large change.

**Answer: the year published after 626 s and verified in 87 s, with no election without a fault. T21 (480 s) is missed, at 3.8 times the limit of 165 s.**
One run at each commit, on the machines described above. Northmoor was cut off from 42 to 82 s, Lyra's leader was killed at 60% and two stores at 70%.
My script injected more than the scenario: in the first run the killed node stayed down, and in the second it also killed the successor, so Lyra had no leader for about 16 s. b6e99315's run had a power loss instead of these faults.

| Seconds | b6e99315 | c70afcc3 | f7f77118 |
| --- | ---: | ---: | ---: |
| `submit` ends | 27 | 23 | 30 |
| `calibrate`: half of the machines, 90%, last | 283, 293, 295 | 215, 219, 225 | 217, 222, 227 |
| `summarize` | 306, 311, 313 | 230, 237, 244 | 228, 232, 234 |
| `fit` | 313 to 353 | 244 to 311 | 234 to 282 |
| `reprocess` to `force` | 658, 686, 688 | 595, 596, 597 | 578, 580, 582 |
| All accepted | About 695 | About 608 | 582 |
| Published | After a repair | After a repair | **626** |
| Elections without a fault | 9 | 0 | 0 |
| From a destroyed site's fence until every block has two sites (T26: 120) | About 310 | About 280 | **131**; 99% after 106 |
| `release verify` (T26: 120) | 384 | 238, on 174 stores | **87**, on 246 stores |

The last repair followed publication, the others preceded it. During it, the tunnels of one Northmoor machine were unresponsive.

| Workers' machines at f7f77118, up to the 90% | First phase | Third phase |
| --- | ---: | ---: |
| Store process | 29% | 21% |
| Worker's processes | 19% | 28% |
| Kernel, tunnel and forks | 21% | 20% |
| Stolen by the host | 10% | 10% |
| Waiting for a report's commit | 12% | 8% |
| Waiting for a lease | 6% | 9% |
| Waiting for inputs, uploads and the plan | 5% | 4% |

| Request under full load, about 49 each | Median | Slowest 1% |
| --- | ---: | ---: |
| `status`; one failed | 0.52 s | 6.0 s |
| `jobs why` | 1.8 to 2.8 s | 9.5 s |
| `trace` | 1.6 s | 3.4 s |

The tails are 5 s and 2 s, so no machine was late for a reason of its own.

### What stands in the way

1. **The workers' machines are 79% busy in both large phases,** which take 503 s. Each sends 21 MB/s and writes 17, and the stores' profile is flat: sockets and TLS are about a quarter, and disk calls a seventh ([store-cost.md](store-cost.md)).
   Removing all waiting would give about 520 s. The target needs fewer copies of each byte, or fewer bytes for each job: manifests alone sent 231 GB between sites.
2. **122 s pass with nearly every machine idle:** `submit` (30 s), the fit (48 s, of which 20 are its work) and publication (44 s, in which the stores reread every file and account for the rows).
3. **Leaders.** `status` still called one overloaded in 311 of 479 samples. In the third phase, Lyra's 87 machines did 0.3 to 0.5M jobs/s and Eastfield's 37 did 0.26M. Followers' main threads were 34 to 52% busy on average with rows.

I expected the second run to be clearly faster than the first, since it had compressed rows, batched locations and a slower pace of polls. Its large phases took 503 s against 505 s.
Only the fit clearly gained, by 19 s. It rebalanced 229M jobs and refused 45M results, against 216M and 31M. One run each cannot separate these changes from the machines' speed.

**A killed leader's successor led after 2.6 s in both runs,** against the promised 2 s, and 2.0 s in the two-stage year at 63c20898. The followers' main threads were 70 to 95% busy then. I did not find how much of it was the election, and how much their backlog.

Each change's own gain is in [detector-tables.md](detector-tables.md), [leader-pace.md](leader-pace.md), [worker-bytes.md](worker-bytes.md), [store-cost.md](store-cost.md), [repair-and-verification.md](repair-and-verification.md), [full-links.md](full-links.md) and [split-blocks.md](split-blocks.md).

## Against b6e99315 on one machine

Alternating runs on 32 cores that ran nothing else of ours. Every release verified.

| Seed of T18, at beedda61 | 200 | 201 | 202 | 203 | 204 | 205 | 206 | 207 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Lower bound, s | 211 | 286 | 202 | 272 | 191 | 228 | 257 | 278 |
| b6e99315 | 234 | 301 | 371 | 302 | 202 | 241 | 372 | 302 |
| Now | 230 | 299 | 223 | 295 | 200 | 238 | 278 | 300 |

Each seed ran once, on eight cores. Seeds 202 and 206 have a detector stage's table, and 200 and 207 a large catalog; none has a single pointing. The host was more contended during b6e99315's first four.

