# A lone site accepted a block whose copies were lost

**Found by** an independent tester (a model) of suspected bugs. Both stores with a block's packs lost their disks, and its last job finished before the second had returned. The block was sealed and accepted, and its readers were blocked for good.

**Cause.** A second site's receipt proves that it has read the files. A lone site issued its own receipt with the seal, which reads only rows. The audit would have had the block redone, but could not prove the loss while a store was down.

**Fix.** Each seal of such a campaign starts a check of the block, and a checkpoint leaves out every block that the audit has not confirmed. That covers a loss between the seal and the checkpoint too, which one check before the receipt would not.

**Cost.** One check of headers for each block. A lone site accepts nothing while a store is down, until its copies are replaced after 20 s.

**Test.** `test_lone_site_recomputes_a_block_whose_packs_are_lost_before_its_seal`.
