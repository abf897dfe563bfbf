# Beside 3.10: wrong positions publish in an additional table, or near the origin

**Found by** independent testers (models) of the release fixes. An additional table in radians, or in Galactic coordinates, kept none of its rows.
A catalog in radians of a 3 x 3 degree field at ra = dec = 0 kept 300 of 6,800. All three releases verified. A table with `catalog_row` could also publish its own `dec = 200`.

**Cause.** Publication saw only counts, and only those of `catalog`. Near the origin, radians give the counts of a correct catalog with one dense cluster.

**First attempt.** The worker failed a job with no row within reach of its images, if most would be as radians, as hours or swapped. That missed other frames.
It also failed a correct list of targets, which for some patch always looks like hours, and `on_exhausted = "exclude"` then removed those patches.

**Fix.** One job cannot decide, so it only records a `TableSummary` of each table: dropped rows, a digest of the positions, and the suspected unit. Publication first
sets aside the jobs whose digest is that of a job that keeps a row: they returned a list. It refuses any other suspected job, and applies the catalog's count of lost rows to every table.
An additional table may lose 8 more rows within reach, or one faint source on a border would refuse a nearly empty table. A dependent table's own `dec` beyond 90 degrees fails the attempt.

**Tests.** `tests/release/test_dropped_rows.py`, `tests/worker/test_positions.py`, and a case of `test_invalid_table_is_refused`.

**Not detected.** Wrong positions that still give each job a row in its patch, and additional tables of results from earlier builds.

**Cost.** Rows have version 4, and manifests four more columns, with about 13 bytes per patch job and table. With `tables`, publication reads the patch manifests once more.
A wrong unit no longer fails the first job: `jobs run` warns, `status` shows a catalog that loses nearly all rows, and publication refuses.
A list of targets wholly outside the survey, or that differs between jobs, may need `allow_distant_rows`.
