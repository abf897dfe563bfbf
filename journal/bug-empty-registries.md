# 1.19: empty registries formed a new cluster beside the old stores

**Found by** an independent tester (a model) of the known limits. After a power loss, all registry nodes started before their volume was mounted. They installed their seeds, `campaign list` showed nothing, and the stores exited.

**Cause.** Formation asked only registry nodes whether they had ever started.

**Fix.** Each registry node also asks up to nine stores of its site, and waits while one has data. Stores start more slowly, so silence is no evidence:
a node that has started once leaves the file `used` in its seed, and then needs answers from most of those stores.
Deleting the seed was rejected, because wiping every node is the documented way to form a new cluster. Always waiting for stores was rejected, because a first start has never needed them.

**Test.** `test_empty_registries_form_no_cluster_beside_stores_with_data`.

**Cost.** A leftover store directory now delays a new cluster until it is emptied. With read-only seeds, only stores that already answer prevent one.
If the stores' directories are unmounted too, the start equals a wipe of every node, which only deleting `seeds/` rules out.
