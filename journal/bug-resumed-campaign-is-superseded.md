# 1.13, second find: a resume during a supersession lost done jobs

Found by an independent tester (a model) of this round's fixes to commands.

**Symptom.** An operator ran `resume` while the successor's plan was being copied. `submit --supersede` discarded 40 done jobs without `--discard-done`, and reported 0.

**Cause.** Only the command checked for a resume, and only before it sent the submission.

**Fix.** The submission has the number of `Resume` actions that preceded its pause, and the ledger refuses it if there are more. That also covers a resume
and a pause between two polls, another supersession's undo, and a delayed submission after the command's own undo has resumed the campaign.

**Test.** `test_resume_after_the_count_of_done_jobs_refuses_the_supersession`.

**Rejected.** Requiring only that the campaign awaits a supersession: another command's pause after a resume would satisfy that.

**Failed attempt.** A field of `Succession` changed a default that the released layouts pin.

**Cost.** `CreateCampaign.resume_count`, in cluster version 4.
