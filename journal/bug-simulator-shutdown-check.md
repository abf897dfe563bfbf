# Seed 200059 failed in the simulator's own shutdown

**Found by** our sweep of new seeds at 9c19230. It reported a refused dial's exception as never retrieved.

**Cause.** The simulator gives a process 60 s to retrieve a task's exception, but only 0.1 s if the script ends first.
The store was overloaded, and the waiting callback was in its queue. Left running, the store retrieved the exception after 1.2 s.

**Fix.** The end of a script no longer shortens those 60 s. An exception that nobody retrieves still fails the seed. The product is unchanged.

**Tests.** `test_task_exception_may_be_retrieved_after_the_script_has_returned`, and `test_unretrieved_task_exception_fails_the_simulation`, which is unchanged.
