# Rebalancing by slots, and refilling by measured rates

## Problem

The seven-stage year [moved 86% of its jobs](where-the-time-goes.md). Its sites' rates changed by a factor of 2 or more within 30 s, and were 0 for 50 s while a site ran exposure jobs.
Each move closed the whole imbalance that the momentary rates predicted for the next 300 s: up to 85M jobs at once, and back a minute later. Every move rebuilds all leaders' queues.

## Design

Each phase has two forecasts of the same remaining work.

- The *planned* one takes all slots as equally fast. Its rates change only when workers come or go, so a faster site shows only the lead that it has already gained.
- The *measured* one has each site's durations and speed.

Work moves early only as far as both agree. The measured forecast alone refills a site that has less than one *horizon* of work (30 s, or ten job durations), to at most two.
A takeover is divided by the planned one. A linear program was not tried: with one resource and one phase, the optimum is the common finish time, which both forecasts already use.

## Each change by itself

`python -m benchmarks.policies --speed-sigma 0.6`, in virtual time: the release's graph with 3,000 exposures on 8,000 slots, and no fault. Each site's speed has a lasting factor,
and one that is drawn again every 30 s. The sites really differ, so a fifth to a third of the jobs has to move. Each row adds to the one above; three seeds.

| | Jobs moved, % | Ledger entries | Makespan, s |
| --- | --- | --- | --- |
| Measured rates only | 44, 53, 60 | 96, 68, 85 | 656, 588, 555 |
| Both forecasts | 22, 31, 36 | 51, 76, 66 | 637, 596, 562 |
| A site without a surplus gives nothing | 22, 25, 38 | 43, 29, 56 | 637, 593, 555 |
| No exposure block moves while a large phase before it runs | 22, 25, 41 | 43, 27, 54 | 637, 601, 553 |

The third row ended a stream of single small blocks from a site that was neither first nor last: 87 entries became 9 on generated seed 100.
The fourth shows only with exposure jobs of 20 s instead of 3 s. Input bytes then fell by 24% and 13% on two seeds, at equal makespans.

Generated campaigns have steady speeds, and do not change. Lower bound / makespan in the same model:

| Seed | 0 | 1 | 2 | 3 | 4 | 6 | 7 | 100 | 106 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Before | 0.954 | 0.965 | 0.927 | 0.873 | 0.965 | 0.874 | 0.932 | 0.893 | 0.930 |
| After | 0.954 | 0.966 | 0.930 | 0.867 | 0.965 | 0.881 | 0.923 | 0.892 | 0.937 |

On real processes, with eight of 32 idle cores each and alternating builds, seed 106 gave 0.909, 0.912 and 0.913 before, and 0.915, 0.910 and 0.913 after.
Seed 3 gave 0.847 and 0.846 before, and 0.849 and 0.839 after. Its first pair printed nothing, probably because a limit of 280 s, which included planning and verification, ended both runs.

## What lost

| Option | Result |
| --- | --- |
| Only refills, as in work stealing | Equal on nine seeds, but 0.799 on seed 3, which has raw images at only two sites and loses one |
| Planned imbalances from 30% instead of 15% | 0.841 on seed 3, and 0.921 on seed 106 |
| No persistence of an imbalance, with that threshold | The same makespans, but 81 to 126 entries instead of 32 to 70 |

The model's slots are always the limit, so it cannot judge `UNSTEADY_IMBALANCE_RATIO`, which stays.
Most of the year's 232 GB of manifests is not due to moves: one second copy of 848M rows of about 200 bytes is 170 GB.

## The older rules

Makespans in s in the model, with one rule disabled. One step of virtual time is 0.3 to 0.5 s, and any change shifts the later draws, so about 1.5 s is noise.

| Disabled | Seed 1 | 2 | 3 | 4 | 6 | 106 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Nothing | 185.9 | 277.3 | 219.3 | 247.6 | 318.3 | 191.5 |
| `phase-ending` | 187.4 | 279.1 | 219.9 | 250.7 | 321.2 | 192.7 |
| `deep-fields-first` | 185.9 | 277.3 | 219.3 | 247.6 | 322.1 | 191.5 |
| `backlog-correction` | 186.2 | 278.2 | 216.3 | 248.0 | 319.1 | 193.0 |
| `frontier-load` | 187.1 | 276.9 | 218.4 | 248.0 | 318.7 | 193.0 |
| `import-penalty` | 187.1 | 278.6 | 219.3 | 247.2 | 317.8 | 191.8 |
| `link-rate` | 185.9 | 277.3 | 219.3 | 247.6 | 318.3 | 191.5 |

Only the first gains on every seed. The last four show no gain here, and are the next to delete. They remain because three of them were [built for saturated links](link-aware-scheduling.md),
and no such scenario was part of this comparison.
