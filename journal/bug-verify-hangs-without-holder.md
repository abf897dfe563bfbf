# `release verify` never ended if a block had no holder

**Found by** an independent tester (a model) of the core, after both holders of some blocks were rebuilt with `--confirm-lost-blocks`.

**Cause.** A task runs at one of its block's holders, so this one was never started.

**Fix.** Such a task may run at any site, whose store then reports the files as lost. The other commands that use `release/fanout.py` share the fix.

**Test.** `test_verification_reports_a_block_without_holders`.
