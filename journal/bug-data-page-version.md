# fastparquet could not read lists and nullable booleans

Found by an independent tester (a model) of pipelines and readers, with fastparquet 2026.11.0.

**Cause.** No writer named a data page version, and pyarrow 27 defaults to 2.0 where earlier versions had 1.0.

**Fix.** Every file of a release has pages of version 1. A derived file's writer id covers the change, so `verify` compares earlier files by their values.

**Test.** `test_data_pages_have_the_first_version` in `tests/release/test_encodings.py`.

**Cost.** Not measured. fastparquet returns None for lists of text with either version.
