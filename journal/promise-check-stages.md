# The promise check for stages and sites

[The earlier check](promises.md) covered two stages at three sites. Its checks all ran again here, on any graph. Whoever wrote this page wrote no product code.
[A second pass](promise-check-campaigns.md) added concurrent campaigns, and has the later runs.

## Method

- **An independent oracle.** A job reads another exactly if some overlap (exposure, detector, band, patch) projects to both keys. That one join replaces the plan's 25 cases.
  Every simulated attempt puts a token in its outputs and records the digests that it read, so the accepted bytes show which inputs produced them. The phases are computed from R23 alone.
- **Seeds from 2,000,000** draw three to six stages of any dimension, with tables, approvals and `repeats`, on one to five sites. Three in 16 destroy a site, rebuild or retire it, and may add one and lose another.
  From 3,000,000 they have successors too. Each ends with `release verify`, unless it restricts where images are readable.
- **Histories from 2,000,000** run six stages in four phases on real processes. Each stops the site that starts a stage behind a barrier, and every third rebuilds a site.
  An acceptance is final, so *every* lease, even a revoked one, must name only released manifests across a barrier. The checker needs no clock for that.

| Promise | Checked by |
| --- | --- |
| P1 to P4, and the commands' promises, in every stage | The earlier invariants and history checks |
| A job reads exactly the accepted bytes of the jobs that share its keys | `invariants/stages.py`; history `barriers` |
| R23.1: only accepted and approved results cross a barrier | Every lease and acceptance; history `barriers`; mutations `no_r23_acceptance`, `no_approval` |
| R23.2: a revocation stops at a barrier | Every reassignment; `no_r23_local_closure` |
| R23.3: a job waits only for its inputs, and a site takes all that it waits for | `test_graphs.py`; `no_r23_own_inputs`, `no_r23_transitive_demand` |
| R23.4: no job runs without an input, and no survey job is excluded | `invariants/stages.py`; `no_r23_exclusion` |
| A second instance inherits exclusions, and has the first one's bytes or its own. R8 keeps the packs | `invariants/stages.py`; every deletion |
| R24: each accepted job's rows are gathered once | `invariants/stages.py` |
| R25.1 to R25.3: no old incarnation counts, a retirement leaves two holders, a rebuild revokes | `invariants/control.py`; three `no_r25_*` mutations; histories |
| R26: a command changes only its own campaign, and a site's change is audited by every open one | `invariants/ledger.py`; `no_r26_cancellation`, `no_r26_rebuild`; histories, which judge each campaign as if it were alone |
| R26: a paused campaign stops no other, and no job runs with another's parameters | Seeds; `no_r26_pause`; `invariants/stages.py` |
| R17.8 and R18.5 with several open campaigns | `invariants/reuse.py`; `no_r26_sources`, `no_r26_descendants`; history `cancellation` |
| R26: each campaign gets its share | Only `test_shares.py` |
| `set-readable`, `prioritize` and a site that only votes keep P1 to P4 | Seeds from 5,000,000. No job fails for an unreadable image there; `test_set_readable.py` has that |
| R12.11, and deletions that expire on S3 | Only `test_resizing.py` and `test_expiring_deletions.py` |

The rows of the earlier list that concern input files, isolation, security and the catalog server were checked only by their own tests.

## Findings in the product

1. **A rebuilt voting site leased jobs of a cancelled campaign** (histories 2,000,013 and 2,000,106), and of a revoked epoch (2,000,109). Its blank replica replays the ledger, and the site acted on each prefix.
   Simulation seed 2,000,618 had shown such a prefix half an hour earlier. It was taken for a harmless gap in the checker, because no lease followed there. That guess was wrong.
   The site now waits for its own incarnation. Histories 2,000,106 and 2,000,109 still failed after that, for another reason: a rebuilt registry repeats lease ids, and the checker matched a reply with a grant from 55 s later.
   With that corrected, both records pass. The same defect may explain 2,000,013, so only the simulation proves that the site acted on a prefix.
   `checker/probes.py` assumed unique lease ids too, and now keeps a site's probes apart by rebuild.
2. **`verify` called an intact release damaged** if no stage read the first instance of a repeated one (seed 2,000,376). No named graph has that shape.
3. **A job that always failed was confirmed for ever** (seed 3,010,129), because the probes between its confirmations were excluded jobs.
4. While a site was added, a leader with the old cluster file raised `KeyError` for the new site's links. Found by following the manual.
5. A successor that changed only a late stage reran 61 of 221 coadds at four sites without a fault. Found as a user.
6. A leader that resumed from a suspension relayed a report with the age that its stopped clock measured, so a cut-off site briefly looked current (seed 3,020,002). See [the fix](bug-relayed-report-age.md).

## Defects in the checks

Each change is as narrow as its cause. No limit, seed or workload of an existing test changed.

- R9 required the ledger prefix at the reply. A node that is suspended during the call may serve any prefix from the call's arrival on (seed 1,010,048).
- R22 forbade truncating the part of a frame that a full disk had taken, once recovery had synced it (2,000,063).
- R9 expected the only voter to call itself stale when cut off (2,002,145).
- The simulated operator left a site fenced whose receipts were needed after a loss (3,010,043), and published before its site knew of an approval (2,000,319).
- The simulated loop lacked `call_soon_threadsafe`, through which Python closes an abandoned async generator (3,010,374).
- The histories' observers resubmitted a plan with another directory's files, and attempts of a cancelled campaign were judged against the release (2,000,001 and 2,000,012).

A seed was meant to cost 5 CPU-seconds. It costs 12 to 16 on a machine with a load average of 50 to 100. The profile is flat, and 60% of the messages are Raft's. Shorter faults saved nothing measurable.

## As a user

From a wheel, outside the checkout, with only the manual:

- Nine stages with all five dimensions, a command, `repeats`, an approval and six tables ran at four sites at the first attempt. Every table had the expected rows. Two successors verified after their sources were pruned.
- A campaign that 673fd7c left 40% done finished and verified after an upgrade of one site at a time. That cluster then gained a fourth site, rebuilt a voter during a second campaign, and retired the fourth.
- The tutorial gave its stated counts from a wheel and from a git URL, and its data release verified from a wheel. That part copies `examples/`, which needs a clone.

## Runs

**The aim was 3,000 seeds and 30 histories on the final source, and it was missed.** 1,167 seeds and 24 histories ran, on the commits below while the source still changed; 40 and 7 of them failed.
Every failure has a cause above, or ran before `repeats` was built, or came from the first versions of the new checks. Not every failed seed was run again after its fix. A range excludes its end. Interrupted batches and trials of new checks are not counted.

| Simulation seeds | Count | Commit | Failed |
| --- | --- | --- | --- |
| 1010000:1010060 | 60 | 802ff54e | 1010048 |
| 2000000:2000024 | 24 | Before a rebase | 2000005, 2000009, 2000010, 2000012, 2000014, 2000023 |
| 2000024:2000124 | 100 | Before a rebase | 2000024, 2000029, 2000030, 2000032, 2000042, 2000046, 2000054, 2000056, 2000062, 2000063, 2000066, 2000078, 2000081, 2000110, 2000115, 2000118 |
| 2001003:2001200:16 | 13 | Before a rebase | |
| 2000300:2000450 | 150 | Before a rebase | 2000309, 2000319, 2000334, 2000339, 2000349, 2000376, 2000386, 2000424 |
| 2000450:2000650 | 200 | 1e8574b2 | 2000538, 2000576, 2000618, 2000647 |
| 3010000:3010060 | 60 | ed83d2ee | 3010043 |
| 2000650:2000850 | 200 | bbca1937 | 2000682, 2000698 |
| 3010060:3010120 | 60 | d6cb6e1d | |
| 3010120:3010180 | 60 | ef898bd1 | 3010129 |
| 3010180:3010240 | 60 | 9012fa29 | |
| 3010240:3010300 | 60 | 50e8203a | |
| 3010300:3010360 | 60 | 5eb7b18c | |
| 3010360:3010420 | 60 | 5eb7b18c | 3010374 |

| Histories | Count | Commit | Failed |
| --- | --- | --- | --- |
| 2000000:2000001 | 1 | Before a rebase | |
| 2000001:2000004 | 3 | Before a rebase | 2000001 |
| 2000003:2000005 | 2 | Before a rebase | |
| 2000007:2000008 | 1 | 77aadfe6 | 2000007 |
| 2000008:2000011 | 3 | 2fea36c3 | |
| 2000100 | 1 | 9012fa29 | |
| 2000011:2000015 | 4 | Before a rebase | 2000012, 2000013 |
| 2000101 | 1 | 9012fa29 | |
| 2000102 | 1 | aeabe47f | 2000102 |
| 1103 | 1 | 5eb7b18c | |
| 2000104 | 1 | 5eb7b18c | |
| 2000105 | 1 | 5eb7b18c | |
| 1107 | 1 | 5eb7b18c | |
| 2000106 --mixed-storage | 1 | 5eb7b18c | 2000106 |
| 2000108 | 1 | a6220ea4 | |
| 2000109 | 1 | a6220ea4 | 2000109 |

On the last source, 854fb4da, seeds 3020000:3020064 ran, of which 3020002 failed (finding 6). Histories 2000013, 2000106 and 2000109 ran again, and pass with the corrected checker.
