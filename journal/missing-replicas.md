# A site that runs without its files

**Problem.** After one site lost all its stores, 48 of a release's 73 files stayed at one site, and `status` showed nothing.
The other sites copied a block only when a holder was fenced, and a site with a running registry is never fenced.

| Option | Result |
| --- | --- |
| Fence a site that has too few stores | Not built. It misses a site that has stores but cannot restore some files, and it moves work as well |
| A ledger entry removes the site from holder lists | Not built. Stores that are only down still have the bytes, and readers find a file through that list, so a timeout could hide the last copy. R4 is checked when rows are applied, so it would also void running patch jobs |
| **Sites report the blocks that they failed to restore** | No stored format changes. A wrong report costs at most an extra replica |

`find_underreplicated_blocks` now decides for repair, `status` and drains, which had separate rules. It reads bitmaps of the holder lists,
and an owner counts only if it is listed, so an entry that removes a destroyed site from those lists would start the same repair.

The second copies existed 22 s after the stores were destroyed (one run, polled every 2 s). 20 s of that is the wait for a store to restart.
Waiting for `fence_after_s` instead would save traffic during long maintenance, but leave a release at one site for six hours.

Reports are lost at a failover. A leader commits its completed check only if nothing is missing, so its successor repeats an incomplete one.
