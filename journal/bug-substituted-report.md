# 5.17: `jobs logs` may print another job's report

Listed as W11, from the manual.

**Cause.** A site's replicated state keeps 128 reports for each cause, so that millions of failures cannot grow it without bound. The command says when it substitutes one.

**Open.** Keeping every report needs an index of failure logs in the stores, which would be a new feature. Printing nothing instead would take information away.

**Test.** `tests/known_bugs/test_operations.py`.
