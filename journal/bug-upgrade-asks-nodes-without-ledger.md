# `cluster upgrade` fails with a grown registry or a site that does not vote

**Found by** an independent reviewer (a model), from reading. No release could show it: each one started at its own highest version,
so the command returned before it asked any node.

**Symptom.** With a simulated build that supports the next version, the command named every added node of a grown registry, and every
node of a fourth site, as `does not answer`, although they ran. No version could be committed.

**Cause.** The ledger's leader asks every registry node for `GET_MAX_VERSION`, but `LedgerServer` registered the handler, and only
members of the ledger have one.

**Fix.** `RegistryNode` serves it. Asking only members would have been wrong, because the other nodes apply entries of the new version too. No cost.

**Test.** `test_version_is_committed_with_a_grown_registry_and_a_site_that_does_not_vote` in `tests/simulation/test_upgrade.py`.
