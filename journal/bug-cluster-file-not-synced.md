# A power loss after `replace-node` emptied the cluster file (1.15)

**Found by** an independent tester (a model) of durability. On XFS the file had 0 bytes; on ext4 and btrfs the edit was undone.

**Cause.** Neither the new file nor its directory was fsynced.

**Fix.** Both are. The temporary file no longer has the name `cluster.toml.new`, which overwrote a user's draft.
Certificates had the same mistake for their directories, and the upgrade's markers for both.

**Test.** `tests/deploy/test_durability.py`.

**Cost.** Two fsyncs for `replace-node`, and three for each new certificate or key.
