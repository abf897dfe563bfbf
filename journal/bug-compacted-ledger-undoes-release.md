# A compacted ledger replaced the one that was restored, and undid a release

**Found by** an independent tester (a model) of backups, and a second one who followed its lead.

**Symptom.** Two sites were restored with `--roll-back-ledger` and published dr1. The third returned with a log that had been compacted. It was not
reported as diverged, won the election and replaced their ledger, and dr1 was published again with another root digest. In the other direction,
a backup of an abandoned history joined a compacted ledger, and its site kept the abandoned plan. `cluster check` passed both times.

**Cause.** Five comparisons used a position without its history:

| Comparison | Used | Now |
| --- | --- | --- |
| A peer's commit index below a Raft snapshot | The term | The snapshot keeps every change of the fingerprint |
| A snapshot that arrives before the leader has heard from its receiver | Nothing | The receiver looks up its own fingerprint in the snapshot |
| A voting site's copy against the ledger, and every site's proposals | An integer, or nothing | The leader's token, as in the reads of a site that does not vote. `READ_SEQUENCE` is gone |
| The end of a rejoin | An integer | The ledger confirms the position of the copy that has caught up |
| A dashboard's or catalog server's copy | An integer | Every delta has the tokens from its base on |

**Options.**

- Snapshots that earlier builds wrote have no history, and a backup from before the upgrade is the likeliest one to be restored. Refusing every peer
  behind such a snapshot would refuse nodes that merely lag. Instead the new build gives each entry with nonces a payload of one byte. An earlier build's snapshot covers no such
  entry, so a peer that has committed one below it has diverged. The same rule refuses a peer that is over 100,000 elections behind, which bounds the history.
- Checking the ledger's tokens in `LedgerMachine.restore` would come after Raft has deleted the entries, and would not cover registries.
- Readers could reload at every change of the ledger's leader, with no change to deltas. That would reset the dashboard's rates, and transfer every record, at each election.

My first version of the rejoin was safe, but `status` advised starting the other sites: a closed gate hid every other problem. The gate now has the divergence.

**Cost.** About 20 bytes in each snapshot for each election or cold start, one byte in each Raft message, and about 12 bytes in each delta and proposal. Snapshot files have version 2.

**Limit.** If both histories ended under an earlier release, and one was compacted there, Raft compares only terms. The sites' copies are still compared.

**Tests.** `tests/raft/test_divergence.py` forks a history and compacts either side at every index. Also `tests/simulation/test_divergence.py` and `tests/client/test_polling.py`.
The mutation that drops a snapshot's nonces ends in a stall again, as it did before fingerprints were derived from them.
