# Rows of text tables vanished (4.2)

**Found by** an independent tester (a model) of planning. Rows were dropped above a later line that was taken as the header,
between two comments with a `"`, and in ECSV if they started with `#`. The releases verified.

**Cause.** The header was the best match of 1,000 lines, and nothing examined the skipped ones. Comments passed through the CSV parser.

**Fix.** The search for the header ends at the first row. Every other line is classified, and one that could be a row or another header is refused by number.
A comment opens no quoted field, and a quote that encloses rows, as ditto marks do, is refused. Concatenated IPAC and Source Extractor tables had the same fault.
The property test then showed that the parser for large files took a reordered header as a row; it now leaves such files to the other parser.
`columns.rotation = ""` made the empty name a recognised one, so a unit row counted as a header.

**Test.** `tests/tables/test_misreads.py`.

**Cost.** A preamble that is itself a small table with a recognised column is refused.

**Second round.** An independent tester (a model) of the fix lost a row to ditto marks in the first column, and had a multi-line first field refused.
A record is now refused if two of its lines, without their quotes, are rows. That tester also found that an empty FITS ASCII table failed its job; it is now read.
