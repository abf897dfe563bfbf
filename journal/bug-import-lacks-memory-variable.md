# A module that reads `SKYLEDGER_MEMORY_MIB` on import does not load

**Found by** an independent tester (a model) of workers. 8131c54 fails too.

**Cause.** `inspect_function` started its child without the stage's resources.

**Fix.** The child gets the variables of `cores` and `memory_gb`. Its memory stays unlimited, since a job whose import exceeds the limit may get more.

**Test.** `test_import_has_the_resource_variables_of_its_jobs`.

**Cost.** A second fork server during the load, if the stages' `cores` differ.
