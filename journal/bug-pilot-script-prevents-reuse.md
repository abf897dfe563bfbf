# A pilot script prevents reuse

**Found by** an independent tester (a model) of the environment digest, at 53beaaa. 9b0c7c3 lacks it.

**Symptom.** A stage selects scripts by data, and a pilot script beside it has `cd WORK; srun -n 1 skyledger node worker`. After one new file in `WORK`, an unchanged successor reused 24 of 48 jobs.

**Cause.** `_OPERATOR_COMMAND` recognized `skyledger` only after options without a separate value, so the pilot counted as a script that a job may run.

**Fix.** Any arguments may stand between a known launcher and `skyledger`. Matching anywhere was rejected, since a job's script may mention the command in a message.
The test is `test_environment_omits_what_an_operators_script_names`. A pilot with an unknown launcher still needs `unchecked_inputs`.

**Open** (`tests/known_bugs/test_pipelines.py`), from that tester's leads. Time ran out before a fix for either was tried.

- A script that a job runs, and that itself runs `skyledger submit`, is taken for an operator's, so a change to its data allows stale reuse.
  Its text does not distinguish it. Counting all such scripts would restore this bug for every submission script.
- In a script that uses its own location, `mkdir data; tool > data/$1.txt` makes a `data` beside it count, or one in its parent after `TOP="$HERE/.."`. No result is wrong.
  Omitting relative paths would allow stale reuse after `cd "$HERE"`, because the working directory is not tracked.
