# Bounding a store's retention table

Every store kept an entry for each block of every campaign, 36,922 for a survey year, besides unnamed packs and empty block
indexes. A restart did not remove the entries: the first heartbeat's reply listed them all again. No option was timed.

| Option | Decision |
| --- | --- |
| Forget closed campaigns, or use an LRU cache | No: a late upload of a revoked pack would be stored, and a dropped file would look lost |
| Keep entries only for blocks that the store holds | No: the same flaws for all other blocks |
| One bitmap of blocks for each epoch of a superseded campaign | Yes: it refuses the same revoked and dropped files |

The summary has no manifests, which a sweep needs. A store requests them in its heartbeats, 32 blocks at a time and only for
blocks that it holds, and evicts each after its sweep. An unnamed pack of a superseded campaign that is uploaded again is
therefore stored and swept again, as it always was after a restart. One summary for each campaign remains.
