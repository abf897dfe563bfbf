# Site storage confirmed a write that nobody had seen

**Found by** simulation seed 400385: a pack was registered with no copy.

**Cause.** A store skipped the files that R8 refuses, since a sweep may already have deleted them, and then confirmed the write.
A worker on an old copy of the storage thus reported a late duplicate whose packs the site lacked. The block was accepted, so the registry ignored it.
With the facts of an undone ledger, the same reply could have made a job done.

**Fix.** The store answers `REVOKED`, as stores with local disks do, and the worker does not report those jobs.

**Test.** `test_write_of_a_refused_file_is_not_confirmed`. The seed passes.

**Cost.** None.
