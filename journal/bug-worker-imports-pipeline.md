# 3.1: the worker imported the pipeline

**Found by** two independent testers (models), of workers and of successors.

**How it showed.** A module had `os.environ.setdefault("ZERO_POINT", "25.0")` or `sys.path.append(...)` at its top. After a
`pipeline update` or in a successor, the corrected module ran with the old value, under the new version and digest, and the release verified.
`multiprocessing.set_start_method` kept a worker from loading any second version, and `socket.setdefaulttimeout` from starting any job.

**Cause.** The worker imported each function to learn whether it is `def`, `async def` or a generator, and built every child from
its current `os.environ` and `sys.path`. `run` and `jobs run` imported it too, and passed the changes to the processes that they started.

**Fix.** A child like a job's imports the function, and returns its form or the error (`worker/processes/inspection.py`).
A crash or hang of the import is now a problem in `status`. All three callers use this.

`in_worker` asks for an import in the worker, and Python cannot undo one. So:

- A worker imports such stages for one load in its life. Later versions and campaigns run in children. This also closes the lead
  that a library's cache outlives its campaign, which was real.
- A stage whose import changes the environment, `sys.path`, directory, umask, socket timeout or a signal handler, or leaves a
  file or process, is not imported in the worker. The child reports that.
- The worker restores `os.environ` and `sys.path` before a later load, and fork servers use copies from before any job.

Code with `in_worker` can still harm its worker in other ways, as the manual says. None of those reaches a child.

**Tests.** `tests/worker/test_import_isolation.py`; the crashing import in `tests/pipeline/test_loader.py`.

**Rejected.** Only saving `os.environ` and `sys.path` leaves the start method and the socket timeout. A bare interpreter would
inspect faster, but lacks modules that a job's child has, so it could reject code that works.

**Cost.** Each load starts one interpreter and imports the pipeline once per function. A failing import is repeated in full after each 2 s.
After an update or in a second campaign, `in_worker` stages cost up to 0.5 ms more per job until the worker restarts.
The synthetic pipeline is part of skyledger, and is unaffected. No format or protocol changed.

**Second round.** An independent tester (a model) of the fix changed the worker with `setrlimit` in an `in_worker` module. Resource limits, priority and affinity
now count as process settings (`test_resource_limit_counts_as_a_process_setting`).
