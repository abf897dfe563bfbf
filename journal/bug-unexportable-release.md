# A release committed, and could never be exported

Independent testers (models) of graphs and of limits found two cases at b6e99315.

**A table's own `object_id`** was int64 in one job and float64 in another. The check for integers beyond 2^53 skipped that name, as if skyledger had added it, so publication chose float64 and the export's cast failed.
Now only a catalog leaf's added columns are skipped, and publication refuses the conflict. Rows of an earlier release lack that check, so their `object_id` and `patch` count as large.

**A text exposure id of 211 characters** exceeded a file name once it was percent-encoded. `plan` now refuses such an id or band, unless the stage has enough jobs to be archived.
Publication archives any stage with such a name, so a plan that an earlier release accepted is exported too.

**Options.** Archiving alone would need no refusal, but would concatenate a small stage's large images without notice. Refusing at publication would discard finished work.

**Cost.** In a campaign of an earlier release, small ids with both types are now refused too. A release that b6e99315 committed with either fault still cannot be exported, and needs a successor.

**Tests.** `test_large_integers_of_a_jobs_own_object_id_are_reported`, `test_id_that_exceeds_a_file_name_is_refused_unless_it_is_archived` and `test_outputs_whose_names_would_be_too_long_are_archived`.
