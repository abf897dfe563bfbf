# fastparquet could not read lists and nullable booleans

Found by an independent tester (a model) of pipelines and readers, with fastparquet 2026.11.0.

**Cause.** No writer named a data page version, and pyarrow 27 defaults to 2.0 where earlier versions had 1.0.

**Fix.** Leaves, manifests and the derived files of release format 6 have pages of version 1.

**Wrong on the way.** I first applied it to every derived file. That changed the writer id and the bytes of each earlier release's export, which the upgrade test caught.
The new id also moved `test_changed_byte_fails` onto a byte of the id itself, where a change with new checksums is a valid file of another pyarrow. The test now draws again there.

**Test.** `test_data_pages_have_the_first_version` in `tests/release/test_encodings.py`.

**Cost.** Not measured. fastparquet returns None for lists of text with either version.
