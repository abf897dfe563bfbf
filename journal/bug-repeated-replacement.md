# `replace-node` was refused at the last site

Found by an independent tester (a model) of operations, at 8314353.

**Cause.** The probe of the old machine was relayed by name through a site that had the new address, so the replacement answered.

**Fix.** A node's description has its own address. If that is the new one, the replacement is running, and the command takes its incarnation instead of the next. No cost.

**Failed attempt.** Comparing direct TCP connections to both addresses: the kernel of a hung old machine still accepts them.

**Test.** `tests/deploy/test_replacement.py`.
