# Beside 3.10: after an upgrade, a published release is refused

**Found by** an independent tester (a model) of the release fixes. 8131c54 published with 6 of 10 images excluded. This build's `release publish` and `release check` then exited with 3.

**Cause.** The fix of 3.10 lowered the exclusion limit, and the leader applied it before it looked for a committed release.

**Fix.** `find_release_problems` yields nothing for a published campaign. The stores' checks of dropped rows, reasons and external inputs already ran only before the commit. `release check` still confirms the replicas.

**Test.** `test_limit_does_not_apply_to_a_release_that_an_earlier_build_published`.

**Cost.** None.
