# 5.11: commands reported success that was not true

Found by independent testers (models) of operations and durability; the reloaded file was listed as W13.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| `cluster up` during `cluster down` printed "already up", and the machine then stopped | The supervisor's status did not say that it was stopping | `cluster up` waits for the exit, and starts a new supervisor | `tests/deploy/test_supervisor.py` |
| A repeated `cluster init` kept half a seed, and the cluster never formed | Any non-empty seed directory counted as complete | A seed is written under another name, and renamed | `tests/cli/test_cluster.py` |
| After a `run` with bad input, `report.json` still said `published` | The report was replaced only once the testbed had started | A failed start replaces the report, and nothing else | `tests/cli/test_run_output.py` |
| A node that could not apply its edited cluster file only logged that | The watcher kept no state | `cluster check` reports it for registry nodes and stores | `tests/cli/test_reloading.py` |
| A renewed certificate had a new key, which `cluster init` did not mention | Only certificates were listed | A key that a renewal creates is listed too | `tests/cli/test_cluster.py` |

The same change makes `cluster check` ignore the order of sites (5.19): the digest hashed them in the file's order.

**Rejected.** Clearing the whole output directory on a failed start: a typing error would then delete the logs and data of `--keep-data`.

**Cost.** `cluster up` can wait for the rest of `cluster down --timeout`. A failed start creates the output directory.
