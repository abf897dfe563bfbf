# D9: backups did not restore

Found by independent testers (models) of backups, of recorded suspicions and of the operator's tools.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Two older backups started first, and a release vanished | Any two rolled-back sites elected a leader | They wait for the third, as in a rehearsal |
| Backups in turns blocked an open campaign for good | The newest ledger had accepted blocks whose holders were backed up earlier | The runbook pauses campaigns first, `restore` refuses such a backup, and `status` names a successor as the remedy |
| A repeated `cluster backup` kept an old copy of the site storage | Only the store's own directory was compared | It refuses if the storage has a file that the archive lacks |
| `cluster restore` left corrupt files on site storage | It tested only that a name exists | It verifies each file, and replaces a corrupt one |
| It accepted a backup from before `site rebuild`, on which no node starts | Only a starting node compared incarnations | It refuses |

## The first election

- Always waiting for all sites would need a flag in the commonest case, two restored sites and a lost one, even when all backups are equal.
- A timeout would let the order of starting choose again.
- Chosen: `restore` replays every ledger in the backup's directory. If two sites have the newest, any quorum includes one, and nobody waits. Otherwise, or if a site's backup is elsewhere, the election needs all sites or `--without-third-site`.

A site that is restored without `--roll-back-ledger` has a blank ledger and forms no quorum, so the rehearsal's test would have waited for it for ever. It now counts as present once all its nodes have voted.

## Blocks that no backup has

Revoking an acceptance would break R7 and R9 for every reader of the block. Rolling back to the oldest ledger would lose releases.
A successor already runs the jobs whose results are gone: on real processes, with 13 lost blocks, it published and verified 30 s after its submission.
A refusal alone would leave the survivors of a disaster with nothing, so `--allow-lost-results` overrides it.

## Found by a tester (a model) of this fix

One absent archive ended the whole comparison, because one handler covered all of them. Each is now read by itself, and the command names those that it could not read.
A site that does not vote, backed up after the voters, knew entries that no replica had, and stayed diverged. Its registry's log is now replayed too.

**Tests.** `tests/cli/test_backup_consistency.py`, and three in `tests/cli/test_backup.py`.

**Cost.** A restore with `--roll-back-ledger` replays nine ledgers and lists every store's archive. A restore reads the files that site storage already has.

**Not covered.** `restore` cannot find lost blocks if the sites' backups are in separate directories; `status` reports them after the start. A site that was never restored can be elected beside one rolled-back site before a third with a newer backup starts.
