# A script's absolute path stops every worker's load

An independent tester (a model) of the code digest submitted from a checkout, with a parameter that gave a script's absolute path under the workers' `pipeline_path`.
Every worker refused the version, because the script was not part of it. 8314353 lacks this bug.

**Cause** (from the code). Since 219b8b6 an absolute path is made relative only under the process's own pipeline directory, so workers find the script and the submitter does not.

**Fix.** A script that the end of any absolute path names joins the stage's `reachable_scripts`, which a worker accepts if its copy is equal.
Removing each site's `pipeline_path` would miss the worker option `--pipeline-path`.

**Test.** `test_absolute_path_under_a_sites_directory_names_the_submitted_script` in `tests/pipeline/test_reachable_scripts.py`.

**Cost.** If a parameter has `/opt/site/setup.sh`, a change to the pipeline's own `setup.sh` reruns the stage.
