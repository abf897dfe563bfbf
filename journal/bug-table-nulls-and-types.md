# Five more table files were misread

Found by an independent tester (a model) of clients, at 8314353.

| Symptom | Cause | Fix |
| --- | --- | --- |
| With a delimiter after the header's `#`, `ra` was read as the id | The empty first name counted as a column, and every row as omitting its last | Refused if no row has a last value. `#` above row numbers still works |
| An empty integer became 0 in VOTable 1.1 and 1.2, and under a blank `TNULL` | astropy's W49 was listed as harmless, and a blank `TNULL` as absent | Such a VOTable is parsed as 1.3; the keyword's presence counts |
| Text converted from FITS to Parquet reached jobs as hexadecimal | astropy stores it as bytes, and declares it as text only in the footer | The declaration is applied |
| A `Time` in FITS was a pair of numbers | astropy converts it only with `astropy_native`, which also converts other columns | Two-part Julian dates with a time scale are converted |
| One `inf` made a column of `job.row` text | The number pattern lacked it, and `.5` | It is None, as in typed formats |

**Test.** `tests/tables/test_misreads.py`.

**Cost.** A table with a `#` column and an empty last column is refused. The third and fourth fix change a catalog's schema.

A tester (a model) of this fix found that astropy also declares raw bytes as text, so the third fix refused a column of checksums. Bytes that are not UTF-8 now stay bytes.
