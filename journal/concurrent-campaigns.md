# Concurrent campaigns

The ledger allowed one open campaign, and 35 places asked it for "the latest". A trial had to wait for the main campaign, or close it. R26 is the rule that replaced this.

## Dividing the slots

| Option | Outcome |
| --- | --- |
| Whole workers, by weight | Rejected unbuilt. A site with one large worker cannot be divided, and a worker idles while it drains for a switch |
| One worker identity for each campaign | Rejected unbuilt. Twelve campaigns would multiply a fleet's polls by twelve. Creating identities on demand hides workers from a campaign, whose reuse checks (R18.3) and stall rules need them all |
| Give each lease to the campaign that has used least | Rejected unbuilt. Short jobs need a history, since one lease fills a worker. With long jobs a history overshoots for a whole job duration |
| **A quota for each worker and campaign** | Built. One poll has a part for each campaign, each campaign has its own scheduler and table of all workers, and the worker enforces the quotas |

A quota covers only the jobs that a worker holds, so a paused, blocked or unloadable campaign holds no slot. Slots of long jobs move only once they are free: choosing a worker in advance would wait for that worker's job, while another's ends sooner.

A share can be a fraction of a slot, so a credit rounds it up and down in turn. At first the credit was added to the target, by up to a slot either way. With two slots, equal shares and 40 s jobs, both slots then changed campaign together. It now only chooses between floor and ceiling.

## The fence timeout

A fence voids a site's receipts and starts repairs for every campaign, so there is one timeout. The minimum lets a trial revoke the main campaign's jobs. The maximum lets a trial without `[policy]` delay a failover by six hours.
The oldest campaign's came first, until the second reading noted that a trial can be submitted first. It is now the largest campaign's.

## Cost

| One campaign: a one-slot worker's poll with a new lease | Bytecodes | Time on a busy machine, three runs |
| --- | ---: | ---: |
| One scheduler | 8,874 | 126 to 145 µs |
| A table and a reply part for each campaign | | 154 to 168 µs |
| Also no second selection of jobs once the worker is full | 8,130 | 122 to 151 µs, against 107 to 131 µs in the same minute |

With ten simulated sites and twelve campaigns, 14% of all CPU time went to rebuilding all twelve reports for each `status`. A query now rebuilds its own campaign's.

## Shares in virtual time

Four simulated sites with 120 slots ran 4 s jobs of six campaigns, with shares of 5, 10 and four of 1. The mean number of running jobs was 119 or 120 until the last 20 s, and the work over the slots was 0.87 of the makespan.
Five seconds after the campaign with 10 arrived, the busy slots were 62, 31, 6, 6, 6 and 7, against 63, 32 and 6.3 each. Two small campaigns moved more jobs between sites than they had: each balances by its own part of a site, which changes with the others.

## T24

`python -m benchmarks.shared_cluster --scale 0.5` at 58d08b3f: ten sites 20 to 340 ms apart, 1,960 slots, twelve campaigns with 103,000 jobs of 4 s, and all four faults. The machine had 32 AMD EPYC cores, which waited 1,581 s for their host.

| Run | Result |
| --- | --- |
| The one that was allowed to finish | Bound / makespan 229 / 257 s = 0.89, and all twelve verified. Busy slots were within a fifth of the share in 586 of 603 samples, and 52 of 57 for the worst campaign |
| Three before it, ended at 220 s because the bound had been guessed as 115 s | The main campaign was 66%, 50% and 37% done at 180, 168 and 199 s, against 62% at 174 s above. Their cores waited 251, 2,947 and 3,694 s for the host; the last two had sites time out |
| Eight shared cores, 10-slot workers: ten sites, and then six | Neither finished. Leaders lost their quorums; the six sites needed 2,800 CPU-s in 420 s |

A sample is one second, from 10 s after the latest arrival, and compares the campaigns that are under 60% done with each other. The finished run used 12.6 cores, half of them in registries, and rebalanced 484 times. The leaders' cost for each open campaign is the next thing to cut.

## What campaigns still share

These cost time, and change no result.

- A worker runs one record check at a time, so a hung check delays the site's other successors.
- An exception in one scheduler restarts all of a site's, as in a failover.
- Workers have one pipeline directory. A new file there stops a campaign with unobserved stages until its `pipeline update`.
