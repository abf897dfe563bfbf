# Phases in checkpoints and moves

## Problem

Checkpoints and the balancer assumed one patch block for each shard, one edge, and one pool of work. With seven stages a shard has a chain of blocks,
and every site waits at a barrier for the slowest.

## Checkpoints

A *group* is a shard's patch and patch-band blocks of one phase. These were compared on paper.

| Target | Verdict |
| --- | --- |
| Each block without a reader, once it is sealed | With two such blocks in a shard, the first one's checkpoint copies every image that the second has yet to read |
| Whole groups only | Deadlocks if a group is split: `force` waits for `measure` at another site, which waits for the acceptance of `coadd` here |
| Whole groups, and of an unfinished one what another site reads | Chosen |

A block without a local edge needs no target. It is offered first to a site that reads it across the barrier, so that one transfer is both its receipt and that input.

## Balancing

Work is compared within one phase. Totals would call a site with twice the work before the fit, and none after it, balanced.
A site balances the phases that it has started, and the next one that has more than exposure and survey jobs. Later ones would only cause moves on unknown durations.
At first it took just its next phase. The fit's site then kept 43% of the last phase with 35% of the slots, and the other sites gave a returned site too much.

A detector stage without local readers has no borders, so its blocks move singly, and small ones fill the quota. The sites then end it within 2 s of each other in the model below.

## Where the slots idle

`python -m benchmarks.policies SCENARIO --steps 2000 --seeds 3` runs the real decisions in virtual time. The scenario has 15M jobs in seven stages, four sites and 100,000 slots,
an outage of 46 s, and a power loss of 60 s at the fit's site. Its work is 486 s. Start-up and publication are not modelled.

| Idle slots wait for | Seconds of all slots, three seeds |
| --- | --- |
| A site that is down | 30.1, 30.2, 30.2 |
| The last `calibrate` jobs | 11.4, 13.4, 9.3 |
| The last `summarize` jobs | 7.1, 7.6, 8.6 |
| The fit, its fence and its second run | 30.8, 31.0, 30.8 |
| The last `coadd`, `measure` and `force` blocks | 39.5, 40.9, 38.4 |
| The fit's transfer, and the last checkpoint | 3.1, 3.1, 3.1 |
| **Makespan** | 610.5, 617.0, 610.4 |

| Change | Makespan |
| --- | --- |
| `coadd` stays in the sweep until 12 detector jobs for each slot remain, so that it is timed early | 609.7, 616.7, 615.3 |
| That, and moves from an imbalance of 5% instead of 15% | 610.5, 622.6, 612.9 |
| With 40 jobs and 3% | 610.2, 616.2, 613.1 |

The guess that imbalance causes the last phase's tail was wrong: one site did end `coadd` 5 s late, but a shard is 4 to 9 s of a site's work, so no move repairs that.
The tail is three maxima in a row, since each block waits for the slowest of up to 4,000 jobs: about 17, 15 and 15 s for a median of 6 s. Only jobs that read unsealed blocks would shorten it, which R4 forbids.

Two further changes would suit this scenario alone, and were not made. The fit could start at the smallest site, whose loss idles 6 s less; nothing else favours that site.
Idle slots could copy every running job, which [would gain nothing](release-tails.md).

## A site that returns

In the simulation, with 150 ms between sites, the fit restarts 1.8 s after `fence_after_s`, and its readers start 0.75 s after its end.
A restarted site rejoins after 0.6 s, but gets blocks only after 6.3 s: its new leader waits for the earlier front ends' leases, and no site rebalances meanwhile.

After a fence that took every block, all those leases are revoked. A trial let such a site lease, and report `Capacity.is_known`, without that wait, and it had blocks after 1.0 s.
That would save about 2 s of the scenario above. It passed 129 simulation and dispatch tests, but is not in the product: it shifts the simulated schedules, and the whole suite had not run on it.
