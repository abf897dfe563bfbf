# A filesystem that reports no size counted as full

**Found by** an independent tester (a model) of [the free space reserve](bug-stores-fill-up.md).

**Symptom.** With site storage on a tmpfs without a limit, every site ran one shard at a time and reported little free space.

**Cause.** `statvfs` gives 0 total and 0 free blocks there, and only the second was read.

**Fix.** `Disk.get_free_bytes` returns None. A store's write probe, the spool's reserve and `cluster check` had the same mistake.

**Test.** `test_filesystem_without_a_size_is_not_full`.
