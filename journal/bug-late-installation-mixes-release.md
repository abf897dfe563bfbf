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

**Open** (`tests/known_bugs/test_software.py`). Software that is installed and removed again between two checks leaves only its directory's times, as a temporary file does.
inotify would miss another client of a shared filesystem.
