# A wrong estimate of space deleted the outputs that were kept for `repeats`

**Found by** an independent tester (a model) of packs. A store that was down for 15 s made its site delete 13 to 24 of 36 MB, with 370 MiB free on two stores. One large unaccepted block made another delete 16 MB with 58 MB free.
After an election, a site with 64 KiB free deleted nothing, and stalled.

**Cause.** `SpaceBudget.can_keep` alone decided, once a second. Its free space left out stores that were down and other campaigns' reserves, it failed whenever space was under twice the unaccepted bytes, and a new leader had no sizes.

**Fix.** Nothing is dropped unless every store reports, and each is writable or full. Then one of these must hold:

- Too few stores are writable, because writes have failed for lack of space. This needs no size, so it works after an election.
- Slots are idle because the queue waits for space, or wait for uploads below the reserve, and the free space is under a quarter of the kept bytes. A missing size can only prevent this.

**Options, by reading.** Failed writes alone would leave a site running one shard at a time until its disks are full. Idle slots alone would delete packs whenever acceptance is slow, although the reserve is then the cause.

**Cost.** A short stall before each deletion. A heartbeat says whether its store is full.

**Not covered.** On site storage, a new leader that has seen no job of the first instance drops packs only once the stores' own small probe fails, because workers write there directly.

**Tests.** `test_no_fault_drops_kept_packs_while_two_stores_have_space` (one of its three schedules failed before), `test_new_leader_drops_kept_packs_once_writes_fail`.
