# A site without workers revoked blocks that needed none

**Found by** an independent tester (a model) of histories. A site had done all its jobs, its worker left, and a link cap delayed its receipts. A stall then revoked 3,955 jobs.

**Cause.** A stall gave up every unaccepted block, whatever the site lacked.

**Fix.** A site that lacks only workers keeps the blocks whose jobs are all done. A second timeout, for its stores, gives those up too.

**Test.** `test_site_without_workers_keeps_its_finished_blocks_until_its_stores_stall_too` in `tests/registry/test_reassignment.py`.

**Cost.** If a shard's patch jobs leave, its finished images cross a link instead of running again. Done jobs of unfinished blocks are still revoked.
