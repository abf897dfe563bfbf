# Every promise, and how it is checked

Pauses, drains, fences, exclusions and pipeline updates were added after the [first history checks](history-checks.md)
and the runs on [separate machines](separate-machines.md). This round lists all promises, and races those commands with
the faults. *History* names a module of `tests/history/checker`, which sees only clients' calls on real processes and the
exported release. *Simulation* means invariants on the nodes' state under random faults. Other paths are scripted tests.

| Promise | Checked by | This round |
| --- | --- | --- |
| P1: a done job survives any minority crash | History `durability`, `counts`; simulation | Held |
| P2: one accepted result, none from a revoked epoch, and readers see only that one | History `versions`; simulation | Held |
| P3: a cut-off site works, is shown as stale, and no view overcounts | History `isolation`, `counts`; simulation | Held |
| P4: a release is whole or refused; an export is complete or absent | History `publication`; simulation; `history/test_commands.py` | Held, but see finding 4 |
| Accepted counts never fall, and accepted files are at two sites | History `counts`; simulation | Held, but see finding 6 |
| Any site, or all three, resume unaided after a power loss; a reboot beyond the budget waits | Every history run must publish; `history/test_commands.py` | Held |
| `pause` and `pause --local` stop leases until `resume` | History `control` | Held |
| A drain revokes no done job, and `drained` means safe to switch off | History `durability`, `control`; the simulation also checks the copies | Held |
| All accepted leaves have one catalog schema | `simulation/test_catalog_schemas.py`, `registry/test_schemas.py` | Added [later](catalog-schemas.md) |
| A drain repeats no running job | `simulation/test_operations.py`, without faults | Held |
| A fenced site keeps its accepted results, and runs nothing until `site resume` | History `control`, `versions`; simulation | Held, allowing 2 s after the site learns of it |
| An exclusion holds in later epochs, keeps its reason, and never changes a done job | History `control`, `durability` | Held |
| `jobs retry` gives exhausted jobs new attempts, and ignores the others | History `attempts`; `simulation/test_triage.py` | Held |
| Only the current pipeline version gets jobs, and each result names the one that ran | History `control` | Held, but see finding 3 |
| The audit log has each command once, in one order at all sites and in the release | History `audit`; simulation | Findings 1 and 5 |
| Commands are safe to repeat | History: repeated submissions, publications, exports and resent actions | Finding 4 |
| `cancel` needs confirmation, deletes only that campaign's files, and prevents its release | History `cancellation`; simulation; `simulation/test_operations.py`; by hand, below | Finding 2 |
| A command sends what its arguments select, and its exit code says whether it took effect | History `commands` | Held |
| An earlier release stays intact | `simulation/test_operations.py`; by hand, below | Held |
| No block moves to a site outside its `readable_at` | History `limits`; simulation; `plan/test_readability.py` | Held |
| `verify` and `release verify` detect damage, and tell it from unreachable stores | `release/test_verify.py`, `simulation/test_verification.py`. Every history run must verify | Held |
| `trace`, `jobs get` and `release serve` work with a site down | `simulation/test_tracing.py`, `simulation/test_catalog_server.py`, `release/test_serve.py` | Held |
| `cluster up` forms a cluster in any order, and a wiped machine stays blank | `deploy/test_formation.py`; by hand, below | Held |
| `cluster replace-node` moves a node without restarting the others | `cli/test_deployment.py` | Held |
| Link caps bound each direction, also through a relay | History `limits`; `handoff/test_caps.py`, `net/test_caps.py` | Held |
| A certificate limits its holder to a site and role; workers run only allowed pipelines | `net/test_guards.py`, `pipeline/test_loader.py`, `worker/test_versions.py` | Held |
| A catalog is converted only if no value can change; otherwise its attempt fails and names the columns | `formats/test_catalog_schema.py`, `simulation/test_catalog_schemas.py` | Added [later](catalog-schemas.md) |
| After two lost workers, a crashing function fails only its own job, and the failure names the signal | `worker/test_isolation.py` | Added [later](worker-crashes.md) |
| A job's losses 4, 7, 10, ... each use one attempt | `registry/test_failures.py`, `simulation/test_known_faults_stalls.py` | Added later |
| `skyledger run` restarts a crashed worker until it keeps exiting without progress | `testbed/test_nodes.py` | Added later |
| A replaced registry machine never counts beside its replacement | `raft/test_replacement.py`, `raft/test_mutations.py` | Added [later](replaced-machines.md) |
| A replaced store exits, and the site's copies are audited again | `simulation/test_replacement.py` | Added later |
| An overdue offer also goes to the third site, and either receipt counts; a queued one does not | `registry/test_checkpoints.py`, `simulation/test_hedged_offers.py` | Added [later](hedged-offers.md) |
| The catalog server repeats a silent site's reads at another holder, unless that is silent too | `release/test_serve_latency.py` | Added [later](catalog-server.md) |
| A store keeps only a summary of earlier campaigns, and still refuses their deleted files | `simulation/test_retention.py` | Added [later](store-retention.md) |
| Numeric options other than identifiers reject NaN, infinity and values out of range with exit code 2 | `cli/test_main.py` | Added later |

## Decisions

- **Command ids.** Each command has a unique reason, which reaches the audit log and the manifests. The product needs no hook.
- **What a site knew.** A command reaches other sites later, so its reply does not bound their leases. The observers'
  reads do: a poll is judged against every prefix of the audit log between the site's previous read and its next one.
- **Versions.** Each version writes an output of another size, so a result with the wrong label is visible in its manifest.

## Findings

The first four have one cause: a command trusted its site's copy of the ledger, which may be behind. Each is fixed, and its
test in `tests/simulation/test_stale_commands.py` fails without the fix. Reading the code found 1 to 3; no random run did.

1. `submit`, `release publish` and every action succeeded after 2 s even if the site's copy lacked them. The next query
   could then show the previous campaign, and `site drain` could claim that somebody had resumed the site.
2. `cancel` without `--campaign` or `--yes`, at a site that knew no campaign yet, cancelled one that had just been submitted.
3. `pipeline update` at a cut-off site succeeded with "already runs" for a version that the ledger had replaced.
4. A command between two concurrent publication attempts gives them different root digests (seeds 218, 232 and 238).
   The ledger refuses the second, whose client then returns the first. At a site that was behind, it reported a refusal
   instead. The checker now allows that one reply, and rejects every permanent refusal that reaches the operator.
5. For the same reason, `operations.json` lacks commands that commit during the publishing attempt. Every block is
   accepted by then, so they affect no result. The manual promised all entries before publication, and is corrected.
6. A site with a full disk stopped fetching a cancelled campaign's plan at the next submission. After another site was
   destroyed, only one site had both copies (simulation seed 102,893). Fixed, with a test in `simulation/test_operations.py`.

Two defects were in the tests. The observers resubmitted a plan without the code digest, which the ledger refused. The
manifest reader accepted any number of fields after an input's digest; it compared the same values, and now requires
exactly seven again.

Reading `node/formation.py`, the drain and the exclusions found no unsafe race. A fence or drain withholds blocks only at the
leader's next ownership review, so a few more leases can start. That costs work after a fence, and time during a drain.

## Does the checker detect faults?

Each of the ten new checks rejects at least one planted violation in `test_checker.py`. A copy of the real registry with
four defects ran seeds 201 and 202, and both runs still published and passed `verify`:

| Defect | Reported by |
| --- | --- |
| Pauses are ignored | `check_pauses`, `check_local_pauses` |
| Excluded jobs stay runnable | `check_exclusion_leases` |
| Workers of any pipeline version get jobs | `check_pipeline_versions`, in one of the two runs |
| A drain gives away started blocks | `check_revocation_causes` |

## Runs

| Run | Result |
| --- | --- |
| Simulation, seeds 100,000 to 101,599, at `dd00dc2` | All passed. 272 had a drain, 175 an operator's fence, 157 a pause, 100 a cancellation, 87 an exclusion and 79 a pipeline update |
| Histories, seeds 203 to 239 | 34 passed, and three showed finding 4. 272 faults, 763,263 acknowledged jobs, 64 drains, 68 fences, 94 pauses, 95 updates, 97 retries and 210 exclusions, which bound 1,250 jobs in later epochs. 14 commands got no answer, and 2 of those took effect |
| Simulation, seeds 102,000 to 103,199, at `f31bcc0` | 1,199 passed, and one showed finding 6 |
| Histories, seeds 240 to 266, at `bf11dc9` | All passed. 199 faults, 559,290 acknowledged jobs, 36 drains, 32 fences, 76 pauses, 55 updates, 72 retries and 115 exclusions. 16 commands got no answer, and 4 of those took effect |
| Simulation, seeds 104,000 to 104,299, at `190ebb8` | All passed, as does seed 102,893 |
| Simulation, seeds 0 to 3,999, at `1c3faa4`, after the last fix | All passed |
| Histories, seeds 0 to 49, at `1c3faa4` | All passed. 366 faults, 1,061,532 acknowledged jobs, 75 drains, 66 fences, 80 pauses, 131 updates, 126 retries and 286 exclusions |
| Histories on [15 machines](separate-machines.md#operators-commands-under-faults), seeds 1 and 2, at `1c3faa4` | Both passed. The commands raced with power losses, a wiped disk, a partition and packet loss |

One longer run used the layout of 15 machines on loopback, `cluster up` and 86,210 jobs. One server per site was killed, one
of them was wiped and started blank, and then a whole site was killed. It passed the checker with 106 actions in its audit log.
A second campaign was then cancelled through the CLI while a site was down. 30 s after that site returned, only its plan
remained in the stores, and the first release verified, traced and exported the same bytes.

## Cancellation, exhausted jobs, limits and the command line

The histories above had one campaign, no exhausted job, no `readable_at` and no link cap, and sent commands only through the
client library. `tests/history/workload.py` now draws these for each seed with commands. Every seed keeps its faults.

- **Command line.** Half of an operator's steps run the real command in a new process, with the recorder around its network.
  The rest use the library, which alone can retry a job that is not exhausted.
- **Cancellation.** The first campaign has the same blocks, epochs and jobs as the second, so only the name keeps a late result
  out. One site is down or cut off when the cancellation is due, and the seed's other faults start that much later.
- **Exhausted jobs.** One image job in 1,500 always fails, and another fails three times, with `max_attempts = 3`. A permanent
  refusal is then legitimate, so the checker allows one that names a site where a job may have used all its attempts. A
  cut-off site need not finish such a job, because no retry can reach it.
- **Link caps.** A cap on one link did not detect a store that ignored it: that link carried 0.3 MB. At 1 Mbit/s, a busy link needed
  over 40 s per run. One site now has 2 Mbit/s on both links. Counters ran at most 0.9 s ahead of a 1 Mbit/s cap in two runs; the
  checker allows 2.5 s.
- **Pauses.** Random operators end each other's pauses within seconds, so few polls are provably inside one. They now leave
  a pause with any other reason alone. Two such pauses, on the 15-machine layout on loopback, gave 174 paused polls.

Each of the eleven new checks rejects a planted violation in `test_checker.py`. A copy of the product with six defects still
published and passed `verify`, on seeds 11 and 13:

| Defect | Reported by |
| --- | --- |
| A job gets one attempt too many | `check_exhausted_leases` |
| A retry gives only one attempt | `check_exhausted_jobs` |
| Stores keep a cancelled campaign's files | `check_cancelled_files` |
| `--detector` selects the next detector | `check_command_requests` |
| `readable_at` is ignored | `check_readable_sites` |
| Link caps are ignored | `check_link_caps`: 10.4 s ahead of the cap |

| Run | Result |
| --- | --- |
| Histories, the 15 seeds with commands from 1 to 18, at commits from `7f67d99` to `0501054` | All passed. 119 faults, 310,320 acknowledged jobs, 364 command lines, 7 cancelled campaigns, 154 exhausted jobs, of which 77 were excluded, 197 moves of restricted blocks and 4,095 readings of capped links |
| Simulation, seeds 200,000 to 200,299 at `7f67d99`, and 200,300 to 200,699 at `a66ff9c` | All passed |

Makespans were 48 to 119 s, with a median of 60 s. Seeds 240 to 266, which include those without commands, had a median of 47 s.

No promise was violated, but one run showed a limit of rebalancing. The first workload chose each exposure's sites at random, so
restricted images were all over the sky. A donor offers only whole shards whose interior the recipient can read. In seed 7, Northmoor
therefore stayed idle for over 70 s while Westhaven ran 12,000 jobs, although it could read 86% of the exposures. The
workload's restrictions now follow the sky, which keeps runs short. The limit remains.

## A frozen status after a cancellation

Histories ran from seed 100 at `4e46ad4`, 13 at a time. They were stopped for this fix after 26 had passed and seed 106 had failed.

In that seed, Lyra admitted `cancel` 1.1 s after it was cut off, while its copy of the ledger still counted as fresh. It then
froze its view. The command succeeded 1.1 s after the links returned, before the next confirmation of the copy. Four status
replies in the next 0.1 s therefore showed the cancelled campaign as `running`, marked stale. No lease or result was affected.

A frozen view is now replaced if it is older than a command that the site has acknowledged. Waiting for freshness before the
reply would not suffice, because it can lapse before the next view is built: this run was stale again 0.26 s after a fresh reply.
The test in `simulation/test_stale_commands.py` fails without the fix.

A review of the changes to fault tests since `2c162ad` found five allowances that were wider than their reasons:

| Test | It accepted | It now requires |
| --- | --- | --- |
| `check_isolated_progress` | A job that was exhausted at any time in the run | Possible exhaustion during the cut |
| `check_refusals`, publications | Any refusal that also named exhausted jobs | No lost file among the recorded reasons, and no root digest in the request |
| `check_refusals`, submissions | Any refusal before the cancellation | A refusal that names the earlier campaign |
| The history runner | The state `cancelled` in every run | A run with a cancellation |
| The simulated crashing job | Three or four starts | Exactly four |

The three checker changes each have a planted violation, and changed no verdict on 14 of the histories above.

## A frozen status after a failover

A review of that fix (`7f2e89c`) confirmed it for a pause, a cancellation and a publication. It left two defects, which scripted
simulations reproduced. No random run had shown either: histories from seed 300 at `75091fe` were stopped after 16 had passed.

1. **A failover could change a frozen view (R9).** The log held only the done counts, and a new leader used them only if the site's
   copy of the ledger had not advanced. Reconnections of 0.2, 0.3 and 0.5 s advanced the copy without confirming it. In the last
   two, a failover then changed the cut-off site's accepted count from 6 to 51. No count fell, and no result was affected.
2. A `release publish` that only found an existing release succeeded while the stale status showed no release. The manual listed
   this as an exception, which is now removed.

`a401e85` logs the whole view, and deletes it before the next fresh reply, so that no later leader serves a lower accepted count.
The view is replaced when the site's copy of the audit log gains a record of that site, a cancellation or a publication. Replacing it
at every advance of the copy would be simpler, but a stale view's counts would then change while a site catches up. Each defect has a
test in `simulation/test_stale_commands.py` that fails without the fix.

| Run at `a401e85`, on one machine with 32 cores | Result |
| --- | --- |
| Histories, seeds 300 to 351, 13 at a time | All passed. 410 faults, 1,086,289 acknowledged jobs, 78 drains, 67 fences, 80 pauses, 95 local pauses, 141 updates, 396 retries, 430 exclusions, 14 cancelled campaigns, 1,113 command lines and 3,478 stale statuses. 29 commands got no answer, and 3 of those took effect |
| Simulation, seeds 20,000 to 22,999, beside the histories at idle priority | All passed. 505 had a drain, 297 an operator's fence, 306 a pause, 187 a cancellation, 157 an exclusion, 170 a retry, 184 a pipeline update and 2,831 a frozen view |
| Raft simulator, seeds 500,000 to 500,999 on each of three topologies | All passed. 82,078 restarts and 362,090 commits |

## Check of the fixes since a5ad806

A model that wrote none of the changes read the source of R13, R14, publication, replica tracking, stall detection and the
front ends, and the changed tests. It also tried about 60 tables and campaign files, 20 catalogs and 30 operator commands through
the command line. It found no violation of P1 to P4, and these defects, each now fixed with a test:

| Defect | Fix |
| --- | --- |
| A failed report moved an unchanged poll to a second front end. The first one's timeout then removed the live worker for good | A new front end gets a new sequence |
| A refusal made a front end forget a worker that the leader counted as live, so it never timed out | It forgets only workers whose timeout it has relayed |
| Jobs that were done, revoked and redone for ever counted as progress | Three revocations without net progress are a problem |
| A node that started on a hung disk was not in `status` | Every node that is silent for 30 s is named. The stall checks do not accept that problem as an explanation |
| B1950 positions in ECSV, IPAC and Parquet files were read as ICRS | One frame check for all formats |
| Credentials in JSON or header cells, in name-value pairs, and under names such as `token_lyra` entered the plan | They are refused. Scanning a million cells takes 0.17 to 0.29 s instead of 0.08 to 0.16 s, in one run |
| The history checker had become weaker. Polls stay open, so it accepted any lease for a poll that preceded a pause, fence or cancellation | Registry nodes record each grant. Dating grants by heartbeats would be unsound, because a reply can wait at a paused leader |
| History seeds that drew `churn_workers` raised `ValueError` | They draw its interval |

| Run, on a loaded machine | Result |
| --- | --- |
| 24 reproductions of the faults of a5ad806, at `2e8c520` and `78d4c63` | All passed. That of the root digest calls a deleted method, so it was repeated with the raw requests, which are refused |
| Histories 900 to 905, and simulation seeds 20,000 to 20,149, at `ab98b31` | All passed. The histories had 51 faults and no schema conflict |
| 120 simulations with faults of workers, front ends and the leader, after the fixes | Each ended with the right worker count, and completed |
| Ten link stalls of 3 s with one site destroyed | Both views were fresh after 2.0 to 4.6 s. A view that stayed frozen for 15 s, seen once before, did not recur |

A table with only `visit`, `ra` and `dec` is still planned as `lsstcam`, with a warning. The stall checks accept any other
problem, whether or not it names the stall's cause. A lease is dated at its grant only if its leader and worker share a machine.

## Check of successors, site storage and the input cache

Another model that wrote none of these features read their source against R5, R6, R8, R16 and R17. It found no schedule in which
pruning, cancellation or a sweep deletes a pack that a release names. It reproduced these defects, each now fixed with a test:

| Defect | Fix |
| --- | --- |
| A successor inherited the schema of other code after a revert, after a `pipeline update` that made no leaf, or with a `rerun` of the patch stage. Every patch job then failed | It inherits only from a source with a block of reusable leaves |
| With unchanged code, a successor reused the leaves of a5ad806, which stored some catalogs wrongly | They need `reuse_versions` |
| While a store was down, one failed read stopped the readers of a reused block whose unread outputs were absent | Readers do not wait for those packs |
| Reused jobs counted towards `max_unaccepted_jobs`, so a successor copied reused images to other sites. The image jobs that it ran were not limited | Only jobs that ran count, and blocks without a reused job wait their turn |
| A function that deleted a cached input ran again for ever, without a failed attempt | A deletion makes the worker give copies, as a change does |
| A short `pread`, which POSIX allows, counted as corruption, and two would quarantine a site's only copy | Reads continue to the end of the file |

| Run | Result |
| --- | --- |
| Five campaigns on real processes, one site on a shared directory, with `tables`, external inputs, a changed input margin, `on_exhausted` and pruning | After both ancestors were pruned, the 682 data files of a successor's release equalled those of a run from scratch |
| Simulation seeds with successors | 62 passed before the fixes, and 84 after those to schemas, repair and the limit. None had found these defects |

A partly reused image block is still exempt from `max_unaccepted_jobs`. An external input that is replaced at its path does not prevent reuse.

## Seeds 2190 and 2915, and an early `submit`

| Defect | Fix |
| --- | --- |
| Seed 2190: a site that had no reports from both others suppressed `silent_site`, expecting `no_quorum`. But a site without a registry leader still votes in the ledger, so neither was reported | It is suppressed only without a ledger quorum |
| Seed 2915: a store copied a staged file to site storage unverified, so corruption of its own disk became the site's only copy | The upload verifies each chunk's checksum |
| On a new cluster with site storage, `submit` failed with `marker is missing` | It retries the plan's upload for 10 s |

Replays of seed 2915 passed, for an unknown reason: its `corrupt_disk` fault came 5 ms before that store staged the reported manifest.
Corrupting that staged file gave the reported violation.

## Runs after these fixes

At `1e1b646`, simulation seeds 0 to 2,999 and history seeds 44 to 76 passed. History seeds 0 to 43 passed at `c41a24f`, before the
fixes of the previous section. Their 329 faults included hung disks, foreign directories, replaced machines and destroyed sites, beside schema conflicts and
crashing functions. Four of the 3,000 seeds had failed at `378f08f`.

## Check of R18 to R20 and overload control

A model that wrote none of these features read every check that had changed since `1ef9322`.

| Changed check | Finding |
| --- | --- |
| Histories: a failed probe excuses extra attempts | Too weak. A testbed's sites share one host name, so one failed or cancelled probe disabled the limit everywhere until the end. It now excuses only its site and stage, and no failure after a later success. A probe of an exhausted job must follow its completion |
| Excluding seeds may be `blocked` | Too weak, because any cause was accepted. Now only failed or returned jobs are accepted after a machine's fault, and otherwise only `NO_SUCCESS` |
| The overload's later window | No rate was checked in its first 25 s. The done rate in that time, and the accepted rate of the whole overload, now have limits too |
| R9 counts silence until the handler starts | Kept: a later reply is indistinguishable from a slow network |
| 0.1 s at shutdown | Kept: an exception that nobody retrieves still fails the run |
| The stall checker observes starts | Kept: the timer restarts only if the cause has ended |
| The liveness timeout after a site's missing mount | Kept: retry delays double by design, and `may_be_blocked` bounds the recovery separately |
| `submit --supersede` pauses | Kept: a new check requires a resume exactly after a failure |

Simulation seeds 100,000 to 102,999 and histories 1000 to 1031 ran at `544ea97`. Four seeds and seven histories failed, as seed 42094 had earlier.

| Failure | Cause | Fix |
| --- | --- | --- |
| Seeds 42094 and 101959: `blocked` long after a mount returned | A probe that raised `ExcludeJob` doubled the backoff | The first such probe restarts it. It is no success, since a job may exclude itself without reading the mount |
| Seed 102355: a stall without a problem | Stores refused a job's reads, so it looked like a long job. Only waiting uploads were reported | `status` names stores that refuse calls. A first version failed, because it remembered a refusal only for `retry_after_s`, here 0.1 ms |
| Seeds 100882 and 102490: a killed registry node restarted for ever | `asyncio.TaskGroup` discards an outer cancellation if a task has failed, here on a corrupt log | `preserve_cancellation`. Reading found the same defect at the end of a leader's term |
| Histories 1006, 1008, 1009, 1012, 1013 and 1028 | The checker expected `pause`, but `submit` now sends `prepare_supersession` | It expects that action. The six records then passed |
| History 1026 | A registry started during `fill_disk`. Its recorder could not write, and exited just after the fault | The recorder waits until it can write |

Overload seed 2744 had failed once on an earlier source with `acceptance lags`, for an unknown reason. At `7142a79` it passed with 96% accepted.
Two further histories were invalid, because their pipeline's code was edited while they ran.

At `7142a79`, seeds 110,000 to 112,999 and histories 1100 to 1131 passed. Two of six later histories with `--mixed-storage` failed.

History 1203 was a defect of the recorder. It listed the blocks that differed from the previous reply, even one about another campaign, and so omitted
two revoked blocks. Their 675 jobs were exactly those reported as lost.

History 1201 wiped a leader while each call cost its site's registry nodes 44 ms. The election outlasted `fence_after_s`, there 7 s, so a minority crash revoked done jobs.
Callers that search for the leader saturate one follower, whose ticks then come every 0.6 s instead of 0.1 s. The same faults were forced, two runs at a time on eight cores:

| Source | Time to a new leader | Runs that revoked jobs |
| --- | --- | --- |
| `7142a79` | 3.9 to 11.2 s | 3 of 4 |
| One search per worker, instead of one per pending report (`87f2d65`) | 5.8 to 11.1 s | 3 of 4 |
| Also no fence for up to 30 s while a majority answers `NOT_LEADER` (`7245de5`) | 4.1 to 8.0 s | 0 of 8 |

The first guess gained nothing, because operators, stores and other sites alone saturate the follower. It is kept as a bound on the load.
Such an election is still slow. An election timer that counts elapsed time, and followers that hold calls until a leader exists, were not tried.

## Runs on the source of `7245de5`

These commits have the same `src/`.

| Commit | Seeds 0 to 2,999 | Histories passed | With `--mixed-storage` | Successor chains passed |
| --- | --- | --- | --- | --- |
| `7245de5` | 1822 failed | 0 to 31 | 1201 to 1203 | 600 to 619 |
| `5233d26` | Not run | | 1204 to 1206 | |
| `d21516c` | 613 and 1195 failed | 32 to 63 | 1207 to 1209 | 620 to 639 |
| `f957693` | All passed | | | |

No history or chain failed. The three seeds were defects of the simulation, whose corrections a second model read.

| Seed | Cause |
| --- | --- |
| 1822 | A simulated store routed polls to its front end only after joining the cluster, so an earlier connection never reached it. A real store sets the route before it listens |
| 1195 | A relay forwarded the `CANCEL` frame of a tunnel request. Simulated TLS raised `ValueError` instead of `SSLError` |
| 613 | One node answered a status call after 6.7 s, with a lower accepted count than another node's reply to a later call. Overlapping calls to different nodes are now unordered, as in the histories |

## Not covered

The simulation disables child processes, so the registry's loss counts and the worker's isolation are tested separately.
`check_refusals` does not know when another site has applied a retry, so it accepts any later refusal that names that
site's exhausted jobs.

In histories, no cancellation races with a publication that could succeed, and no drain, fence or local pause spans two campaigns.
P1 to P3 are checked only for the released campaign. Link caps are judged by the stores' own handoff counters, which omit
operators' reads and relayed bytes.

Only scripted simulations require a frozen view to stay the same across a failover; `check_frozen_views` compares replies of one leader.
