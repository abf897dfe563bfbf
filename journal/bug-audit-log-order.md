# 5.7 and 5.8: the audit log was reordered, lacked local pauses, and a delayed pause applied twice

Found by an independent tester (a model) of histories; the missing pauses were listed as B3.

**Causes.** `audit` merged actions and reassignments by wall time, and an action has its client's start time. A local pause was only in its site's log,
which applied every copy of the request.

**Fix.** A reassignment records how many actions precede it. The site's leader copies each local pause to the ledger once it has a quorum; until then `audit` lists it last, as pending.
The registry remembers its latest 1,000 pauses, with or without a campaign, and ignores a copy of one.

**Tests.** `tests/ledger/test_actions.py`, `tests/registry/test_site_pauses.py`, `tests/simulation/test_audit_log.py`.
The history checker now allows as many `pause_local` and `resume_local` entries as there were requests.

**Cost.** One ledger entry for each local pause, and two fields in version 4. Reassignments of earlier builds are still placed by time.
