# `status` hid a registry node's unfinished repair

Found by an independent tester (a model) of histories, at 8314353. With every criterion of the runbook met, 1 of 24 spool files was restored,
and replacing the next disk revoked 1,505 done jobs. The fix of 1.4 had covered only stores.

**Cause.** A blank node's log catches up before its spool, so its lag is 0 while it is no voter. No problem source read that.

**Fix.** The leader reports a `repair` problem for each registry node that is no voter in both groups, is verifying or restoring spool files, or does not answer, once that has lasted 2 s.
Without that delay, every new cluster showed the problem for 3 s.

**Test.** `tests/simulation/test_spool.py`.

**Cost.** Every restart of a registry node shows as a problem of severity `info`.
