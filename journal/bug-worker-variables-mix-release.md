# Workers with different variables or staged copies published a mixed release

**Found by** independent testers (models) of the known issues and of the tracer.

**How it showed.** Two workers differed in `FLAT_NUMBER`, from which jobs formatted `flat-002.txt` or took a gain. Two pilots read different files as `$SLURM_TMPDIR/flat.txt`.
Both releases passed `verify`, the first with a warning and the second with none.

**Cause.** A variable refused a release only if its value was recognized in a path. A batch system's variables were no facts, so not even that applied to them.

| Option | Verdict |
| --- | --- |
| Refuse only for variables that a job reads | `getenv` is no system call |
| Refuse if the name occurs in a file that the job read | Not built: libraries build names from a prefix |
| Accept a directory if the files under it agree | Two workers rarely read the same detector's file, so two versions of a calibration would pass |
| Refuse every difference that is not known to be harmless | Chosen |

**Fix.** `software/variables.py` lists the harmless names. A value that contains the pilot's directory or job id is compared without them, because prologs and pilot scripts derive such values.
A file in a pilot's directory gets a second fact under a name that all pilots share. A worker without the scratch variable must agree in its file of that base name. Reuse checks it too, since an earlier pilot's directory may still exist.
Only records with a version refuse, and they are compared among themselves. So earlier releases still verify, and an earlier record hides no later difference.

**Cost.** An unlisted variable that differs harmlessly, such as a rotating token or the path of an equal copy, refuses the release until it is in `unchecked_inputs`. No job runs again for that.
So does a different locale where the C library reads `locale-archive`.

**Tests.** `tests/software/test_variables.py` and `test_variable_refuses_the_release_and_prevents_reuse`.
