# A drained site got every block if it had the only share

**Found by** an independent tester (a model) of the operator's tools. The site was off, so the campaign waited for its fence.

**Cause.** `submit` used all shares if none belonged to a site in service.

**Fix.** The sites in service then get equal shares. Reassignment ignores shares, and would have moved the blocks there. It has no cost.

**Test.** `test_a_drained_site_gets_no_block_even_if_it_has_the_only_share` in `tests/simulation/test_operations.py`.
