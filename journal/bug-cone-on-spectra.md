# A cone of one row took 1.3 GiB

**Found by** an independent tester (a model) of clients, at 9b0c7c3, with `--cache-mib 128` and a leaf of 8,000 spectra of 7,781 values.

**Cause.** Only the number of rows limited a row group, and the server decodes whole groups.

**Fix.** A leaf also has one group for each 8 MiB of its text and arrays. The tester's server then peaked at 210 MiB.

**Not fixed.** Stored leaves keep their groups, and a leaf's rows are divided evenly, whatever their sizes. Decoding part of a group would bypass both caches, whose unit it is.

**Test.** `test_row_groups_of_array_columns_are_bounded_in_bytes`. The rest is an expected failure in `tests/known_bugs/test_catalog_server.py`.

**Cost.** Such leaves have larger footers. Other leaves keep their bytes.
