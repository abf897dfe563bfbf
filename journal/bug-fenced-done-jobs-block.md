# A fenced site's done jobs block the campaign

**Found by** an independent tester (a model) of operations. They could be neither excluded nor accepted.

**Cause**, from reading. `jobs exclude` counts them as done, and the ledger frees only wholly excluded blocks.

**Open.** No fix was attempted, because worse bugs came first.

**Test.** `tests/known_bugs/operations/fenced_site_done_jobs_block_campaign.py`.
