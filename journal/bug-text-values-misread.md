# Three kinds of text value were misread

An independent tester (a model) of clients found these.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `010:30:00` under `RA (d:m:s)` became 157.5 degrees | The format in a name or unit was ignored | It states degrees | `test_sexagesimal_format_in_a_name_is_applied` |
| The list `7,10` in a tab-separated catalog or `job.row` became 7.1 | Every comma was a decimal mark | If numbers have points and no position has a comma, the column stays text | `test_comma_is_no_decimal_mark_beside_positions_with_points` |
| A declared integer column refused `3.0` | Arrow parses only digits | Zero decimals are removed, unless a float may have rounded the value | `test_declared_integer_accepts_zero_decimals` |

**Cost.** A file that mixes both decimal marks needs `catalog_columns` for its columns with commas. Zero decimals are removed value by value.

**Second round.** An independent tester (a model) of these fixes found three more. The first was a regression of the third fix.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A declared integer `12,000` in an additional table became 12 | No position shows that table's decimal mark | It is refused, as is `12.000` | `test_table_without_positions_refuses_an_integer_that_may_be_grouped` |
| `7,10` became 7.1 there | The same | It stays text, unless it is declared a float or semicolons delimit the table | `test_table_without_positions_keeps_a_comma_list` |
| `RA (d/m/s)` and `RA (deg:arcmin:arcsec)` were hours | Few separators and names were known | Any separator, and the units' names | `test_sexagesimal_format_in_a_name_is_applied` |

The cost is that such a table's floats with decimal commas need `table_columns`. Taking the catalog's mark was rejected, since a FITS or Parquet catalog has none.
