# 3.10: a release publishes without most of its images or rows

**Found by** an independent tester (a model) of known limits. One release had 96 of 96 images excluded. Another, in radians, kept 300 of 8,900 rows. Both verified.

**Causes.** The default allowance of 100 exclusions ignored the stage's size. Only a catalog with no kept row was refused, and radians near ra = dec = 0 stay inside their patch.

**Fix.** The allowance is at most half of the stage. For rows, a ratio cannot work: a correct sparse catalog also drops most rows, and empties most patches.
But its dropped rows come from the job's images, so the patches that can share an image keep at least as many. Publication sums, over the patches that keep no row,
the dropped rows beyond that number, and refuses if the sum exceeds the catalog's rows. `policy.allow_distant_rows` states that jobs return rows beyond their images on purpose,
such as a whole list of targets, which counts cannot tell from radians.

**Tests.** `tests/release/test_dropped_rows.py`, and `test_default_limit_refuses_most_of_a_small_stage`.
Simulation seed 910015 excluded 10 of 16 patches, and was now rightly refused. All seeds therefore state `max_excluded_fraction = 1`, which the old allowance gave their small plans.

**Rejected.** Failing an attempt with a distant row would break every pipeline that lets skyledger trim a larger catalog, and would miss results that are already accepted.
A first version with the haversine formula took 86 s for 1.8M patches, half of them emptied. Dot products take 5 s.

**Not detected.** Wrong positions in a survey that is hardly larger than one image, or in jobs that each still keep a row.
[Additional tables and other units](bug-positions-in-another-unit.md) have their own entry.

**Cost.** One stored policy field, and one call between stores. Publication reads the patch manifests again if the blocks with an emptied patch dropped more rows than the catalog has.
`status` lacks these counts, so only `release check` and `release publish` show this refusal.
