# Section 3, leads: a pandas RangeIndex, and `select_jobs` with booleans

**Found by** an independent tester (a model) of workers, by reading. Tests confirmed both.

**`PatchBatch.select_jobs([False, True, True])`** masked the columns, but indexed the list of inputs with 0 and 1, so jobs got other patches' images.
`ImageBatch` raised `TypeError` for any list. Both now convert a selection to indexes first. Test: `tests/pipeline/test_select_jobs.py`.

**A named `RangeIndex`** exists only in an Arrow table's metadata, which `sort_by` and `take` keep. Its values were then attached
in the old order, so rows got each other's ids. A table does not show whether it was reordered, so a returned table
of several rows with such an index now fails, and the message names `preserve_index=True`.
Test: `test_range_index_that_may_predate_a_sort_is_refused`.

A Parquet file keeps its range index. `DataFrame.to_parquet` writes those files, and pandas reads them the same way.

**Cost.** A function that returns such a table unsorted needs that argument too.

**Open.** An independent tester (a model) published wrong ids from a Parquet file of a sorted Arrow table (`tests/known_bugs/test_pipelines.py`).
Such a file has the same metadata as one from `DataFrame.to_parquet`, so refusing it would refuse those too.
