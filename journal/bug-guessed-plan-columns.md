# The plan took the wrong column, or none

Three independent testers (models), of public bug reports, of graphs and of suspected bugs, found these at b6e99315.

| Case | Cause | Fix |
| --- | --- | --- |
| With filters in `filtercode`, a `patch_band` stage stacked all of them | The band was optional, whatever the stages | With such a stage or a `{band}` placeholder, an absent or incomplete band is refused. So is a `band` that a `filter` column subdivides |
| With `ccdVisitId` and `visitId`, each exposure job read one image | The visit was preferred only for a mosaic | With an exposure stage, an id that is an image's is refused, and so is an exposure with two bands |
| A polygon in the omitted column `extra` gave 1 patch instead of 11 | Only names identified a footprint | The first 1,000 rows of every other column are scanned for named shapes and WCS keywords |

**Options.** Choosing `visitId` automatically needs no key, but then adding an exposure stage would change every exposure id of a successor.
Reading all columns whole would defeat `keep_columns`, which bounds the memory of planning.

**Cost.** A table without bands needs `columns = { band = "" }` for such stages. A table with unrecognised columns is opened once more: for 1,000 rows of text, Parquet or SQLite, and whole in astropy's formats.
A footprint that only a file's header states is still not read.

**Test.** `tests/plan/test_stage_keys.py`.
