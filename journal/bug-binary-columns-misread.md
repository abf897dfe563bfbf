# FITS and Parquet columns were misread (4.5)

**Found by** an independent tester (a model) of planning. Scaled variable-length arrays, a short `TDIM` and implicit decimal points gave other values,
variable-length text became lists, and `raw/10` became `raw/1` in concatenated Parquet tables.

**Cause.** astropy does these without a warning. For Parquet it trusts the first table's `table::len`.

**Fix.** Variable-length text is joined, and Parquet text lengths are measured from the data. The other FITS cases are refused by name, because
correcting them would need a second FITS reader.

**Test.** `tests/tables/test_misreads.py`.

**Cost.** None beyond those refusals.
