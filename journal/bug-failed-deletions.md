# A failed deletion was never repeated, and one unreadable directory stopped all deletions (1.21)

**Found by** an independent tester (a model) of storage. A cancelled campaign's files stayed after a disk had been read-only for 10 s, or while another block's directory could not be listed. `status` showed nothing.

**Cause.** A file left the index before its deletion, whose error was only logged. A failed listing restarted the whole pass at the same block. The scrub had the second mistake too.

**Fix.** A file stays in the index until it is gone. Each block fails alone, up to 256 are retried every 10 s, and `status` names one that fails twice.

**Tests.** The last two of `tests/store/test_retention.py`.
