# `submit --supersede` paused the campaign before refusals that it could foresee

**Found by** a review of the exit codes: code 2 promises no effect.

**Cause.** The ledger checked the new name only at the creation, and silent sites' jobs were counted only after the pause, which cannot save them.

**Fix.** Both are checked first. A silent site gets 6 s to return, which covers a failover.

**Tests.** `tests/cli/test_supersession_refusals.py` and `test_silent_site_refuses_a_supersession_before_its_pause`.

**What stays.** A running campaign's loss is known only once it is paused, and another command can interfere. Such a refusal undoes the pause, or exits with code 1 if it cannot.
The append-only audit log keeps both actions. Another exit code was rejected, because the manual of 8131c54 promises code 2 for that refusal and describes the pause before it.
