# A module that reads `SKYLEDGER_MEMORY_MIB` on import does not load

**Found by** an independent tester (a model) of workers. 8131c54 fails too.

**Cause**, from reading. `inspect_function` starts its child without the stage's resources.

**Open.** No fix was attempted, because worse bugs came first.

**Test.** `tests/known_bugs/workers/import_lacks_memory_variable.py`.
