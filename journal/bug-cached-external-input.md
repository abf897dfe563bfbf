# Results of a cached external input got the corrected file's digest

**Found by** an independent tester (a model) of workers and observed software.

**How it showed.** A stage with `shares_module_state` memoized its flat field, which was then corrected. Later results had the old contents and the new digest, and a successor kept 21 of 24.

**Cause.** The tracer omits external inputs, and the worker checks them only around each job. Nothing connected a process's age to them.

**Fix.** For a stage whose jobs share modules, the worker remembers each input's digest and version. Once one differs, the stage's processes get no further job, and `in_worker` is ignored.
The digest alone would miss a process that cached a file which was then restored. Doing this in the tracer would miss unobserved stages.

**Cost.** One import for each slot after a change, and after 262,144 distinct paths, at which `in_worker` ends too. If such jobs hard-link a common input, each imports again.

**Test.** `test_job_does_not_get_a_cached_state_of_its_external_input`.
