# A foreign directory at the first upgrade deleted a release (1.2)

**Found by** independent testers (models) of known faults and of durability. A rehearsal's backup in place of one registry
directory got the real cluster's id from `cluster upgrade`, won the ledger's election, and made all sites delete a published release.
Separately, a power loss removed the `NAME.upgraded` markers that refuse later unstamped backups.

**Cause.** The id is derived from the CAs, which two clusters can share. The markers were never fsynced.

**Fix.** The ledger's log already holds random 63-bit nonces, and a snapshot keeps each member's latest. Two logs share one only if they
are of one cluster. `cluster upgrade` marks a registry's stamp as unconfirmed, and the node starts no Raft group until a confirmed peer, or
a majority at two sites, shares a nonce with it. It exits with code 4 once such a majority is confirmed without it. A machine that
holds such a majority itself refuses the directory before it stamps anything. Markers are fsynced, and a repeated command restores them.

| Option | Why not |
| --- | --- |
| Compare terms and indexes with peers | Two clusters have equal pairs by chance, and a lagging log differs from a compacted one |
| Confirm within one site | Two foreign directories would outvote the real one |
| Set the directory aside and start blank | A node never changes a directory that it refuses, since the operator may have restored the wrong ones |

A store's directory has no such evidence. Its files are named by digest, so a foreign one counts as one lost store.
After a reboot of all machines, the site of a refused node waits until that node is emptied and started, as for any missing node.

**Tests.** `tests/deploy/test_confirmation.py` and `test_durability.py`.

**Cost.** One more call, only at the first start after an upgrade from a5ad806. That start needs two sites.

**Second round.** An independent tester (a model) restored a rehearsal that had itself been upgraded, and so had the same id and was confirmed.
`cluster upgrade` now makes a directory unconfirmed again if it has the derived id and no marker.

**Third round.** Such a backup was still accepted if it was restored after the real cluster's upgrade. Confirming at every start would refuse the cluster's own old disks, whose nonces compaction has removed.
A new id would move the site storage's paths, and needs consensus before Raft starts. Instead each registry node draws a random token, and records those of a ledger quorum that shares its nonces, or copies a matching peer's set.
Quorums intersect, so two nodes of one cluster always share a token, and `HELLO` compares the sets. Stores copy the set of a quorum.

A cluster that an earlier build upgraded gets its tokens while it runs, because its first upgraded site has no quorum. Until then a node sends its nonces in `HELLO`.
It saves them in `stamp.nonces`, so that the backup from before this build still matches.

This costs two stamp fields, and a first start of the stores that waits for two sites. Nodes refuse each other for about a second while they adopt tokens.
In a cluster with a derived id, an earlier build's backup is refused if it shares no nonce with the ledger at this build's first start or since.

**Fourth round.** An independent tester (a model) restored all registry nodes from a backup of 8131c54. They drew new tokens, and every store exited and advised an empty directory.
A cluster that an earlier build stamped now also records its replicated nonces as tokens, at most the lowest 128, by which its stores recognize the restored nodes. They therefore also accept a rehearsal on a copy of that data, until a ledger quorum stops it.
A first version let registry nodes match by nonces too. Two restored sites then admitted the third, whose log had diverged, and their six nodes exited with `conflicts with committed index`.
The third site's registry nodes therefore stay refused, and their message says to restore the same backup.
A backup without a common nonce, or of a5ad806, cannot be told from a rehearsal. Its stores still exit, and their message says how to stamp them again with their files. No refusal advises deleting data.
Tests: `test_quorum_restored_from_a_backup_without_tokens_accepts_stores_and_no_diverged_ledger` and `test_store_with_other_tokens_...`.

**Fifth round.** A rehearsal on a copy of the cluster's own data shares its older nonces, so it was confirmed, and passed its tokens to a cluster that had none.

- A node logs its nonce before it sends it. A peer therefore no longer confirms a ledger that has committed a nonce which that peer never drew. A peer that only lags still confirms it.
- A node adopts tokens from a quorum, from a majority of one site whose ledger it does not contradict, or if they include the token of a node that still waits.

Requiring a quorum for every adoption was rejected, because the third site would wait whenever only one other site is up. Requiring peers to hold all committed nonces would make a lagging site block the start.
A store needed no change: it deletes only on a fact about a named campaign, never because a ledger lacks one.

The cost is that one confirmed peer no longer suffices. Tests: the two `rehearsal_on_copied_data` tests and `test_old_disks_of_the_cluster_are_confirmed`. On real processes, one directory of a
rehearsal that ran a5ad806, 8131c54 or this build, and had cancelled the campaign, exited with code 4, and the release kept every file.

**Sixth round.** An independent tester (a model) of the core found two regressions of that rule, when only one holder of the tokens was up. The others distrusted it and drew a disjoint set,
which refused every node with the current ledger, or they waited for a lost site.

- The holder's log is now compared with every reply. Its tokens are adopted if a quorum's logs are consistent with it, and ignored only if a quorum's are not. In between, no set is drawn.
- A draw needs R12's quorum: f+1 voters, by their runtime files, or all nodes of a site. A bare majority could consist of a restored node and one that was down, if the holder started a moment later. That was so before the fifth round too.

Any two drawing quorums therefore share a node that kept its token, or the later one hears a holder. Tests: the three with `holder` in their names.

The cost is that after a reboot, the first start needs all registry nodes of two sites, as the ledger does anyway.

**Limits.** A rehearsal that ran only part of the registry nodes can look exactly like the cluster with old disks. If the nodes that it left out form a quorum with its directory, its tokens are adopted.
If it ran two whole sites, the cluster has one of them and the third, and has not run since the copy, the nodes wait and name the directory.
A whole site with a rehearsal's directories and tokens exceeds the fault budget. To a site that has not run since the copy and sees no third site, it looks like one that was upgraded earlier.
A copy of data that is already stamped is covered only by [R12.9](bug-diverged-logs.md).
