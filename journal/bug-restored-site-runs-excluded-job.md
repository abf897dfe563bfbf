# A restored site ran a job whose exclusion was confirmed

**Found by** an independent tester (a model) of the operator's tools. A site was backed up, one of its jobs was excluded, and the site was restored by the runbook while another site was off. The job ran, and the release had its result.

**Cause.** The runbook marks only the ledger's group. The site's registry elected a leader, which leased jobs from the backup's copy of the ledger. A later pause, fence or pipeline update was missed in the same way.

**Fix.** A node whose ledger directory is blank at its start is *rejoining* (`node/rejoin.py`), and as a leader it neither leases jobs nor reuses results. That ends once the site's copy has every decision that preceded the start,
or once a node of the site says that it is not rejoining. The second condition keeps a cut-off site working under a leader with a new disk (P3). Waiting for a confirmed read of the ledger would have stopped that site.

**Tests.** `tests/simulation/test_site_restore.py`.

**Cost.** A restored site starts no job until both other sites have been up once. A node's status has one more field.

## A node that started twice

**Found by** another independent tester (a model). One restored node started alone, and rebooted after its ledger replica had caught up. Its peers then started, and the site ran the excluded job.

**Cause.** The first fix derived the state from `ledger/initialized`, which returns when the replica votes, even if the site's registry has had no leader. We had judged that safe because the node, as a leader, copies the decisions first.
But it also told its blank peers that it was not rejoining. In the same way, a node that was killed during spool recovery kept its registry's old incarnation.

**Fix.** A node with a blank ledger directory stores `DATA/rejoining.INCARNATION` before the ledger's group runs. It removes the file once it is no longer rejoining and votes in the registry, whose log then has the incarnation.
The file lets a restart adopt only the incarnation in its name, so a replaced machine with the new cluster file gains nothing from it.

**Tests.** `tests/simulation/test_site_restore.py`.

**Cost.** Three fsyncs for each blank start. A restored node that reboots while it is rejoining needs the ledger's quorum again, unless a peer has finished.

**Failed attempt.** The first version read the marker in a thread, which changed every simulated schedule. One test then failed because it edits a lagging replica, and now waits. One exceeded its bound on started jobs (74 of 72, in `test_partial_reuse.py`),
and `test_campaign_finishes_with_small_disks[900000]` met the open bug 2.19. Both depend on their schedule. The node now lists that one directory before it starts its tasks.
