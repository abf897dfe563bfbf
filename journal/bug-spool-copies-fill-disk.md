# Copies of a down holder's spool filled a disk (regression from the fix of 1.9)

**Found by** an independent tester (a model), on the leadership fixes.

**Symptom.** One of three registry nodes crashed. Another copied its spool files until `ENOSPC`, and its log then paused. The site had no quorum,
and 0 of 962 jobs were accepted.

**Cause.** The [extra copies](bug-spool-holder-votes-without-files.md) could use all free space. They were deleted only after acceptance, which needs the log.

**Fix.** A node makes them only while 1 GB is free, and `status` names it otherwise. Below 0.5 GB it deletes them, except those that an entry
assigns to it or that a worker has since sent to it. Restores of its own files have no such limit.

**Tests.** `test_copies_of_a_down_holders_files_do_not_fill_a_disk` in `tests/simulation/test_spool.py` fails without the fix.
The next test there requires that a file with a receipt is kept.

**Cost.** With under 1 GB free, a down holder's files get no extra copy. The list of extra copies is in memory, so those made before a restart
stay until their block is accepted or revoked.
