# A cancelled campaign's lost plan prevented every drain

**Found by** an independent tester (a model) of operations (`lost_plan_prevents_drains.py`). After the runbook's remedy for a plan that is gone from every site, `lost_file` stayed and no drain finished.

**Cause.** Every site had to hold the plan of every campaign.

**Fix.** Sites still repair the plan of a discarded campaign, but a proved loss of it counts as settled. A cancellation repeats the check at once.

**Test.** `test_lost_plan_of_a_cancelled_campaign_is_no_problem_and_prevents_no_drain`. **Cost.** None.
