# 3.17: module state that one job changes reaches the next job

**Found by** an independent tester (a model) of the known issues.

**How it showed.** A function scaled a cached flat field in place, and a verified release had fluxes from 2 to 160.

**Cause.** A function's child ran one job after another.

**Fix.** After each job the child hashes everything that the globals of the pipeline's modules refer to, and is replaced if that differs from the state after the import or cannot be compared.
One job can both fill and damage a cache, so every change counts, and `shares_module_state` lets the user keep a harmless one.
Each child imports the pipeline itself, so its generators, threads and connections are its own. Files are flushed before it is killed.

**Tests.** `tests/worker/test_module_state.py`.

**Cost.** A new stored field, and this time for each job, from one run on one slot of a heavily loaded machine:

| Job | Added time |
| --- | --- |
| Changes nothing, in a module with 30 globals | 0.26 ms of CPU time; 0.05 ms with three globals. The target of 50 µs for a job's overhead is now missed |
| Changes nothing, and imports `astropy.wcs` in its body | Too little to measure |
| Changes nothing, beside a module-level array of 64 MB | 47 ms |
| Fills a cache | 90 ms, or 125 ms if the module imports `astropy.wcs` |
| Fills a cache, and imports `astropy.wcs` in its body | 1.5 s |

A batch pays once for each call, and a shared child or `in_worker` nothing. Some objects of astropy, such as a `FITS_rec`, a `Time`, a `SkyCoord` or a cosmology, fill a cache when they are read, which counts too.

**The first version pickled the globals.** An independent tester (a model) of that fix got two wrong releases, because pickling runs a library's code.
`WCS.__reduce__` converted a pixel scale from arcseconds to degrees in place, and `Time.__getstate__` hid a cached array that a job had changed.
Now an instance is read through the interpreter's descriptors (`__dict__`, slots), and its compiled base class needs a rule in `object_state.py`. Without one, as for a `WCS`, each job gets a new child.
Reading `__dict__` also sees harmless memos, so those of paths, units, constants, tables, pandas, `enum.Flag`, `singledispatch` and `numba.njit` are omitted. The tester found two of these too.
The time for each job is about the same. Pickling in a fork would have prevented the first bug only.

**Regressions of the comparison.** An independent tester (a model) of the comparison found the first four, and a test run the last.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Jobs beside a mapped Arrow table exceeded `memory_gb` | Buffers, containers and long strings were copied before their size was checked | Buffers are hashed in chunks, lengths are checked first, and immutable buffers and long strings are described by address |
| Signal 11 with linked objects and a raised recursion limit | Pickle recurses on the C stack | The limit is at most 4,000 during a comparison |
| `from scipy.fft import fft2` gave each job a new child | Its compiled class had no rule | A compiled callable that is a library's global is described by id |
| 50,000 NumPy scalars cost 0.5 to 0.7 s for each job | Only bytes were limited | Instances are limited in proportion to the import's duration. Timing the comparison would depend on the garbage collector |
| `test_reading_is_no_change` depended on the order of tests | `typing.Literal` refers to a cache of all its uses, to which msgspec adds compiled objects | `typing`'s special forms are described by id, and msgspec's memo is omitted |

Looking for long strings makes a comparison 30 to 60% slower (202 µs instead of 153 µs with 30 globals).
A module above the instance limit pays for a new child and a partial comparison: 0.24 s for each job on a loaded machine, where a new child alone took 0.16 s. It also repeats the imports in its function's body.

**Three leads** from a tester (a model) of those corrections.

- A job could write through the mutable parent of an immutable Arrow slice unnoticed. The outermost mutable ancestor is now hashed (`test_change_is_detected`).
  The cost is that a table that is read from an Arrow file into memory counts towards the 256 MiB, as one from Parquet does.
  A later tester (a model) measured 24 MB for one 8 MB column of an uncompressed Feather file. That stays: the column keeps the whole buffer in memory, and a job can write to all of it. Above the limit, each job gets a new child, with the same results.
- The `KDTree` test failed with scipy 1.18.1, whose `data` is read-only. The comparison was correct, and the test now writes by address. The file passes on Python 3.13 with that version.
- The tester's script for 50,000 NumPy scalars still fails. That is no bug: it expects several jobs in one process at under 0.2 s each, and such a module now gets a new child for each job.
  On an overloaded machine, its partial comparison took 0.06 s of CPU time. After an import of 1.2 s, which raises the limit, a whole one took 0.66 s, still less than a new child.

**Rejected.**

- A new child for every job: 40 empty jobs took 8.0 s instead of 3.2 s, and 83 s instead of 6.4 s with a lazy import of `astropy.wcs`.
- A fork for each job after the import (not built). It loses the import's threads, and gives all jobs the same numbers from a compiled generator, which cannot be found and reseeded in general.
  Every job would repeat the libraries' lazy imports and first-use work, and importing those in advance is wrong if the job configures them first.
- Importing the modules again in the same process (not built). It repeats their effects on libraries, and `set_start_method` or a registration then raises.
- Comparing in a shared child too, and ending the sharing after a change. That worked, but an async function with a module-level client or semaphore would need a process for each of thousands of concurrent jobs.

[A fork for each job](forked-jobs.md) later replaced the comparison.

**Concurrent async calls** still shared a child above 64 slots, and generators from two, so a result depended on the worker's `--slots`.
They now share only with `shares_module_state` or `in_worker`. Otherwise each call has a fork, up to one for each 20 MiB of the worker's memory, and the log names the key
(`test_async_call_does_not_see_the_cache_of_a_concurrent_one`). The cost falls on workers with hundreds of sleeping slots, as in the history tests and two benchmarks, which now set the key.

**That broke released pipelines.** A tester (a model) ran plain `async def` functions that only sleep and draw random bytes, on 225 to 1,000 slots. Four cores then had 314 traced processes, and `status` went unanswered for 200 s.
Such a function has nothing to share, so it needs no key: `stateless.py` walks what it can reach, and admits only constants, plain functions and a short list of libraries, with no store to a global or attribute and no setter's name.
Comparing snapshots instead would miss a global that a call sets, uses after an `await`, and resets. The list errs towards isolation: any other library may return a cached array.
The first list had all of numpy, and a tester (a model) reached a C library's static state through `np.ctypeslib`. Submodules of numpy and pyarrow are now listed one by one.

**Open again above 64 slots.** Of 28 scripts with async pipelines from earlier tests, one on 334 slots keeps a start time in a global on purpose, as the released manual allows. Isolation changes its workload, and gives it 1,000 children.
So that released pipelines run unchanged, calls share above 64 slots as before, with a warning unless they are stateless or declare it. Generators on 2 to 64 slots stay isolated.
Closing the bug is one condition in `FunctionPool._choose_sharing`, and costs such pipelines the key `shares_module_state`.

**Closed.** A warning is no fix, so calls share only if the function is stateless or declares it, on any number of slots (`test_async_call_does_not_see_the_cache_of_a_concurrent_one`).
Any other async function now costs what a plain one does, a process for each running call, until its campaign file gets the key. The log names it.
