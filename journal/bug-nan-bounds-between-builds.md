# Builds of pyarrow reject each other's exports if a column has only NaN or infinity

**Found by** an independent tester (a model) of releases. `verify` reported a changed `per_partition_statistics.parquet` in an intact export.

**Cause.** `min_max` of only NaN is (inf, -inf) in pyarrow 21 and (NaN, NaN) in 27. Testing the other direction showed a second difference:
in a footer, 21 gives a column of only `inf` the largest finite value as its minimum, and 27 gives `inf`.

**Fix.** `verify` accepts both forms of each from another build. Writing one form would have made the same build reject its existing exports, whose bytes it compares.

**Tests.** The two `test_builds_may_*` tests in `tests/release/test_derived_parquet.py`.

**Cost.** A statistics file of another build that does not match is compared a second time.
