# The rejoin marker's write hid a full disk

**Found by** an independent tester (a model) of c5327d4, which introduced it. A node with a blank ledger directory and no free inode appeared as `down or restoring its data; remedy: wait`.

**Cause.** The write is repeated before the ledger's group runs, and only the groups reported a full disk.

**Fix.** `RejoinMonitor` has a `pause_cause` too, which `status` shows. **Cost.** None.

**Test.** `test_status_names_a_full_disk_that_refuses_the_marker`.
