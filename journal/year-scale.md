# Climbing to 1,000 machines

[Scale](measurements.md#scale) has the results. Each step below ran once, so its figures are observations, not comparisons.

## Changed before the first cluster

These came from multiplying the code's behaviour by 400 stores and workers. None was timed by itself.

| Predicted problem | Estimate | Change |
| --- | --- | --- |
| All workers read the plan from its first store | 10.8 GB at 60 MB/s: 180 s | A tree of stores. On 1,000 machines, jobs were done 4 s after `submit` returned |
| Every patch lease reads its input manifests whole | 15 MB for each of 30,000 or more leases | Stores extract the rows |
| Hashed placement makes every worker write to every store | 160,000 pairs at one site | Packs have a home on a ring, beside their worker. Groups of stores with scheduling affinity would also localise reads, but were not built |
| A missing file, or a silent site, makes each store ask all others | 740 connections per store | Searches go in waves of 12 and stop early |
| The leader builds each store's retention update separately | 300 s of its CPU | One cached update for each range of the ledger |
| Workers outrun the leader, which refuses 3 MB reports that are then sent again | Congestion collapse | At most 2M leased jobs beyond the slots; large reports wait before Raft |

## One machine

The full plan and ledger ran for 90 s on eight workers: a fence moved 102M jobs in one entry, and rebalancing returned
96M within 1 s of the rejoin. Registry processes used 250 MB. 1,000 worker processes with the full plan would not fit in
memory, so they ran 127,120 sleeping jobs instead, through a leader's failover, to a verified release. They used 58 GB.

## 60 machines

A twentieth of the sky took 267 s. Each machine received about 20 MB/s and was saturated: 30% worker, 20% store, 11%
tunnel, 16% steal, and the rest in the kernel. I predicted 200 s for the year's workers, and 350 s or more for its leaders.

**The frontier window did not grow with the site.** With 38 of the workers at Lyra and the full plan, 1.8M of its 22.8M
done jobs were accepted after 92 s. The window's minimum of 4 MB is less than one interior block's inputs, and busy stores
answer too slowly for it to grow. The minimum and the offer limit now scale with the receiver's stores.

## 260 machines

First came the full job count with 100 rows per patch, to saturate the leaders: 433 s, verified in 63 s, with no election.
A leader committed 300,000 jobs/s on a slow processor and 520,000 on a fast one. Rebalancing moved work to the fast ones.

**The log was not compacted.** It reached 11 GB while about 1.5 GB of rows were unaccepted. Thinning the pending snapshots
discarded the oldest, which is the only one that can be used while unaccepted rows span more than about 12 snapshots.
The oldest now stays. The year's log peaked at 6.6 GB with about 4.4 GB unaccepted.

**Published outputs starved the frontier.** On a quarter of the sky with full catalogs, a 0.5 MB frontier transfer waited
110 s behind a steady flow of catalog packs, which had priority. Lyra had 21M unaccepted jobs. With the frontier before
large published outputs, and workers at niceness 5 beside their stores, it had about 3M. The two changes were not separated.

**Faults at peak load** were in the run before that fix: two destroyed stores that were neighbours on the ring, five killed
workers and Lyra's killed leader. The release verified. The election took 3.6 s, and the new leader stepped down after 2.1 s;
the next one stayed. So failover took 6 s, against 1 s on one machine. One follower of a saturated leader usually lags, and
must catch up before the remaining two can commit. [Failover](failover.md) has the later profile.

For the year I predicted 4.2 GB per store, 200 MB/s from a leader, 0.9 TB over the links, and 400 to 600 s.

## 1,000 machines

The disk and link predictions held. The time was 822 s: 42 s to submit, 753 s to accept everything, and 27 s to publish. The leaders'
disks and networks would allow about 300 s. No election happened. Three limits remain:

1. **A checkpoint waits for its slowest transfer.** One missing receipt leaves a whole connected target unaccepted, and
   some 105 MB patch blocks took 60 to 80 s. Lyra and Westhaven accepted in steps about 130 s apart, and stood at
   `max_unaccepted_jobs` before each. Offering an overdue block to the third site, or freezing a smaller target around
   it, should remove this. The first was [built later](hedged-offers.md), and has not run at this scale.
2. **The leader's event loop.** Between those waits a leader used 1.1 to 1.25 cores for 250,000 to 320,000 jobs/s.
3. **Leases shrink too early.** Their size assumes that slots are the limit, so from 600 s they became small while the
   leaders were saturated. The rate halved, and a store's mean number of descriptors rose from 200 to 490.
   I later bounded the remaining time from below by the unleased jobs over 500,000 jobs/s. One site of 60 workers then
   published 20.8M jobs in 41.0, 43.6 and 38.5 s, against 37.9, 39.4 and 42.7 s without, alternately under one leader.
   That shows no gain, so it was dropped. It was not tried on 1,000 machines.

Noisy duration estimates also made rebalancing move 162M jobs beyond the 93M that returned to Northmoor. It moves only
untouched blocks, but each move adds borders.

## Answers under load

A command's floor is about 0.4 s of start-up on these machines, plus three round trips of 150 ms for a new connection to another
site. That leaves little of the second. Under load, `jobs why` also waits in a saturated leader's event loop, which added
0.3 s to its median, and `trace` waits for one-core stores. A real campaign runs 2,000 times fewer jobs per second.
[Command latency](command-latency.md) has the designs tried. Answering from followers was not tried.

## Towards 240 s on 260 machines

Each cluster figure is one run of the year with 100 rows per patch, recorded by `benchmarks/deployment`.

### One site with 60 workers

At 8d9315b Lyra did about 500,000 jobs/s, with its leader's main thread 66% busy and its workers' machines 53%. I expected small
leases to load the leader. They did not: a lease was a whole block of about 13,000 jobs. The leader handled 65 completions, 130 polls
and 45 seals a second, and dispatch took 9% of its samples, against 24% for receiving and 10% for planning handoffs. So lease sizes stayed.

Acceptance came in steps of 20M jobs, at `max_unaccepted_jobs`. The other two sites had one machine each, which probably slowed it.
The fixed limit of 2M leased jobs is under three blocks for each of 60 workers, and 0.4 for each of 400. It is now 8 s of the measured rate.
That change was not timed by itself.

### 260 machines

[Scale](measurements.md#the-years-jobs-on-260-machines) has both runs. I predicted 225 to 245 s for the second, which took 324 s.

- **Lyra livelocked in the first run.** Each registry node got 200 spool writes a second, and wrote under 1 MB/s. A worker that two nodes
  refused cancelled its third call, whose unused credit refused later callers. The second run, after cb63676, did not repeat it. `status` named no cause.
- **Sites fell from 800,000 to 550,000 jobs/s between the runs, and the cause is unknown.** Lyra was slow before any fault. `submit` also
  slowed from 22 to 29 s, and some registry machines showed 25% steal in the first run, so the hosts may explain it. The second run had no profiler.
- **No thread was saturated on average.** Main threads were 44 to 79% busy, and workers' machines 59%. Followers now cost as much as the leader:
  each receives every row and sends as many bytes again, 100 to 150 MB/s.
- A killed leader was replaced after 2.2 s, and Lyra's rate was back after about 4 s. Its next 10 s still averaged half of the rate.
- Lyra elected another leader as publication began, with no fault. The verification that followed reported no shard in about a minute,
  against 4 s in the first run. Four stores were dead. Neither is explained.
- `status` said four times that a site had "lost files and cannot fetch them", each time for one block, and each cleared. Lyra had lost no store.

### Rebalancing

Slots divided by job durations overestimate a site whose registry is the limit, so 234543c scales that by the measured share of busy slot time. It replaced
the rule that speeds within a factor of 1.5 count as equal. In the first run it moved about 60M jobs away from the stalled Lyra, and all sites finished within 10 s.
In `benchmarks.policies`, with four seeds, the mean efficiency of each of seven scenarios changed by at most 0.002.

Dividing the work early by those rates was the wrong guess. A site's rate drifted between 280,000 and 800,000 jobs/s, so Northmoor gave up 17M jobs,
took 16M, and gave up 36M. `flood.toml` on a contended host rebalanced 0.8 to 1.9M jobs, against 0.3M at 1ef9322. A replay of the second run's
rates through the threshold, without geometry or latency, gives:

| The recipient's remaining time must be under | 0.85 | 0.7 | 0.6 | 0.5 | 0.4 |
| --- | ---: | ---: | ---: | ---: | ---: |
| Jobs rebalanced (96M in the real run) | 93M | 72M | 84M | 69M | 82M |
| Last job done | 301 s | 301 s | 301 s | 301 s | 301 s |

82a1fab uses 0.5 while any site's rate is not limited by its slots. That is weak evidence, has not run on a cluster, and is far from the target of 20M.
Each move still equalizes the predicted finish times, and so commits to the current rates. Moving only a part of the difference was not tried.

## Reverting the balancer did not help

`flood-tenth.toml` on six busy cores rebalanced 56 to 83% of its jobs, 57 to 78% without balancing by the measured rate
(7b382fe), and 0 to 45% at 1ef9322. So that change is not the cause, which is unknown. The revert is undone.
