# An outdated worker mixed two libraries' results in a release (3.7)

**Found by** an independent tester (a model) of reuse.

**Symptom.** One of a site's two workers kept an old library. The successor reused nothing, but its verified release had both libraries' fluxes, and `problems` was empty at completion.

**Cause.** Only reuse compared environments. Leases and publication did not.

**Fix.** Publication reads each manifest's digests, and refuses two kinds of software for one site, stage and pipeline version. `--allow-mixed-software` states that they are equivalent.
The last 16 digits of a digest now cover only software, and reuse compares the others, so earlier results stay reusable.

**Rejected.** Withholding leases cannot tell which worker is outdated, and misses one that ran before the others started. Comparing whole digests would refuse any
campaign whose jobs write to a named directory, or read a variable that differs by pilot. Comparing sites would refuse nearly every real cluster.

**Not detected.** A whole site that is outdated, a stage without a digest, and pipeline versions that an earlier build submitted.

**Tests.** `test_release_with_an_outdated_workers_results_needs_an_operators_decision` and `test_final_digits_of_a_digest_depend_only_on_software`.

**Cost.** Publication reads the manifests once more. A site with two architectures, or a system update without a declared `environment`, needs the option.
