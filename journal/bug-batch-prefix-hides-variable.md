# A batch system's prefix hid a pipeline's variable

**Found by** an independent tester (a model) of workers and observed software.

**How it showed.** `LSF_FWHM` changed, and a successor reused everything.

**Cause.** Records omitted every name with such a prefix, on any worker.

**Fix.** `LSF_*`, `LSB_*`, `PBS_*`, `SGE_*`, `PMI_*` and `HYDRA_*` are omitted only beside their system's job id, and `HOST` only if it names this or the submitting machine.
A list of each system's exact names was rejected: none of these systems was available to check one, and each omission would be a false alarm.

**Cost.** None. Under LSF itself, a pipeline must still declare `LSF_FWHM` in `variables`.

**Test.** `test_setting_with_the_name_of_a_system_variable_decides_reuse`.
