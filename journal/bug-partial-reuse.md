# A successor reran unaffected images, and ignored backpressure (3.19)

**Found by** earlier testing of successors, and by reading.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Dropping one exposure reran other exposures' images | Its shard vanished, so its border block and the neighbour's interior had the same remaining readers. The interior got the border's owner | A block whose readers all remain is preferred |
| Partly reused blocks ignored `max_unaccepted_jobs` | Any block with a done job was opened at once | One whose done jobs are all reused waits for its turn |

The first was attributed to the added exposure's new shard, which was wrong.

**Tests.** `tests/simulation/test_partial_reuse.py`. **Cost.** None is known.
