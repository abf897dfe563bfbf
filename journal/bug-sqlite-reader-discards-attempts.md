# A reader of a SQLite database in WAL mode discarded every attempt

Found by an independent tester (a model) of workers, with the database in a directory that `files` covers as a whole. 8131c54 lacks this bug.

**Cause.** A reader creates and removes `-wal` and `-shm` files. They entered the digest, and a directory's timestamps cannot distinguish them from a briefly added settings file.

**Fix** (`pipeline/wal_databases.py`). Code digest version 4 omits a database's `-shm` file and an empty `-wal` file. inotify names the entries that change in such a directory,
and its timestamps are disregarded only if all events are those of readers. A `-wal` file with contents counts as a change.

**Rejected.** Exempting every such directory would miss a briefly added file. Holding a lock would keep the two files in place, but also keep an operator's update in the log, where a copy of the database misses it.

**Test.** `test_sqlite_reader_is_no_change_and_hides_none` in `tests/pipeline/test_code_references.py`.

**Cost.** One inotify instance for each load of such a pipeline. Once local jobs have read the database, another machine's brief entry in that directory goes unnoticed.
Attempts are still discarded, with a message that names two remedies, if only other machines read it, if inotify is unavailable, or after about 4,000 connections between two checks.

**Second round.** An independent tester (a model) of the code digest updated a database that `files` lists by itself, while jobs had it open. The update stayed in the log,
where later jobs read it, and the mixed release verified. 8131c54 has this bug. Only whole directories' logs were compared; the digest now covers a log with contents beside
any covered database, or beside a link's target (`find_logs`). Test: `test_logged_write_to_a_listed_database_is_a_change`.
Cost: two calls of `stat` for each covered file in each search, and one `open` at the load. A site's copy needs the same log, or a checkpoint before `submit`.
