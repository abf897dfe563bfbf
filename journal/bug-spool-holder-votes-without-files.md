# A spool holder voted without its files (1.9)

**Found by** an independent tester (a model), on histories, from a documented limit. The read error was that tester's lead.

**Symptoms.**

1. A holder restarted without its spool, but with its runtime directory, and voted at once. The other holder was then wiped, and 737 done jobs were revoked.
2. Rows had one copy for as long as a holder was down. If that copy was corrupt, the block waited.
3. Ten seconds of `EIO` at the holders revoked done jobs whose files were intact (shown in the simulation).

**Causes.** A warm restart checked only the log. Only holders ever stored a file. One failed read removed a file from the index for good, and its holder then answered that it had none.

**Fix.**

1. Each durable file has a marker in the runtime directory. A start verifies the marked files, and takes a new nonce if one is not intact. The node then restores before it votes.
   Checking against the log was rejected: it misses a receipt whose report is not committed yet, and only a new nonce voids that.
2. After a holder has been down for 10 s, the other nodes copy its files. The copies are not recorded; reads try the holders and then the others.
3. A damaged file stays in the index and is read again. `EIO` counts as a loss only after 10 minutes. The node rewrites the file from another copy meanwhile.

**Tests.** In `tests/simulation/test_spool.py`: `test_holder_that_restarts_without_its_files_restores_them_before_it_votes`,
`test_rows_get_another_copy_while_a_holder_is_down` and `test_transient_read_errors_lose_no_file`.

**Cost.** A warm restart reads the whole spool before the node joins its site's group. One with a damaged file counts as a reboot, so it waits if f other nodes are down.
Each spool file takes one inode in the runtime directory. The first start after the upgrade has no markers, so it checks nothing. No format changed.
