# Results of a cached external input got the corrected file's digest

**Found by** an independent tester (a model) of workers and observed software.

**How it showed.** A stage with `shares_module_state` memoized its flat field, which was then corrected. Later results had the old contents and the new digest, and a successor kept 21 of 24.

**Cause.** The tracer omits external inputs, and the worker checks them only around each job. Nothing connected a process's age to them.

**Fix.** For a stage whose jobs share modules, the worker remembers each input's digest and version. Once one differs, the stage's processes get no further job, and `in_worker` is ignored.
The digest alone would miss a process that cached a file which was then restored. Doing this in the tracer would miss unobserved stages.

**Two gaps of that fix,** which another tester (a model) showed. A link that was switched and restored discarded the attempt but kept its process, since the file itself was unchanged.
The remembered state now has the ctime of each link and renamed directory. And forks share the import, which nothing checks without a tracer. Unobserved stages, and those with `unchecked_inputs`,
are now tracked too, and a process that is older than an input's ctime is replaced. An `in_worker` import that precedes both a correction and the path's first job is still missed.

**Cost.** One import for each slot after a change, and after 262,144 distinct paths, at which `in_worker` ends too. If such jobs hard-link a common input, each imports again.

**Tests.** `test_job_does_not_get_a_cached_state_of_its_external_input` and `test_process_is_replaced_if_it_may_have_cached_another_state`.
