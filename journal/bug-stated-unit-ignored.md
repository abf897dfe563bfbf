# A stated unit or frame was ignored (4.4)

**Found by** an independent tester (a model) of planning. `RA (decimal hours)` was read as degrees, B1950 positions as ICRS, and a
`pixelScale` in arcminutes as arcseconds. A `#` shifted a row of units. One declination of -1.5708 made a table in radians pass as degrees.

**Cause.** Only an exact suffix counted as a unit, frames were looked for in one place for each format, and the test for radians had no slack.

**Fix.** Unit words are found anywhere in a suffix and at a name's end, and an unknown suffix needs `angle_unit`. Frames are also read from the primary
header, a `GROUP` and the name. Three leads were real too: a rotation without a unit beside radians, `10:30:00` in a column that states degrees,
and `xSize` preferred to a footprint in a table without a rotation. Rows by detector that have only the boresight are now refused even if each has its own id.
A first version refused any angle without a unit beside radians; a declination of 30 cannot be one, and an existing test showed that.

**Tests.** `tests/plan/test_stated_values.py` and `tests/tables/test_misreads.py`.

**Cost.** A survey in degrees within 7 by 1.7 degrees of (0, 0) needs `angle_unit`.

**Second round.** An independent tester (a model) found two regressions in the fix: `RA_H` of the H band became hours, and a commented unit row with
`MJD MJD` or `ADU` became a comment. A bare `H` now needs `angle_unit`, and angular units below two known columns always make a unit row.
`RAHOURS`, an ICRS epoch of 1991.25 and a camera with two channels are read correctly too.
