# A list of targets in radians publishes if a patch keeps one misplaced row

**Found by** an independent tester (a model) of the [position check](bug-positions-in-another-unit.md). Every job returned the same 100 targets in radians.
The survey covered one of the misread positions, and the verified release had that one row.

**Cause.** One kept row exempted every job with the same digest, also those that had found the other 99 to be radians. A list that spans many fields was never suspected, because no job had most of it.

**Fix.** A suspected job is exempt only if the jobs with its digest keep at least half of the list. A job suspects radians or hours if every value is in that unit's range and any row would then be within reach.
A value outside the range rules the unit out, so a correct list that is mostly outside the survey usually still passes.

**Tests.** The two tests with `field_plan` in `tests/release/test_dropped_rows.py`.

**Not detected.** A list in another unit of which the survey covers at least half as misread: a correct list at those positions gives the same outputs.
A list in another frame, or a swapped one that spans many fields, if one row is kept: it looks like a correct list that is mostly outside the survey.

**Cost.** A correct list wholly below ra = 24.7, and mostly outside the survey, may need `allow_distant_rows`.
