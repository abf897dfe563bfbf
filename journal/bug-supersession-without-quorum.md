# `submit --supersede` discarded the jobs of a site without a ledger quorum

**Found by** an independent tester (a model) of histories. A firewall dropped the connections that one site opened. The command succeeded with `discarded_job_count` 0, and that site then completed and lost 48 jobs.

**Cause.** Only a stale site counted as unpaused. This one answered polls, but its ledger replica never got the pause.

**Fix.** The command waits until each live site's report covers the pause's ledger sequence. A site that still lacks it after 60 s without progress counts as silent.
One that has long had no quorum refuses the command before the pause.

The same tester saw such a site show a superseded campaign as running, from a view that it had saved before another site's supersession. That view is now discarded, as after a cancellation.

**Tests.** `test_site_that_answers_without_receiving_the_pause_counts_as_silent` and `test_frozen_view_shows_another_sites_supersession`.

**Cost.** One more query for each poll, and up to 60 s while a site answers without a quorum.
