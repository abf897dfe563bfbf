# Jobs that outran their acceptance filled the stores (2.19)

**Found by** a run on an overloaded machine ([overload](overload.md)).

**Symptom.** With `keep_intermediates = false`, the stores filled up. No shard could then be finished or sealed, so no space was freed.

**Cause.** `max_unaccepted_jobs` counts no bytes, and does not apply to a cut-off site.

**Fix.** Stores report their free space, and the leader predicts the size of leased jobs from completions (`scheduling/space.py`). Below a reserve that is proportional to
its unaccepted results, a site opens only its first unaccepted shard's blocks and those that other sites read. Offers that either site may take avoid one that is near its reserve.

**Rejected or failed.**

- A share of the disk's size would throttle a small campaign on a large, shared disk.
- `max_unaccepted_jobs` gets image blocks accepted by copying them, which frees nothing and fills the other sites.
- Counting only sealed blocks missed those with one failed job.
- Taking any loss of the quorum for a cut spent the reserve on saturated links.

**Tests.** `tests/simulation/test_store_space.py`. The original test shrinks the disks 0.4 s before they are full, which is less than one heartbeat, and still fails.
The first fix replaced it with one whose disks have their size 2 s before the submission. A second reader (a model) objected, and it is an expected failure again.

**Cost.** A connected site idles once its unaccepted results exceed its free space, and a cut-off one at five times that. Three new fields in heartbeats and reports.

**Limits.** A quota that `statvfs` does not show, and an S3 bucket's, are unknown. The stores must still hold one shard, its inputs, and the blocks that other sites read.

**What the two remaining stalls hold** (simulator, 2.4 MB for each site).

- With one working site, 0.77 MB were accepted border blocks whose readers came later in the sweep, and the next shard needed 1.34 MB. Counting more bytes cannot help there: the order must first finish the readers of retained borders.
- With three, accepted borders, mostly other sites' copies, took 1.3 to 1.5 MB at two sites. Refusing such copies delays the checkpoint that frees their owner's space, so all three sites can wait for each other.

Refusing workers' uploads near the limit would pass the first expected failure, but workers with undelivered results get no patch jobs, so the stall would remain. Revoking the latest blocks would end it, and break P1.

## The 800 kB case stopped failing

At 3098fc9d all twelve seeds of its strict expected failure passed. The change that did this was not identified. Seeds 0 and 2, which had stalled, are now regular tests.
The other two cases of 2.19 still fail.
