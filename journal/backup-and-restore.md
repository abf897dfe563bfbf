# Backups, restores and the rejoin gate

**Problem.** [No rule over files](bug-restored-site-forgets-release.md) tells a site's old copy from its current disks, or [a rehearsal](bug-diverged-logs.md) from the cluster.
The runbook's remedy was a step that can be forgotten. Even with that step, a restored site committed a surviving worker's result for a job whose exclusion had been confirmed:
rejoining stopped leases and reuse, and nothing else.

## The gate

| Option | Verdict |
| --- | --- |
| One more check, in the report path | Rejected. A leader proposes from about 30 places, and the next one would lack it |
| Refuse entries only, and keep all services running | Rejected by reading. A lease is no entry, and stall timers would count the wait and give the site's blocks away right after it |
| Refuse entries, ledger commands and calls by one list, and start the services afterwards | Chosen. The end of the wait is an ordinary failover |

The first version built the site's report from services that had not started, and raised `KeyError` in the auditor. A rejoining leader now has a short report of its own.

**A second hole, found by reading.** One node that was not rejoining ended the wait for all, and as a leader it never waited. That node may have been down since before the exclusion, while its two peers were restored.
The leader now needs a majority that is not rejoining, which costs one local round trip in each term. A node drops its own mark on its peers' word only as a voter, because they may be restored next.

**Tests.** `tests/simulation/test_site_restore.py` has both cases, which failed on 673fd7c, and three mutations.

## The commands

| Question | Chosen | Rejected |
| --- | --- | --- |
| Format | One checksummed file for each node, which holds a tree without knowing its layout | tar: unpacking it gives a directory that starts |
| Running nodes | Refused. Machines can take turns, since a site already starts on directories of different ages | A live copy races with compaction |
| Two or three restored sites | `--roll-back-ledger`. The node is still rejoining and takes its incarnation from the cluster file, which the manual procedure did not | Electing once all nodes answer: it would discard confirmed commits without anyone saying so |
| Replacing data | Renames inside the directory, behind a file whose name gives the phase | Renaming the directory, which may be a mount point. A phase that is inferred from the staging directory: after a late kill, the next restore would have deleted real data |
| A rehearsal's id | A digest of the real id and the rehearsal's addresses | A random id, which the operator would carry to every machine |
| A rehearsal's storage | A copy under its own id, at any URL | Reading through to the real files, which the real cluster deletes |
| A storage copy that is older than the registry | The existing `adopt N` | Writing generations from the restoring machine's clock, which would disable R16.5 if that clock is ahead |

**Limits.** Directories that are rolled back by hand beyond the fault budget still look current. Two successive rehearsals at the same addresses share an id.
Three sites that get `--roll-back-ledger` for different times can elect the older log if they start before the newest, which then exits as diverged.

## Found by a second tester (a model)

| Finding | Fix | Rejected |
| --- | --- | --- |
| `audit` and `campaign list` answered from a rejoining site's old ledger. The gate assumed that every query marks stale answers | It admits only what `status` and the dashboard need | A stale flag in each reply, which programs would not read |
| A backup succeeded with a corrupt log, or with storage that was unmounted midway | It scans the logs, and confirms each absent file by the marker | |
| Backups in turns always differ in age, and a rehearsal's two older sites elected a leader | Its first election needs every site | Comparing `created_at`, which is a local clock and needs a shared directory |
| A rehearsal's `pilots slurm` had the real pool's job name, so `--count 0` would drain that pool | The restore marks the cluster directory, and the command then needs `--job-name` | Another default name, which breaks scripts that call `squeue`. A Slurm comment, which the real cluster's earlier build does not set |

## `cluster check`

It passed a wiped site because it asked each node only about itself. It now also requires one cluster id, a leader and a vote in both groups, and from each site's leader a ledger quorum, all stores and no unchecked copy.
The cost is that it fails during the audit that follows a store's restart.
