# A pilot script prevents reuse

**Found by** an independent tester (a model) of the environment digest, at 53beaaa. 9b0c7c3 lacks it.

**Symptom.** A stage selects scripts by data, and a pilot script beside it has `cd WORK; srun -n 1 skyledger node worker`. After one new file in `WORK`, an unchanged successor reused 24 of 48 jobs.

**Cause.** `_OPERATOR_COMMAND` recognizes `skyledger` only after options without a separate value, so the pilot counts as a script that a job may run.

**Open** (`tests/known_bugs/known/pilot_script_prevents_reuse.py`). Time ran out before an attempt. No result is wrong.

**Leads**, from that tester's direct calls. After `printf -v SELF %s "$0"`, a change under `${SELF%/*}` leaves the digest equal, which could allow stale reuse.
With `TOP="$HERE/.."`, a job's own `mkdir data` makes an unrelated `../data` count.
