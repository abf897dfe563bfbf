# 3.17: module state that one job changes reaches the next job

**Found by** an independent tester (a model) of the known issues.

**How it showed.** A function scaled a cached flat field in place, and a verified release had fluxes from 2 to 160.

**Cause.** A function's child runs one job after another, as the manual says.

**Attempt.** Replacing the child after every job gave flux 2 everywhere. On one slot of a loaded machine, 40 empty jobs then took 8.0 s instead of 3.2 s,
and 40 jobs that import `astropy.wcs` on first use took 83 s instead of 6.4 s (one run each). That is over 100 ms for a job whose overhead
has a target of 50 µs, and every calibration file that a pipeline caches would be read again for each job. Batches and concurrent calls would still share state.

**Other options**, not built:

- Forking each job from the imported module gives every job the same module-level random generator, which is another wrong result, and loses the import's threads.
- Comparing the module's state after each job cannot tell a filled cache from a damaged one, since one job can do both.

**Open.** A function must not change what it caches. A command shares no state.

**Test.** `tests/known_bugs/known/w9_module_state_changes_next_job.py`.
