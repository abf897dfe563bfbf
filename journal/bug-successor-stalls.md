# A hung mount or a paused site stopped a successor (3.15)

**Found by** an independent tester (a model) of successors.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| One of two machines had a hung mount of the external inputs, and the successor stalled | The leader waited an hour for that worker's check, and could choose it again | A check that reads nothing for 10 s fails. The leader then prefers other machines for 60 s | `test_hung_mount_during_a_check_costs_no_result` |
| A locally paused site kept its blocks until it resumed | It matched no block, and an unmatched block could not move | During a local pause such blocks count as unstarted. Border blocks leave even without a shard, which the first fix missed | `test_locally_paused_site_gives_away_a_successors_blocks` |

A stalled check does not count as an unreadable file, because a short outage of a site's filesystem would then rerun its jobs. If every machine hangs, the successor waits, and `status` names a worker.

**Cost.** Images that leave a paused site run again.
