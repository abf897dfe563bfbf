# Values of text tables shifted or were cut (4.3)

**Found by** an independent tester (a model) of planning. A declination of -27.2 became 1.2 after an empty cell between spaces,
-2 in a truncated row, and +27.2 below an IPAC bar. A second header swapped magnitudes, and 12,345 became 12.345.

**Cause.** Short rows were always padded, a `#` header was a comment, astropy ignores what is below a bar, and each comma was a decimal mark.

**Fix.** Each case is refused with its line or value. Refusing every short row between spaces, as the report suggested, would also refuse an
optional last column of notes, so a row may still omit text columns that follow a number. Likewise, two decimal marks are refused only if a value has exactly
three digits after one.

A cut inside the last field of delimited text leaves a valid table that lacks its last newline, as many editors save it. No reader can detect that.

**Test.** `tests/tables/test_misreads.py`.

**Cost.** A file that has another delimiter, and both `.` and `,`, is scanned once more in Python.

**Second round.** An independent tester (a model) of the fix showed that a second header with `2MASS_J` or `rad` still passed as a comment, and that
`# ra and dec are J2000` and a binning of `2,2` were refused. Prose is now recognised by its function words, and the positions' decimal mark is trusted.
