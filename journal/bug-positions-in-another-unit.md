# Beside 3.10: radians publish in an additional table, or near the origin

**Found by** an independent tester (a model) of the release fixes. An additional table in radians kept 0 of 1,000 rows.
A catalog in radians of a 3 x 3 degree field at ra = dec = 0 kept 300 of 6,800. Both releases verified.

**Cause.** Publication sees only counts, and only those of `catalog`. Near the origin, radians give the counts of a correct catalog with one dense cluster.

**Fix.** The worker, which has the positions, checks each table that keeps no row. The attempt fails if no row is within reach of the patch's images,
but most would be if read as radians, as hours or swapped. The error names that cause, at the first patch job and in `jobs run`. `policy.allow_distant_rows` turns the check off.
Publication keeps its check, for other causes and for results of earlier builds.

**Test.** `tests/worker/test_positions.py`.

**Rejected.** Failing every attempt with a distant row would break pipelines that return a whole list of targets, as the docs of 8131c54 allow.

**Open.** An additional table whose positions are wrong in another way, such as Galactic coordinates, still loses its rows silently (`tests/known_bugs/releases/additional_table_in_another_frame.py`).
Refusing a table that loses every row needs its dropped counts in rows and manifests, and so a new version of both formats. That was not attempted.
Radians also pass in a survey that lies wholly within one image's reach of the origin, where they are possible positions.

**Cost.** Up to four distance calculations for a table that keeps no row. One field each in leases and campaign outlines, and no stored format.
A job that returns a distant, compact list of targets now fails if its patch lies just where another interpretation puts most of them. That pipeline needs `allow_distant_rows`.
