# A local pause before the first campaign was in no audit log

**Found by** an independent tester (a model) of operations (`local_pause_before_campaign_is_not_audited.py`). The log had `resume_local` without `pause_local`.

**Cause.** A pause was recorded in the latest campaign, and there was none.

**Fix.** The first campaign starts with the site's earlier pauses, and the leader then copies them to the ledger. They follow `submit` there, with their own times.

**Test.** `test_local_pause_before_the_first_campaign_is_in_its_audit_log`. **Cost.** None.
