# 5.10: long-running commands kept a replaced address or a removed release

Found by an independent tester (a model) of operations.

**Symptoms.** After `replace-node --address`, the dashboard called the replacement down for ever. After a restore of the whole cluster,
`release serve` kept advertising a release that no longer existed.

**Causes.** Only `skyledger node` reread the cluster file. Readers took a lower ledger sequence for a lagging site, and only ever added releases.

**Fix.** Every command that connects rereads the cluster file. After a failed poll or a lower sequence, a reader loads the whole ledger again,
as soon as a site confirms that its copy is current. A lagging or cut-off site therefore never withdraws a release. The server's caches are keyed by root digest.

**Tests.** `tests/cli/test_reloading.py`, `tests/client/test_polling.py`.

**Limit.** A reader that was suspended for the whole restore, and until the new ledger had passed its sequence, sees neither sign. It still takes each campaign's release from the next change.

**Cost.** One full transfer of the ledger for each reader after an outage of its site.
