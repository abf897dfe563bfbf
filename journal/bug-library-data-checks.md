# The software checks mishandled a library's data files

Independent testers (models) of the software checks found these on real clusters. The tests are in `tests/pipeline/test_software_changes.py`.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Jobs hard-linked a library's table, and nearly every attempt was discarded (a regression) | The link was gone at the check, which left only a new ctime | For a file that is not code, that counts only with a new mode or a modified directory | `test_temporary_hard_link_to_a_data_file_is_no_change` |
| A cache that RECORD lists discarded every attempt, despite `unchecked_inputs` (a regression) | The key applied only to libraries without a RECORD | It applies to every file that is not code | `test_unchecked_inputs_exempts_a_distributions_data_but_not_its_code` |
| A job's lock directory on `PYTHONPATH` discarded every attempt (a regression) | Any word of the code was taken for a package | Only an imported or found package counts | `test_lock_directory_on_the_module_path_is_no_change` |
| A symbolic link to a package briefly shadowed another, and the release mixed results | inotify does not report a link as a directory | Any entry with a package's name counts | `test_package_that_briefly_shadows_another_is_a_change` |
| A library got a new table in mid-campaign, and the release mixed results | Packages were searched only for new modules | `environment/new_data.py` marks results as `changed` | `test_new_version_of_a_data_file_marks_results_unless_it_is_unchecked` |
| A reinstallation whose table came 15 s after its code refused the release | The next load waited only for code | It waits for data too | `test_reinstallation_is_incomplete_without_its_data` |
| A worker restarted while jobs read a library's WAL database, which refused the release | The readers' `-shm` and empty `-wal` were in the digest | They are omitted, and a log with contents is a change | `test_readers_of_a_wal_database_change_no_digest` and the next |

`test_earlier_load_is_still_checked_after_a_reload` (`tests/worker`) replaces a deleted test case: a reload for a data file must not end the checks of the running attempts.

**Rejected.** Counting every new file of a library would refuse the release of each campaign whose jobs write a cache or log there.

**Cost.** A check reads the status of each data directory of a library without a RECORD. Jobs that add files like a library's own data refuse the release, unless `unchecked_inputs` lists the directory.
An upgrade that removes a data file idles the worker for up to 60 s.

## Two inotify instances for each worker process

The same testers showed that readers of a WAL database in `files` discard every attempt once the user has no inotify instance left, and the software checks had doubled the number in use.
Both now share the process's one instance, and the message names the limit. The test is `test_database_readers_need_no_further_inotify_instance`.
A process that gets no instance at all still cannot tell readers from other changes (`tests/known_bugs/test_software.py`).

## Gaps in these fixes

An independent tester (a model) of the fixes above found these on real clusters. No tester has checked the corrections.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A worker without an inotify instance stayed so after the limit was raised (a regression) | The shared instance kept the failure | Each new watch requests one again | `test_inotify_instance_is_requested_again_after_a_failure` |
| A table arrived while a worker loaded the pipeline, and the release mixed results | The baseline was a listing from after the measurement | An uncovered file that was written since the measurement began is new | `test_data_file_that_is_added_during_the_measurement_is_new` |
| A new table beside executable ones was missed | They counted as code, so their directory was not searched | A suffix that is not one of code suffices | `test_executable_data_files_are_searched_but_not_programs` |
| A new `tmpl_2026.txt` was missed | Each word that starts with `tmp` meant a temporary file | The word `tmpl` does not, unless `tempfile` could have made the name | `test_new_template_is_distinguished_from_a_temporary_file` |

**Cost.** Jobs that add files like a library's executable data now refuse the release too, unless `unchecked_inputs` lists the directory.

## The remaining cases

These were known issues. No tester has checked the fixes.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| An overwrite with equal size and modification time was missed (a regression of the fix for hard links) | It leaves the same metadata as a link | The file is hashed once for each new ctime, and compared with the load's hash | `test_overwrite_with_equal_size_and_times_is_a_change` |
| A data directory that appeared during a load was missed | Only files were compared with the load's start | It is new if it has an uncovered data file, and that file was written or the directory renamed since | `test_data_directory_that_is_added_during_the_measurement_is_new` and the next |
| A new `tmpl_2026_01.txt` was missed | Any 8 characters after `tmp` meant `tempfile` | A word must end after them | `test_new_template_is_distinguished_from_a_temporary_file` |
| A new table beside those in a RECORD was missed | Only uncovered files were compared with it | An imported distribution's package is searched like one without a RECORD, except for pip's `~` backups | `test_new_data_file_in_a_distributions_package_marks_results` |
| Two threads could each create an inotify dispatcher (a lead from reading) | `functools.cache` has no lock | The import creates it | `test_concurrent_threads_share_one_inotify_dispatcher` |

**Cost.** While jobs hard-link a data file, each check reads it, which delays completions. When an installer links a library into another environment, one check reads all its files.
With astropy, pandas and scipy, a periodic check searches 160 directories, and takes 3.8 instead of 2.5 ms.
Jobs that download files like an installed package's own data into it now refuse the release, unless `unchecked_inputs` lists the directory.

**Open** (`tests/known_bugs/test_software.py`).

- A temporary hard link to code or an executable file discards attempts. Comparing their contents too fixed that, but failed `test_reverted_upgrade_is_a_change`:
  a link and an overwrite that `cp -p` reverted leave equal contents and metadata, and inotify misses other machines. Discarding cannot mix a release, so it stays.
  For the same reason, such a reverted overwrite of data, or of a file with several links, is missed.
- A hard link to a data file discards attempts if its directory changes too (a regression since 9b0c7c3).
  Comparing only contents would miss a table that is swapped by a rename and restored, which mixes results.
- A new data file that resembles no other is missed. Counting every suffix failed two tests of correct use, in which a job writes a JSON file or reads a WAL database.
  Only the library knows whether a new file is an input.
- A new data file of a distribution that the stage does not import itself is missed. Searching all distributions detected it, but took 1,285 directories and 20 instead of 9 ms for each periodic check with astropy and pandas.
  It is also no whole fix: their digests cover only the files in RECORD, so results from after the next load would still mix with earlier ones.
- `tmpl_galaxy.txt` is missed, because `tempfile` can generate exactly that name. One in about 120 of its names starts with the word `tmpl`, so counting those would refuse releases.
- Without inotify, readers of a WAL database in a directory of `files` discard every attempt. Attributing each change of that directory to readers fixed it,
  but failed `test_sqlite_reader_is_no_change_and_hides_none`: a file that existed briefly was missed, which mixes results. Both leave the same timestamps.
