# One slow block held its whole checkpoint (2.19)

**Found** in our own runs, as H10; see [hedged offers](hedged-offers.md). A block that was slow at both receivers kept every connected shard unaccepted.

**Cause.** The target was all sealed shards, so no border between them was copied, and they could only be accepted together.

**Fix.** A block is stuck after 70 s if its offer is overdue, or keeps failing. It leaves the target with its readers, which makes their borders part of the frontier.
Leaving at 10 s, when an offer can first be overdue, copied borders while the hedge was still running.

**Test.** `test_slow_patch_block_does_not_delay_the_acceptance_of_other_shards`.

**Cost.** The borders of those shards cross a link.
