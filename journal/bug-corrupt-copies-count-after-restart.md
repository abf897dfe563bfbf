# `status` and `cluster check` passed while a restarted store had corrupt copies

**Found by** an independent tester (a model) of packs. A store returned with one flipped bit in each of four packs. Once both commands were clean, the other store's disk was replaced, and four accepted outputs were gone.

**Cause.** An audit reads each file's header and size. Only the scrub reads the contents, at 16 MiB/s, and nothing showed its progress.

**Fix.** A store rereads what it finds at its start, one batch at a time and without a rate limit. Its heartbeat counts the files that are left, which `status` and `cluster check` report.
While `pack_copies` stores are rereading, the site confirms no replica to a drain, a retirement or a rebuild. With fewer, each file has a copy that was reread or newly written, so one reboot delays no other site's drain.

**Rejected.** Waiting for the ordinary scrub takes a week for 10 TB. Rereading only files with a new modification time would pass the tester's script, and miss a failing disk. Rereading in the audit would read every store after a change of one.

**Cost.** After a restart, `cluster check` fails until the store has read its disk once: by calculation, 14 hours for 10 TB at 200 MB/s. Those reads compete with the jobs'. Work and acceptance do not wait for them.

**Not covered.** Damage to a running store still waits for the scrub. Kept outputs that have lost every copy are recomputed when needed, and not reported.

**Test.** `test_restarted_stores_are_reported_and_confirm_nothing_until_they_have_reread_their_files`.
