# Dashboard

The registry leader's core limits a year's run, so a dashboard must cost it almost nothing. The dashboard keeps a copy
of the ledger with the same deltas that a site uses for its own copy, and derives everything else itself. CPU time of
one call each, on the year's plan with generated records:

| Step | Where | Time | Bytes |
| --- | --- | --- | --- |
| Build and encode all 36,922 records, once | Leader | 13 ms | 5.3 MB |
| A delta of 122 records | Leader | 0.05 ms | 16 kB |
| Encode three reports of 1,000 blocks | Leader | 0.1 ms | 17 kB |
| Classify 7,251 shards, each second | Dashboard | 12 ms | 29 kB |
| Project the map, once | Dashboard | 349 ms | 680 kB |

The first map drew each shard's whole cell, which needs no plan. The screenshot showed the mistake: a sparse shard at the
edge of a survey is a very large cell, so the demo's field of about 11 degrees looked 40 degrees wide. The map now reads
the plan and draws the observed patches, merged into the largest cells that stay inside one shard.

Done counts are not monotonic: they fall at a fence, and jump when a stale site returns. The throughput therefore sums
only increases between consecutive polls in which a site was current, and every metric is a gauge.

## One list of problems

A halted campaign looked healthy, because the page, `status` and the suggested alerts each had their own conditions. Now the leader
derives one list, and the others only render it. Two alert rules match on its severity, so a new kind of problem needs no new rule.
The severity follows from the kind in one table: a severity at each of some 35 call sites would drift. The kind also lets the
simulation demand the right problem for a cause that it planted, where any problem used to excuse a stall.

## The finish estimate

Remaining jobs over the recent job rate moved from 9 to 52 minutes within 24 s, with 60 s image jobs and 300 s patch jobs. The mix of
stages changes, and jobs that start together end together. Two alternatives were rejected without being built. A rate of weighted work
still needs a window of many patch jobs before its first value. Remaining slot-seconds over slots needs no history, but is wrong by
the share of time that slots wait for inputs or for the leader.

The estimate is the second one, divided by a utilization that starts at 1 and is averaged over ten of the longest jobs. It lives
in the leader, so that `status` has it too, and costs O(sites).

The first version was 20.7% short (908 s for 1,145 s) near the end of a queueing model with 100 shards and a utilization of 0.7. It had
assumed that running jobs being half done cancels the idle tail. That holds for one stage only: with a mix, the last patch job starts
when the queue is empty and then takes its whole duration. A tail term fixed it.

In the simulation (67 jobs, 6 slots, about 1,740 s), the first version's estimates of the total lay between 1,447 and 1,859 s. The
*remaining* time is not within 20% there: the whole campaign is six patch jobs long, and the estimate stands still between completions,
because it does not know the ages of running jobs. Those would cost O(leases) per report. That run takes 100 s, so the suite runs it
with jobs of 3 and 15 s.

On real processes (29,280 jobs of 2 and 10 s, 600 slots), the estimated finish stayed between 120.7 and 123.1 s from 15% to 61% done,
through a cut link. A site was then isolated and fenced. After its return the estimate was 133 to 143 s, and the campaign took about 140 s.
