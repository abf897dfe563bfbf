# Section 3, leads: a pandas RangeIndex, and `select_jobs` with booleans

**Found by** an independent tester (a model) of workers, by reading. Tests confirmed both.

**`PatchBatch.select_jobs([False, True, True])`** masked the columns, but indexed the list of inputs with 0 and 1, so jobs got other patches' images.
`ImageBatch` raised `TypeError` for any list. Both now convert a selection to indexes first. Test: `tests/pipeline/test_select_jobs.py`.

**A named `RangeIndex`** exists only in an Arrow table's metadata, which `sort_by` and `take` keep. Its values were then attached
in the old order, so rows got each other's ids. A first fix refused every returned table with such an index. An independent tester (a model) then showed
that this refused unsorted tables, and that a Parquet file of a sorted table still gave wrong ids.

That file can equal, byte for byte, one that `DataFrame.to_parquet` wrote for other data, so no reader can tell them apart. In a patch function's process,
`from_pandas` now adds a digest of the rows to the metadata, and the index applies if they still match (`tables/range_indexes.py`). Any other table of several rows
with such an index is refused, exposure tables included, and the message names `index=True`.
Tests: `tests/worker/test_range_indexes.py` and `test_named_range_index_must_be_stored_as_a_column`.

**Rejected.** Making `from_pandas` store the index as a column would change the tables that the function itself uses.

**Cost.** A command or an exposure table needs `index=True` even if nothing was sorted. A function's table with such an index is encoded twice more.
