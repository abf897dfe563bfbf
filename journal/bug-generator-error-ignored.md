# 3.4: a generator's error after its last yield was only logged

**Found** as a known limit, and reproduced by an independent tester (a model) of the known issues.

**How it showed.** A batch generator yielded all its jobs, and then its check of a calibration file raised. The campaign completed with no failure.

**Cause.** No job was pending, so the error had no attempt to fail.

**Fix.** The last yield is held until the generator ends. If it raises, those jobs run again in halves, and a job that raises alone fails.
Earlier yields still count: their slots are free and their results may be stored, which is the purpose of a generator.
A check that decides all jobs of a call must precede its first yield, or use a batch function that returns.

**Test.** `test_error_after_the_last_yield_fails_the_attempt`.

**Cost.** The last jobs of a call keep their slots during the generator's cleanup.
