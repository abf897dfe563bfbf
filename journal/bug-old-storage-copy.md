# 1.11 and 2.17: a store on an old copy of the storage confirmed writes

**Found by** an independent tester (a model) of the known limits. A store and a worker restarted on an old copy while the other store was down, and 22 jobs became done with no file on the real storage.

**Cause.** Stores compared their views only with each other. A lone store, or all stores on the same old copy, had nobody to disagree with, and several such stores also proved losses.

**Fix.** Every 4 s the leader has one store write a numbered file, the generation, and commits its number. A store that lacks it leaves service, confirms nothing, proves no loss and has no vote.
The last point also ends 2.17, in which an outvoted store on a fresh copy tied with restarted ones. Committing the stores' probes was rejected: a restart overwrites a probe, and probes have no order across restarts.
A generation is committed only if no other host that has the previous one lacks it, or one store on a fresh copy would exclude the majority.
A shifted schedule showed that the first version still uploaded repairs to an old copy for up to 5 s. A witness that had written a new probe there could also vouch for them. Both now check the generation.

Storage that is restored from a backup is an old copy too, and only the operator knows that it is the right one. The operator states that in the marker.

**The first start on a bare mount point, with all stores on one host.** A store creates no marker below a mount point that `/etc/fstab` lists and that is not mounted.
Without such an entry, a bare mount point differs from an intended local directory only in the operator's intention. So such stores refuse a directory that is on no network filesystem, unless it has the file `skyledger-local`.
A key in the cluster file was rejected, because it would also hold while a local volume is unmounted.

**Still open:** a cluster that runs entirely on one host is exempt (`tests/known_bugs/known/l4_first_start_on_bare_mount_point.py`). Refusing there would stop every trial cluster that the third release accepts.
The files are durable in that directory. Once the mount hides them, the stores leave service for the missing marker and revoke nothing.

**Tests.** `tests/simulation/test_storage_generations.py` and `test_marker_is_created_only_once_the_filesystem_is_mounted`.
`test_storage_that_is_restored_from_a_backup_is_used_and_repaired` required the trust that was the bug. It now checks that the site waits and says why, adopts the copy, and expects the same repair.

**Cost.** One field in cluster version 4. Every 4 s, also when idle: one log entry, two 4 KiB writes and about seven reads, plus one read per store every 5 s and one for each batch that a store uploads. A restore of the storage alone needs one step by the operator.
A store confirms no write before its first heartbeat is answered. Without a witness it needs one more read for each write, and a leader's reply from the last 20 s. A copy that is newer than the latest generation is not detected by this check.

**Second round.** An independent tester (a model) of the fix found two bugs. `tests/store/test_storage_path.py` covers both.

- The first version adopted any copy with an empty marker, and a backup could have one. The marker must now name the recorded generation, so the statement expires by itself. The third release's procedure after a total loss needs that second step.
- The next generation needs the committed one, so one damaged file stopped the site. Each generation now has two files, and either suffices.

**Third round.** An independent tester (a model) of histories delayed a store's rename for 256 generations, so that it replaced the recorded one and stopped the site.
A store now skips a file that has a later generation, so one delay replaces at most one of the two (`test_delayed_write_does_not_replace_a_later_generation`). That costs two reads every 4 s.
Unique names were rejected, because a registry that is restored from a backup must still find its old generation.
Rerunning that script showed that the hung store could get every request, which stopped the generations. The leader now prefers another store after an unanswered request (`tests/registry/test_storage_binding.py`).

**Fourth round.** An independent tester (a model) found that a cluster on 127.0.0.1 with its dashboard on `localhost` counted two hosts, and so refused its local storage.
Those names and `::1` no longer count (`test_aliases_of_the_local_host_count_as_no_additional_host`). Other loopback addresses remain separate hosts, as they are for placement.

**Why the one-host case has no fix.** The path, the mount table, `/etc/fstab` and the cluster file are the same for a bare mount point and for a trial cluster's directory.
Only a later mount distinguishes them, so any rule that refuses the first also refuses the second. Recording the device in the registry would add nothing, since the marker already detects that mount.

No confirmed write is lost. On real processes, the site confirmed jobs on the bare directory, the empty storage then replaced it, and the site's nodes rebooted.
For 100 s the stores named the missing marker and wrote nothing, and the hidden directory kept its 19 files. After a copy of that tree to the storage, the campaign published and verified with no refused job.
As in any outage of the storage, other sites may recompute unaccepted blocks after twice `fence_after_s`. The manual now has that remedy.

**Fifth round.** Simulation seed 320083 unmounted the storage between the marker's creation and the first generation. Without a recorded generation a store checked nothing, so it wrote the first one to the bare mount point.
The real storage then lacked it, and the site stopped. A store now reads the marker instead (`test_first_generation_is_not_written_to_a_bare_mount_point`).
