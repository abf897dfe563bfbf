# A log looked corrupt after a power loss

In one of ten runs of an independent tester's (a model's) power-loss test at c5327d4, a registry node logged `starting blank: corrupt frame` although its disk had only lost power.
The campaign published and verified with every acknowledged job. The run kept no disk image. The line came within about two seconds of a second power loss,
which the test aims at a node's recovery by shutting down its file system before killing it.

Two causes could give that line. Both were forced on ext4 (Linux 7.3, a loop device over a FUSE file), with `LogStorage` alone and five acknowledged entries.

| Fault | At 673fd7c | Now |
| --- | --- | --- |
| The file system shuts down during the recovery | That exact line. Marking the node blank fails too, so the next start has all five entries | `EIO` and no verdict. Five entries |
| An fsync fails, the process restarts and acknowledges three more entries, and the file system is remounted | That line too. The node is blank, with **5 of the 9** entries that it had called durable | 8 of 8, in three runs |

The first matches the test's timing and its harmless outcome, and is the fault of [read errors](read-errors.md). The test fails no fsync of a process that survives to a restart without a remount, so the second is not its cause.

## The second is a data loss of its own

After a failed fsync, Linux marks the pages clean and keeps them. The node exited, as R12.5 demands, but its successor read the frame from the cache, called fsync, which had
nothing to write, and appended after a hole. A write outage of shared storage would do that to all of a site's nodes.

| Option | Result |
| --- | --- |
| Rewrite the last frame at each start | Not built: it overwrites acknowledged bytes, and a misread would be made permanent |
| Evict the file's pages when the fsync fails | Not enough: a process that is killed during a slow fsync never gets there |
| Fsync and evict the last segment at each start, before reading it | Safe, and kept. I expected zeros and a torn frame. But ext4 then returned `EIO` for the five new blocks until a remount, so the node could not start |
| Also truncate the frame when its fsync fails | Kept. The node resumed at once |

A process that is killed before that truncation leaves an unreadable tail. Its peers then repair the log, or a remount does.
