# What a job's writes depended on was no fact

**Found by** an independent tester (a model) of observed software, and by reading. They were known issues.

| Case | Fix |
| --- | --- |
| `if mkdir lock; then rmdir lock; ...` was reused once the lock was taken | A path that a job creates exclusively and removes again is recorded as absent, even after a wait. `mkdtemp` and `mkstemp` are told by their mode and name, so their jobs still share a record |
| A write's directory was removed later | The directory is a fact, unless its path has a pilot's job id or scratch directory |
| A job read back a shared file that another had rewritten | The machine's digest table names each path's writer, and a second running one discards the attempt. Overwriting an existing file and reading it back is opaque. On a network filesystem its contents are compared too, which has no test |
| A script named the pipeline's directory absolutely, which then moved | If an own file contains that path, its location is a fact. A path from a parameter is still evaluated in the new directory |
| A hard link had no `type` fact, so a removed file did not conflict | Found by the structural test |

**Records have a version now.** Those without one are compared for releases as before, and reused only through `reuse_environments`.

**Cost.** A job with a shared directory or lock of its own gets its own record, which ends reuse at 10,000 such jobs until the directory is unchecked. A successor of an earlier release's campaign runs every job again.

**Tests.** `tests/software/test_changed_inputs.py`, and in `test_facts.py` those on locks, rewritten files, moved pipelines and earlier versions.
