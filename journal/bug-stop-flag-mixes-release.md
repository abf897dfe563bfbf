# A stop flag counted as a marker

**Found by** an independent tester (a model) of observed software. It was a known issue.

**How it showed.** A job that missed an empty file three times and then found it made that file a marker. The release then mixed results with both states, and only warned.

**Cause.** The exception is for jobs that wait for either of two files, but it looked only at the attempt that had waited, and not at those that it admitted.

**Options.** Deleting it is the only sound rule, and was [undone before](observed-software.md#jobs-that-wait-for-a-file), because it refuses every such pipeline.

**Fix.** A result that found the file absent is admitted only if its next probe found another empty file in that directory, and it never missed the first again. A loop that tests a stop flag does neither.

**Cost.** Jobs that wait for different files in one shared process may now conflict, until the files are unchecked.
A job that waits for either of two empty files, and whose result depends on which it found, still only warns: its calls equal those of one that does not.

**Tests.** `test_flag_that_appears_discards_the_attempt_and_is_a_conflict` and `test_marker_keeps_the_release_unless_a_job_reads_it`.

## A second attempt at two awaited files

It failed. `[ -e ready ] || [ -e ready-2 ]` makes the same calls whether or not the job remembers which test passed, so no rule on records separates the two pipelines.

| Option | Why not |
| --- | --- |
| Refuse, and name `unchecked_inputs` | Sound, and a deletion of `markers.py`. But a pipeline that waits for its own file or a common one would need a key, and the independent testers' load pipeline is one |
| Run again the results that found the marker absent | Sound and needs no key, but it would revoke accepted results, which only a successor can replace |
| Compare the outputs of a repeated job | Jobs need not be deterministic, and one equal pair proves nothing about the others |

None of these was built.
