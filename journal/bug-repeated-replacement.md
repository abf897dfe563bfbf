# `replace-node` was refused at the last site

Found by an independent tester (a model) of operations, at 8314353.

**Cause.** The probe of the old machine was relayed by name through a site that had the new address, so the replacement answered.

**Fix.** If the new address accepts a direct connection and the old one does not, the replacement is running. The command then takes its incarnation instead of the next.

**Test.** `tests/deploy/test_replacement.py`.

**Cost.** With `--address`, up to 10 s more for the two probes.
