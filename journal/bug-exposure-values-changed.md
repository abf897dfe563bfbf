# Values of exposure tables were changed (4.6)

**Found by** an independent tester (a model) of planning. A generated SQLite `rotation` became 0, an integer above 2^63 was rounded, detector
`35.0000000000` became 0, and the region `NA` ran at the default site.

**Causes and fixes.** `table_info` omits generated columns, so `table_xinfo` is used. Large integers fell through to floats, and now stay exact. Zero decimals are
removed when the table is read; doing it in `parse_detector_name` would have changed how stored plans' names are looked up. `readable_at` values are matched before nulls.
Of the leads, floating-point ids that may have been rounded, and VizieR's truncation warning, are now refused.

**Tests.** `tests/plan/test_stated_values.py` and `tests/tables/test_misreads.py`.

**Cost.** Such ids and detectors change from text to integers, so a successor does not reuse their jobs.
