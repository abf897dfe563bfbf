# DuckDB returned our `object_id` for a pipeline's `OBJECT_ID`

An independent tester (a model) of public bug reports found it in a verified release of b6e99315.

**Cause.** Reserved and repeated names were compared exactly, but DuckDB ignores case. With DuckDB I saw the same for a job's own `b` and `B`, and `dir` and `norder` took the values of the path.

**Fix.** Names are compared without case in each leaf, with its added columns, and wherever schemas merge. A job's `BAND` or `DETECTOR` that equals its key becomes that key's column.

**Wrong guess.** I expected `npix` to be hidden too, which would have refused SEP's catalogs. `Npix=` is part of a file name and no directory, and DuckDB returned the job's value. It stays allowed.

**Cost.** A pipeline with such names must rename a column, although pyarrow and lsdb tell them apart.

**Tests.** `test_catalog_that_would_be_misread_is_refused`, and three tests of letter case in `tests/worker/test_stage_tables.py` and `tests/pipeline/test_units.py`.
