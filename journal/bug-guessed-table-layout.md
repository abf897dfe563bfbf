# A job's text table lost rows and columns

An independent tester (a model) of public bug reports found three cases in verified releases of b6e99315. A row named `ra` became the header, and 2 of 5 rows were published.
A tab-separated table became one column. The first row of a file without a header became its names.

**Cause.** The reader took the line and the delimiter with the most position names, and otherwise the first line and a comma. An exposure or survey table has no such names.
Reading found more guesses: a first row such as `H,good` became units, a catalog of one row without a header became empty, a lone row of NaN and the labels of `describe()` were dropped,
and positions chose among the tables of a FITS file.

**Fix.** The worker tells the reader which names the stage requires. Without any, `tables/output_header.py` uses the declared columns, or else the file's structure.
A line is skipped as a title or as units only if numbers below prove it. Anything else that is ambiguous fails the attempt, and declaring the columns resolves it.

**Wrong guesses.** My first version accepted any text that starts with a digit as a number. The header of a file with semicolons and decimal commas then passed for a title of a comma-separated one.
It also kept every line of bare delimiters as a row of nulls, which added rows to a file with trailing empty ones. Such a line is now a row only if it is the only one.

**Cost.** Some files that were read correctly by chance are refused, such as a comment with as many fields as a header above text. Nothing can detect a missing header above rows of only text.

**Test.** `tests/tables/test_output_header.py`, in which 1,500 random tables are read whole or refused.

## Found by a tester (a model) of this fix

A row of nulls in a tab-separated table was skipped as an empty line, because the test stripped tabs.

One column whose values all have `|`, `;` or a space is refused, although the earlier reader took it. Those bytes are also a title above a table of text, which must not become one column.
The refusal stays, and now names both readings and the remedies.

`flags`, `SAT|CR`, `1|2` was still read as a title and two columns, because a name above a number seemed to prove a header. It does not: a writer of one column produces the same bytes.
A title now also needs what no such writer produces: trailing delimiters, or an empty line, ruler or comment below it. The cost is that `Title`, `visit,zp`, `101,25.5` is refused, with both readings and the remedies.
Exempting commas was rejected, since a writer of tab-separated text does not quote them.
