# Beside 3.10: one excluded patch refuses a correct catalog

**Found by** an independent tester (a model) of the release fixes. An excluded patch contained 50 of 150 rows, and the release was refused for 465 lost rows.

**Cause.** The fix of 3.10 assumed that a nearby patch keeps each correct row. An excluded patch keeps none, so each of its emptied neighbours counted the same 50.

**Fix.** Rows that are dropped within reach of an excluded patch do not count as lost, since it may contain any number.

**Tests.** `test_rows_of_an_excluded_patch_are_not_lost` and `test_lost_rows_equal_brute_force`.

**Cost.** Publication cannot detect wrong positions near an excluded patch. [The workers' check](bug-positions-in-another-unit.md) applies there too.
