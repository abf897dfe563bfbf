# One table reader

Exposure tables and catalogs had a reader each. Both suppressed astropy's warnings and ignored most of what a file declares.
A catalog in radians published 0 rows, and an LDAC file with two extensions half of its rows.

## Design

A column holds whatever its library returns (a list, a masked array or an Arrow column), with its unit, UCD and description.
Planning takes Python values from it, and a catalog takes Arrow. Arrow for everything was rejected without a trial: it would
import pyarrow, and through it pandas, to read three lines of CSV.

Text has one header search and two tokenizers. The `csv` module handles comments, short rows and runs of spaces. From 1 MiB,
pyarrow reads a file in which every line is one row. A test runs both on the same files.

| Way to make warnings errors | Outcome |
| --- | --- |
| `warnings.catch_warnings` | Rejected: it swaps the filters of every thread |
| VOTable `verify="exception"` | Rejected: it also refuses a missing XML namespace, and covers one format |
| Permanent filters whose category matches only in the reading thread | Chosen, with a list of harmless messages. A user's thread that calls `catch_warnings` during a read can still displace them |

## Wrong guesses

- That every changed value warns. `1e39` in a VOTable `float` became infinity silently, because assignment to a masked array
  ignores overflow. The reader now compares the number of infinities with the number of `Inf` literals.
- That following the FITS standard for `TNULL` is enough. astropy writes the scaled value for unsigned columns, so its default
  fill value is recognised separately.
- That Arrow's safe cast keeps values. It turns 1e39 into a `float32` infinity, NaN into true, and the text `0xFF` into an `int8`.
- That a `SkyCoord`'s velocity components can be listed from its frame. That invented a radial velocity of 0, so velocities are refused.
- That VOTable warning W31 means a changed value. It refused astropy's own masked integer arrays.

## Cost

The first version, with the credential scan, took 31.0 s for the Parquet table below, against 29.3 s. Parsing plain numeric
columns in one pass reversed that. CPU seconds of `load_survey`, old and new side by side on a heavily loaded machine:

| Table | a5ad806 | Now |
| --- | --- | --- |
| Parquet, 2.2 million rows of 7 columns, one a URL | 31.2, 30.0, 29.9 | 23.9, 22.9, 23.4 |
| The same as CSV | 80.0, 79.2, 80.2 | 48.4, 50.3, 49.8 |
| SQLite, 216,233 simulated Rubin visits | 5.0, 4.8, 4.5 | 4.8, 4.1, 4.1 |

CSV catalogs are slower, because types are now inferred from text after tokenizing: 630 to 745 ms of CPU instead of 350 to 380
for 100,000 rows of 20 columns, and 58 to 72 ms instead of 17 for 2,000 rows. The larger table takes 68 to 80 ms as FITS
(42 to 65 before), and 26 ms as Parquet (22).
