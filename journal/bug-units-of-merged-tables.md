# Units were mixed, stale or dropped

Two independent testers (models), of graphs and of public bug reports, found three cases in verified releases of b6e99315.

| Case | Cause | Fix |
| --- | --- | --- |
| Band g returned `flux` in nJy and band r in mJy. One unit labelled both | Gathering concatenated tables whose `schema.equals`, which ignores metadata | The shortcut is gone: `unify_schemas` always runs, and its error names both jobs |
| A job replaced an input's `flux` in counts by nJy, and the release said `ct` | A leaf's footer has units by column name. Arrow copies it to every derived table, and the worker applied it | `read_table()` moves units to the fields, also astropy's and VOParquet's. A leaf's footer applies only to the unchanged file |
| An exposure table was exported without units | Its files had no Arrow schema | Release format 6 stores it, and `verify` compares it across builds of pyarrow |

Flat tables also got the default metadata of a catalog, so that any column `ra` was labelled `deg` in `index/`. They now get none.

**Options.** A shortcut with `check_metadata=True` would be correct today, but remains a second path. Without one, gathering 300 tables of 50 columns and 1,000 rows takes 0.5 s of CPU time, beside 1.4 s to decode them (one run).
For a job that opens a leaf with `pyarrow.parquet.read_table`, the worker cannot know whether a column was replaced. Storing the Arrow schema in leaves would tell, but changes every leaf's bytes.
Such a table now has the units that its fields show, which are none.

**Tests.** `tests/pipeline/test_units.py`, `test_flat_table_has_exactly_the_units_of_its_jobs` and `test_other_writer_must_store_the_same_units`.

**Reuse.** A successor reruns an earlier release's gathering stages, whatever it waives. Unless `reuse_versions` accepts them, it also reruns exposure and survey stages with tables, and stages that both read and return a table.
Rerunning every stage with a table would have repeated a survey's first stage for faults that need an unusual first row.
