# One timestamp made a cone's reply malformed

**Found by** an independent tester (a model) of clients, at d773525, with the largest int64 as a marker of an unknown time.

**Cause.** Arrow formats a time beyond the year 32767 as `<value out of range: N>`, and the server did not escape times. With a time zone, Arrow writes a wrong date instead.

**Fix.** Both give that text, escaped. The first fix left the wrong date inside lists, structs and maps, as a second tester (a model) saw. Those now give that text too.

**Test.** `test_time_beyond_the_calendar_is_well_formed_and_not_another_date` and `test_nested_zoned_time_beyond_the_calendar_is_not_another_date`.

**Cost.** A column with a time zone is formatted twice.
