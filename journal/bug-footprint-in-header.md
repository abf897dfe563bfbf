# A footprint in a table's header was not read

It was a known issue (W4), with an expected failure.

**How it showed.** A FITS table with `S_REGION` in its header, for 4 square degrees, was planned as a detector of 0.01 without a message.

**Cause.** The readers returned only columns.

**Fix.** They also return the header's keywords: of FITS, ECSV, IPAC and Parquet, a VOTable's `PARAM`s, and `KEY = VALUE` lines above a text header.
A keyword with a footprint column's name becomes a constant column, which the plan [covers or refuses](stated-geometry.md). `unchecked_columns` accepts its name.

| Option | Verdict |
| --- | --- |
| Treat keywords exactly as columns | Rejected. A header's region may be that of the whole table, and would silently enlarge an inferred detector. So it never determines the camera, and a column's outline supersedes it |
| Count a shape under any name, as for columns | Rejected. Archives record the query there, as in `POS = CIRCLE 150 2 5` |

**Cost.** A table whose header has the region of all its rows, and whose columns have no outline, is refused until that keyword is listed. Other tables pay one regular expression for each keyword.

**Test.** `tests/plan/test_header_geometry.py`.
