# Long callbacks deposed healthy leaders (2.10, part of 2.18)

**Found by** an independent tester (a model) of the core, and by the overload measurements.

**Symptom.** After a plan of 96,000 shards, even a cancelled one, a site had 57 leaders in 90 s. A leader that needed over 0.5 s for one entry was deposed too.

**Cause.** Each new leader classified every block of every campaign in one callback, and a loop that stays in one callback sends no keepalive.

**Fix.** The scan skips closed campaigns' records, and takes 4,096 blocks at a time. Work that must be atomic runs inside a `BusyMarker`,
during which keepalives continue for up to 15 s: entries, snapshots, deltas, retention updates, scheduler steps and the start of a term.
With that plan, a stack sampler found callbacks of up to 2.1 s. Of those over 0.3 s, only the validation of the submission (0.31 s) is unmarked.

**Rejected.** Counting any use of CPU time as progress: an endless loop would delay every failover by the limit.

**Tests.** `test_first_scan_of_a_term_has_a_bounded_cost`, `test_leader_that_applies_entries_slowly_is_not_deposed` and `tests/raft/test_keepalives.py`.
On a quiet machine the tester's script passed even before the fix, with one needless election.

**Cost.** A leader that hangs inside a marked section is replaced 15 s later. A garbage collection or one long C call still stops keepalives.
