# 1.13: `--discard-done` discarded more than it allowed

Reproduced by an independent tester (a model) of the known limits.

**Symptom.** `--discard-done 220` reported 199 discarded jobs, and discarded 974 more at a cut-off site.

**Cause.** The count came from each site's last report. A cut-off site receives no pause and keeps working, and any sufficient `N` also waived the check for silent sites.

**Fix.** All unaccepted jobs that a silent site owns count as done, both against `N` and in the reported number. Every live site must have reported after the counts settled,
and the command refuses if someone resumes the campaign while it waits.

**Test.** `test_discard_limit_covers_the_unreported_jobs_of_a_cut_off_site`.

**Limit.** Jobs that still run at the last count are not in it, even if they finish before the successor's entry commits.

**Cost.** With a silent site, the operator must confirm an upper bound, which may be far above the real loss.
