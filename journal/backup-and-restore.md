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
Sites that roll back to different times can elect the older log if they start before the newest, which then exits as diverged.

## `cluster check`

It passed a wiped site because it asked each node only about itself. It now also requires one cluster id, a leader and a vote in both groups, and from each site's leader a ledger quorum, all stores and no unchecked copy.
The cost is that it fails during the audit that follows a store's restart.
