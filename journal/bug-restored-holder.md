# 1.7: a restored site counted as holding a release that it lacked

**Found by** two independent testers (models), of storage and operations. After a whole site was restored from a backup older than a release, files of it stayed at one site, with no problem in `status`.

**Cause.** Repair took the site's own receipts as the list of its replicas, and the other sites took the ledger's holders. The backup had no receipts.
Campaigns that the site learned after its audit had begun were not audited either.

**Fix.** The ledger's holders bind the site (`registry/holdings.py`). A block that enters its copy of the ledger without a matching local seal or receipt is audited, and shown until then.
A new leader checks every campaign, so a failover cannot forget such a block.

**Tests.** `test_holder_without_receipts_fetches_its_replicas` and `test_restored_site_checks_an_accepted_block_that_it_has_not_sealed`.

**Cost.** None beyond that of [1.4](bug-hidden-repair.md).
