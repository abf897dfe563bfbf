# 19-digit ids in a catalog were rounded

**Found by** an independent tester (a model) of clients. 4295806720123456789 was published as a float, in a verified release, if its
column had a null beside one of astropy's masked columns, or the text `-99.0`.

**Causes.** One masked column sends the whole table through numpy, which has no null integer. Type inference falls from integers to `float64`.
The fixes of 4.5 and 4.6 had covered only text lengths and exposure tables.

**Fix.** A plain column with nulls is taken from Arrow, and a null inside an astropy object is refused. So is an inferred float that would round an integer.
A second tester showed that astropy infers the same way for Source Extractor and untyped IPAC text, which are now checked too.

**Test.** `tests/tables/test_misreads.py`.

**Cost.** One comparison for each inferred float.
