# Merging small packs filled the stores (L3)

**Found by** an independent tester (a model) of packs.

**Symptom.** With one-slot workers, and a shard that needed 70% of its site's stores, no job was ever accepted. One worker with 20 slots finished the same campaign.

**Cause.** Sealing concatenated a block's small packs whatever the free space. The originals stay until the block is accepted, which needs its readers, which then had no space.

**Options.** Merging while the reserve remains would let the early blocks take a quarter of the space, which is too much for a shard that needs 70% and more for its readers (by calculation). A store cannot decide alone, because it knows only its own disk.

**Fix.** The leader allows merging only while the site's free space is ten times all campaigns' unaccepted bytes, and ten times the block's. A new leader allows none until it has heard enough stores.

**Cost.** A site with less free space keeps one file for each small completion.

**Test.** `test_merging_takes_little_of_the_space_of_stores_that_the_results_nearly_fill`.

**Still open.** Borders and other sites' copies ignore the reserve, and space can fall faster than a heartbeat reports it ([2.19](bug-stores-fill-up.md)).
