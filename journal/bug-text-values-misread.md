# Three kinds of text value were misread

An independent tester (a model) of clients found these.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `010:30:00` under `RA (d:m:s)` became 157.5 degrees | The format in a name or unit was ignored | It states degrees | `test_sexagesimal_format_in_a_name_is_applied` |
| The list `7,10` in a tab-separated catalog or `job.row` became 7.1 | Every comma was a decimal mark | If numbers have points and no position has a comma, the column stays text | `test_comma_is_no_decimal_mark_beside_positions_with_points` |
| A declared integer column refused `3.0` | Arrow parses only digits | Zero decimals are removed, unless a float may have rounded the value | `test_declared_integer_accepts_zero_decimals` |

**Cost.** A file that mixes both decimal marks needs `catalog_columns` for its columns with commas. Zero decimals are removed value by value.
