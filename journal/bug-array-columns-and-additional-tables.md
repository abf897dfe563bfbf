# An array column crashed `plan`, and an additional table needed commas (4.7)

**Found by** an independent tester (a model) of planning. A VOTable polygon gave a traceback, and a
tab-separated table with only `catalog_row` failed every patch job.

**Causes and fixes.** Variable-length cells stayed numpy arrays, and are now lists. `catalog_row` was not a recognised name, so no header was found; that also let
the value `Dec` become the header (4.2).

**Test.** `tests/tables/test_misreads.py`.

**Cost.** None.
