# 5.4: `verify --root-digest` passes a partition whose footer hides its rows

**Found by** an independent tester (a model) of releases. A merged partition got another writer id and a null count equal to its row count. `verify` passed, and lsdb's cone search returned 0 of 12 rows.

**Cause.** A file may claim to come from another build of pyarrow, and then only its values, and the bounds that both files had, were compared.

**Fix.** `is_other_encoding` compares all that a footer tells a reader: keys, schema, row and value counts, bounds, null counts, sort order, page indexes, Bloom filters, and in `_metadata` the file paths.

**Tests.** `tests/release/test_derived_parquet.py`. Besides the null count, false bounds on long text, a `pandas` key, a false sort order and a changed path in `_metadata` had all passed.

**Wrong guess.** All statistics were expected to be independent of the build. Over 58 columns, pyarrow 18, 21 and 27 differ only in the null count of a required field inside a list,
so null counts of repeated columns are not compared. Neither are the statistics in page headers, which pyarrow does not expose.

**Cost.** A future pyarrow that writes other bounds, such as truncated ones for long text, would make `verify` fail across builds for such a table.
