# A leader's cost at the year's 88,000 blocks

## Problem

In the [seven-stage year](where-the-time-goes.md) the registry leaders were saturated, and a site with 87 machines did no more than one with 37. The profile was flat and grew with blocks.

`python -m benchmarks.leader_services --scenario FILE` now runs four leaders' real services on that year's graph, with 248 real front ends and pollers, in virtual time. Raft, TLS and the stores are stubs.
Jobs take 60 µs for a detector and 1 to 4 ms otherwise, which is about twice the rate of real workers. `--leader-slowdown` makes each leader's callbacks take a multiple of their CPU time.
Every figure below is from one run, on a machine whose other cores were busy. Repeated intervals differ by about 15%.

## Roofline

A block needs about two leases, two reports, a seal, an offer each way and a receipt: about 8 calls and 4 log entries. At about 100 µs each that is 1.2 ms.
The largest site has 90 blocks a second in the model, so 0.1 cores. It used 0.8 to 1.4, before any cost of Raft or TLS.

## Where the time went

I expected periodic scans of all blocks to dominate. They did not:

| Share of the largest site's leader, third phase | |
| --- | ---: |
| Polls: 11 a second from each worker, of which most changed nothing | 47% |
| Applying entries | 9% |
| Site reports, status and ownership reviews | 9% |
| Handoffs and checkpoints | 6% |
| Reviews of every worker at each tick | 4% |
| The scan for blocks to fetch | 3% |

One cost did grow. Each arriving input of a barrier checked all earlier ones again, so the leader that owns the fit (7,187 inputs) went from 0.77 to 1.36 cores during the first phase.

## Changes

1. **The pace** (`scheduling/pacing.py`). A site with many workers and a long queue of short jobs asks for progress every 0.5 s, leases 1 s ahead instead of 0.5, and reviews each worker once a second.
   Reports, seals and receipts wait for a multiple of 25 ms, so that about 400 entries a second share 40 commits. The model has no Raft, and cannot show that gain.
2. **One watched input for each barrier.** A waiting block remembers its first missing input, and the check resumes there.
3. **The scan for blocks to fetch** visits a changed block's inputs only if this site owns it, or they are queued.
4. **`BitMap[:n]`** took 65 µs for each lease and returned a bitset. Removing a range takes 2 µs and keeps the runs.
5. **Status and ownership reviews** run every 1.3 and 1.05 s at the slowest pace.
6. **Edges** are derived stage by stage: 0.58 s became 0.28, and the longest single step 0.17 s. The edges are equal.
7. **A move between two other sites** no longer rebuilds the queue, which leases nothing for 0.3 CPU-seconds.

| Largest site's leader, never overloaded | Before | 1 to 4 | 1 to 6 |
| --- | ---: | ---: | ---: |
| Cores, first phase, 20 to 60 s | 0.80 | 0.42 | |
| Cores, its last 20 s | 1.36 | 0.55 | |
| Cores, third phase | 0.89 | 0.44 | 0.35 |
| Poll calls a second, all sites | 2,750 | 940 | |

Changes 1 to 4 were measured only together. By the profiles, the pace gave about 0.33 cores, the barrier up to 0.55, and 3 and 4 about 0.02 each.

**The gain in capacity is smaller than these 2.5 times.** A front end has one batch of polls in flight, so an overloaded leader already got fewer polls.

| Overloaded leaders | Before | After |
| --- | ---: | ---: |
| Slowdown 3: end of the first phase | About 175 s | About 137 s (never overloaded: 120) |
| Slowdown 3: jobs rebalanced in it | 48M | 15M (never overloaded: 4M) |
| Slowdown 8: blocks accepted a second, third phase | 53 | 85 |

On real processes with five cores, 82 one-slot workers and jobs of 0.08 s, the pace alone gave makespans of 41.9 and 41.7 s against 48.3 and 47.4 s, in alternating runs.
The registry nodes used 52 CPU-seconds instead of 69. All four releases verified.

## On 260 machines

One run with changes 1 to 7 had all jobs accepted at 608 s, and no election without a fault. It had other changes too, and other faults than the run of 695 s.

- In the third phase three sites did 7,200 to 7,800 jobs a second for each machine, at 37, 50 and 74 machines. The site with 87 did 4,100. It had lost a registry node by mistake, so its leader also took half of all spooled rows.
- The leaders' main threads still used 0.55 to 0.87 cores. Polls and leases were only 6% of their samples. TLS, sockets and Raft's wake-ups of other threads were about a third, and reports and status a tenth. The model has none of the first.
- In the first phase the workers of three sites waited for reports in 36 to 53% of their samples. The followers then wrote up to 160 MB/s of spooled rows, and two of them lost over two cores to their hosts.
- The fit and the last `summarize` leases ran on the slowest machines, because work goes to the youngest idle worker, and a slow machine starts last.

So two more changes followed:

8. **Polls every 0.7 s, and commits every 60 ms** at the slowest pace, since messages cost more than decisions. A site's report is reused for 0.35 s. The model has 25% fewer polls, and the same CPU time within its noise.
   On four cores with 82 workers the makespans were 46.3 and 43.8 s against 43.8 and 45.7, and the registry nodes used 50 and 46 CPU-seconds against 50 and 54. So no gain is shown there.
9. **Among workers that joined within 30 s, the one with the most finished short jobs gets an offer first.** Only a unit test covers this; one machine has no slow workers to measure it with.

## Why so much was rebalanced, and why `summarize` was late

Without overload the model moves 4M of the first phase's 418M jobs, and with it 48M. A saturated leader makes the largest site slower for each slot, so its work really has to move. The rebalancer was not changed.
The run above moved 216M: 66M when a fenced site returned, 89M in the third phase, most of it away from the site that lacked a registry node, and 33M at that phase's start.
With overload, `summarize` also outlasted `calibrate` by about 15 s, while only the leader that owns the fit was busy. That is the quadratic barrier check. Whether it explains all of the 112 s on real machines is not known.

## What stands in the way

- The profile is flat again. No function has more than 4%. Polls and leases are a third, and an overloaded leader spends about 40% on costs that do not shrink with the rate: site reports, stores' heartbeats, status and the choice of checkpoints.
- Each block is still its own seal, offer, fetch and receipt. Batching them needs a new protocol between sites, and was not tried.
- With stores that take about a second for each call, the largest site reaches `max_unaccepted_jobs` (20M) for about 40 s early in the third phase, and half of its slots idle.
- Slower heartbeats and longer held polls were not tried: a connection with an open call sends a ping after 0.5 s of silence, which would replace many of the saved messages.
