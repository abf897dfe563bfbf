# A lead of section 5: a merged partition of list columns cannot be exported

**Found by** an independent tester (a model) of releases, by reading. Encoding 33 leaves, each with a list column of 64 MiB of zeros, raised `offset overflow while concatenating arrays`.
A second one, of clients, then showed it on a real cluster with a struct column: the export failed, and the server answered 500.

**Cause.** Partitions are chosen by compressed size, and their rows were joined into one Arrow array, whose offsets have 32 bits.

**Fix.** If the rows cannot be joined, each leaf gets its own row groups. Other files keep their bytes. `verify` compares another build's file one row group at a time.

**Test.** `test_list_column_of_over_2_gib_is_encoded`.

**Cost.** None. A partition is still decoded whole, so one that compresses extremely well needs that much memory. Bounding it needs decoded sizes in the manifests.
