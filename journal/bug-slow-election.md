# A slow election revoked done jobs (1.18)

**Found by** an independent tester (a model) of histories. A leader was killed while its followers' disks stalled for 38 s, and a fence revoked 400 done jobs.

**Cause.** A site whose majority answered had a fixed 30 s to elect a leader, whatever the state of those nodes.

**Fix.** The other sites ask those nodes whether they can elect: a majority are voters, have working disks, reach each other in both directions and follow no live leader.
While one says so, there is no limit. A majority that answers but cannot elect gets 60 s, which covers a restart or a disk's path failover.

**Rejected.** No limit while a majority answers, as the tester suggested. A site with a partition inside it, with one node down and one rebooted, or with hung disks would never be fenced.
By the fault model a hung disk is a crash, so a majority whose disks hang for over 60 s and `fence_after_s` is still fenced.

**Tests.** `test_a_slow_election_of_a_working_majority_causes_no_fence` and the test after it, in `tests/simulation/test_outages.py`. They replace a test that required a fence after 30 s of a working majority's election.

**Cost.** With `fence_after_s` under 60, a site that cannot elect is fenced up to 30 s later. Its nodes probe their routes every 4 s meanwhile. There is one more method.
