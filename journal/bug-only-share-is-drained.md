# A drained site got every block if it had the only share

**Found by** an independent tester (a model) of the operator's tools. The site was off, so the campaign waited for its fence.

**Cause.** `submit` used all shares if none belonged to a site in service.

**Fix.** The connected sites in service then get equal shares; if some of them have workers, only those do. Reassignment ignores shares, and would have moved the blocks there.
The first version included silent sites, so the campaign waited for their fence, as a second tester (a model) found. The fix has no known cost.

**Test.** `test_a_drained_site_gets_no_block_even_if_it_has_the_only_share` and `test_a_silent_site_does_not_replace_a_drained_one` in `tests/simulation/test_operations.py`.
