# An upgrade makes publication refuse a correct list of targets

**Found by** an independent tester (a model) of the [position check](bug-positions-in-another-unit.md). The jobs that kept an additional table's three targets finished under 8131c54,
and the others under this build. The refusal was permanent, although either build alone published.

**Cause.** Earlier rows have no position digest, so no job that kept a row matched the later jobs, whose rows counted as lost.

**Fix.** In an additional table, the rows of jobs without a digest count for any digest that several jobs share, or that is the only one. Skipping the check would miss a unit that a later pipeline version gets wrong.
For the catalog, earlier rows have the number of returned rows. They join a list of that size if at least two jobs have a digest, and all the same one.

**Tests.** The three tests of jobs "without summaries" in `tests/release/test_dropped_rows.py`.

**Cost.** None in speed or format. A list in `catalog` that only earlier builds returned still needs `allow_distant_rows`: its positions were not recorded, and its counts are also those of radians near the origin.
