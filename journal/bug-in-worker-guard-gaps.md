# `in_worker` missed threads and returned errors

**Found by** an independent tester (a model) of clients, after the list of known bugs was written.

**Threads.** A function wrote a file under TMPDIR in `loop.run_in_executor`, and 22 of 24 jobs got another's output in a verified release.
The guard finds the running call in a context variable, which threads do not inherit. A task of any `ThreadPoolExecutor` now belongs to
the call that submitted it. Starting another thread, in a job or at import, moves the stage to children.
A first attempt used the audit event for new threads, which Python 3.11.7 does not raise.

**Returned errors.** A batch function returned the error of the read-only directory in `errors`, which used an attempt.
Any failure of a user's stage now moves it to children, as an exception does.

**Tests.** `tests/worker/test_in_worker.py`. Its jobs used to signal the wrong process by failing, so they now do it in their output.

**Cost.** Such stages lose the speed of `in_worker`.
