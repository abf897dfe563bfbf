# A script's absolute path stops every worker's load

An independent tester (a model) of the code digest submitted from a checkout, with a parameter that gave a script's absolute path under the workers' `pipeline_path`.
Every worker refused the version, because the script was not part of it. 8314353 lacks this bug.

**Cause** (from the code). Since 219b8b6 an absolute path is made relative only under the process's own pipeline directory, so workers find the script and the submitter does not.

**Open** (`known/absolute_script_path_prevents_load.py`). Time ran out before an attempt. The submitter should also remove each site's `pipeline_path`.
