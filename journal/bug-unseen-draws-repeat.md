# Jobs drew equal random numbers in a subprocess, or from the C library

**Found by** independent testers (models) of the tracer and of public pipelines.

**How it showed.** All 8 jobs of a slot got one number if they drew from the import's numpy generator in a `ProcessPoolExecutor`, or called `rand` after the import had seeded it from entropy.

**Cause.** Each job is a fork of the import, which is repeated only after a job has changed a generator. The check saw only the job's own process, and only Python objects.

**Fix.** If the import has created, seeded or used a generator, a job with a subprocess counts as having drawn.
The states of `rand` and `drand48` are compared like numpy's global one. `seed48` is the only way to read the latter and resets what `lcong48` has set, so the parameters are measured and restored.

**Rejected.** Repeating the import whenever it has created a generator would be simpler, but a library's unused one would cost every job the import of all libraries.

**Cost.** A job with a subprocess repeats the import of a module that has a generator, even if it only runs a program.

**Open.** A generator in an extension's own static memory, such as a C++ `std::mt19937`, has no interface by which to find it (`tests/known_bugs/test_random_generators.py`).

**Tests.** `test_jobs_draw_what_they_would_after_their_own_import` and `tests/system/test_libc_random.py`.
