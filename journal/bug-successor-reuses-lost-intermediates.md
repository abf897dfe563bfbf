# A successor reused jobs whose unpublished outputs were gone

An independent tester (a model) of the operator's tools retired a site and submitted a successor. It reused that site's 14 patch jobs where their catalogs were, and `jobs get` of their unpublished coadds failed for good.
Another, of the core, rebuilt a site. `submit --dry-run` counted its image jobs as reused, and they ran.

## Cause

Both assumed that a block's owner still has its unpublished outputs. The match never required an INTERMEDIATE pack, and the estimate compared only site names.

## Fix

A successor with `keep_intermediates` requires such a pack at its own site, unless another site owns the pack's block and is still its first holder. Retiring or rebuilding removes a site from the holders, and it returns at the end of the list.
The pack's own block decides, since the source may have reused it from an earlier campaign. The dry run uses the same test.

Requiring every pack locally would be simpler, but a successor after a drain would recompute all of that site's patches. Storing the owner's incarnation would need a new field, which earlier records lack.

## Limits

The ledger does not know of a pack that another site's stores have lost. A rebuilt owner is the first holder again once all the others were removed too; its own matches then still find the pack missing, but other sites and the dry run do not.

## Cost

One query to the leader for each campaign whose INTERMEDIATE packs a source block names. Jobs whose packs their own site has lost now run again.

## Tests

`tests/simulation/test_reused_pack_repair.py`. `test_absent_unread_outputs_do_not_block_readers_while_a_store_is_down` expected the reuse of such jobs. Its successor now keeps no intermediates, so it still reuses them, and shows the same wait.
