# B1950 positions were taken for ICRS if a column or `EPOCH` stated the equinox

A lead from an independent tester (a model), confirmed by a test. Images were planned, and objects published, up to 0.7 degrees from their position.

**Cause.** Only the keywords `RADESYS` and `EQUINOX`, `COOSYS` and the positions' names were checked.

**Fix.** `tables/frames.py` also checks those names as columns, unless the positions' own names state ICRS or J2000. `EPOCH` is more often a date of observation, such as 2016.0,
so it counts only without `EQUINOX` and as a standard equinox such as 1950. A catalog's `epoch` column may number images, and never counts.

**Tests.** `tests/plan/test_stated_values.py`, `tests/tables/test_reader.py` and `tests/pipeline/test_catalog_files.py`.

**Cost.** An exposure table with such a column is read once more. One whose dates in `epoch` are all exactly 1950 must rename the column.

**The first version compared text**, and so refused J2000 as `2.000000000000E+03` or as an astropy `Time`, which an independent tester (a model) found. The year is now parsed.
A column `epoch` of 1950 is still refused if the header states ICRS: the table contradicts itself if that is an equinox, and the message names the remedy.
