# A program installed after the load gives a mixed release

An independent tester (a model) of the software checks submitted a campaign whose program was absent, installed it, retried the jobs and later upgraded it.
The release verified with results of both versions, in three runs of three.

**Cause.** A worker watched only the files that the load found.

**Fix.** It also watches where the load searched (`environment/searches.py`): `PATH`, the library and module paths, packages without a RECORD, and named paths.
A new entry is a change if it is software with a name that was searched for, even after a failed inspection. A directory is read again only if its version changes, and every 10 s.
Software that appears during the measurement is a change too.

**Rejected.** A `stat` of each name in each directory would take thousands for each check. Counting any change of a directory would discard attempts for every
unrelated installation, and forever if jobs write there.

**Tests.** `test_installation_after_the_load_is_a_change` and the others in `tests/pipeline/test_software_changes.py`.

**Cost.** With the checks for reverted upgrades, a check takes 1.7 instead of 0.8 ms for the synthetic pipeline, and 5.7 instead of 3.1 ms with astropy and pandas.
Installing something that a stage merely names now changes the running workers' digests, as it did a new worker's. If a named directory's mount hangs,
one check waits 20 s, and only the search paths are watched until the next load.

## Software that came and went between two checks

This was left open by the first fix. On a real cluster, a program that shadowed another for a moment gave a verified release with both results.

**Fix** (`environment/removals.py`). inotify names the entries that this machine removes from a search path, and one that was searched for is a change. For other machines, a new modification time
with equal entries and no local event is a change, but only three times for each directory and process, and not in the pipeline's directory. Links that lead to a search path are watched too.

**Tests.** `test_software_that_is_removed_before_the_next_check_is_a_change` and the four after it. They imitate another machine by hiding the events; no shared filesystem was used.

**Cost.** One inotify instance for each process. Another machine's temporary file on a search path discards the running attempts up to three times.
A job that writes and removes a module that its code names, on a module path, never counts.

**Open** (`tests/known_bugs/test_software.py`; docs/environments.md lists the cases). The rule for other machines fails that test: beside an unrelated installation, the times and entries are the same with and without the shadow.
Counting every change would pass it, but no attempt would count while other machines keep writing to a directory on `PYTHONPATH`, such as that of the pilots' logs.
Named directories and packages are not watched, because jobs write there.

## An edit inside a large distribution

Such files were checked only every 10 s, and not by change time, so jobs that completed meanwhile had the old digest.

**Fix.** A completion waits for a check of all files that starts after its jobs ended. A worker's deliveries share one, at most every 0.5 s. inotify was rejected, because it misses other machines.

**Tests.** `test_edit_inside_a_large_distribution_is_a_change_at_once` and `test_deliveries_share_only_a_check_that_starts_after_their_attempts`.

**Cost.** With astropy and pandas (10,058 files), that check takes 88 instead of 8 ms of CPU, and a load 1.4 instead of 1.2 s. A completion may be 0.5 s later. A shared filesystem gets those requests too.
If an installer links the files into another environment after jobs have created `__pycache__`, the running attempts are discarded once.
