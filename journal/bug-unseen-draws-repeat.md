# Jobs drew equal random numbers in a subprocess, or from the C library

**Found by** independent testers (models) of the tracer and of public pipelines.

**How it showed.** All 8 jobs of a slot got one number if they drew from the import's numpy generator in a `ProcessPoolExecutor`, or called `rand` after the import had seeded it from entropy.

**Cause.** Each job is a fork of the import, which is repeated only after a job has changed a generator. The check saw only the job's own process, and only Python objects.

**Fix.** If the import has created, seeded or used a generator, a job with a subprocess counts as having drawn.
The states of `rand` and `drand48` are compared like numpy's global one. `seed48` is the only way to read the latter and resets what `lcong48` has set, so the parameters are measured and restored.

**Rejected.** Repeating the import whenever it has created a generator would be simpler, but a library's unused one would cost every job the import of all libraries.

**Cost.** A job with a subprocess repeats the import of a module that has a generator, even if it only runs a program.

**Open.** A generator in an extension's own static memory, such as a C++ `std::mt19937`, has no interface by which to find it (`tests/known_bugs/test_random_generators.py`).
A prototype compared the writable segments of the 91 libraries that an import of astropy, pandas and such a generator had loaded. They have 1.2 MB, and a copy took 0.6 to 0.9 ms in two runs.

| Rule | Outcome |
| --- | --- |
| Import again after any change | A job with a WCS and a `groupby`, and no draw, changed 34 words. Every such job would pay the import's 0.85 s |
| Only after a change to a word that is too large for a pointer or a counter | It missed the draw: libstdc++ keeps 32-bit values in 64-bit words |
| Only after a large change | The first draw changed 625 words, but the next ones change only an index, and a small generator has a few words |
| Watch only the words that differ between two imports | Not built. It doubles each import, and misses a seed from the clock's seconds |

None would see a generator on the heap, as in the expected failure.

**Tests.** `test_jobs_draw_what_they_would_after_their_own_import` and `tests/system/test_libc_random.py`.
