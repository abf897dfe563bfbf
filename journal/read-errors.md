# Read errors erased intact logs (R22)

**Found by** an independent tester (a model) at 673fd7c. Twelve seconds of failing reads on three ext4 devices cut each of a site's logs from 238 kB to under 230 bytes.
`EIO` had been made a `CorruptionError` so that a bad sector would be repaired. That was the wrong guess: one error cannot tell a bad sector from an outage, and an outage hits all nodes.

## Options

| Option | Decision |
| --- | --- |
| Exit, or retry for ever | Safe, but every bad sector needs an operator |
| Call the log corrupt after a timeout | No: a longer outage erases it again |
| Rename the files and start blank | No. Three blank nodes elect nobody. And a blank node counts once all have answered, so one node on an old disk and one with a transient error lose an entry (`test_learner_completes_no_quorum_with_a_node_on_an_old_disk`) |
| The same, but only while a leader is heard | No: two nodes can hear the same leader, and a peer can lose its disk just afterwards |
| Fetch only the unreadable entries | No: an unreadable frame also hides terms, votes and the later frames' offsets, and it needs a second replication protocol |
| Copy the peers' log into a second directory, as a learner that no quorum counts | Yes |

A learner has promised nothing, so it can drop its copy and return to its own log at any time, with its old nonce if the machine has not rebooted. The timeout of 10 s therefore
affects only speed. Its promotion is R12.4's, and the copy's `initialized` marker is the commit point of the two renames.

The price: a site with a learner needs f+1 other voters. After a site-wide reboot, one bad sector makes it wait until the operator moves that directory away, which states that its data is lost.

Writes can work while every read fails, so a learner reads its copy back before its promotion; otherwise each attempt would leave another directory.
My first version passed the simulation and still left four on each node in a real outage of 50 s: the page cache served that read. It now evicts the pages first.
A test showed that an outage that ended during a repair replaced an intact log, so the learner tries its own once more just before.

## Every destructive step

Both groups share this code.

| Step | Evidence at 673fd7c | Now |
| --- | --- | --- |
| Start: truncate the final frame | A bad checksum, **or `EIO` or a short read in its payload**, without marking the node blank | Bytes that were read and are wrong |
| Start: mark blank, truncate and delete later segments | A bad checksum in an earlier frame, **or `EIO`** | The same. The scan now changes nothing until all its reads have succeeded |
| Start: mark blank, delete all segments and snapshots | A bad or missing snapshot, a gap, no frame, **`EIO` on the snapshot or the first frame, or an empty listing** | Wrong bytes, or an absence that a listing and a lookup both confirm |
| Start: delete a snapshot that no frame names | The last frame, **possibly after such a truncation** | The last frame of a complete scan |
| Start: count as blank, and rejoin | A listing without `initialized` | A listing and a lookup |
| Start: take a new nonce | The runtime file is absent, invalid **or unreadable**, or names another frame | An error is retried |
| Start: trust the last frame | An fsync, **which proves nothing after a failed one** | [Read from the device](corrupt-frame-after-power-loss.md) |
| Running: mark blank in a read or the scrub | A bad checksum, one `ENOENT`, **`EIO` or a short read** | Wrong bytes, or a confirmed absence |
| Running: mark blank in an append | A stat that shows a shorter file, or `ENOENT` | That stat, or a confirmed absence |
| Running: exit | **Any other I/O error**, or a failed fsync | A failed fsync, whose own frame is truncated |
| A follower truncates entries, or installs a snapshot | A current leader's conflicting entry, above the commit index | Unchanged |
| Compaction deletes segments and a snapshot | A durable snapshot of committed entries | Unchanged |
| The summary of a log, for an upgrade's confirmation | **It ended at the first `EIO`** | It fails |
| Delete `GROUP.repair` | | Its marker's absence is confirmed, so no quorum counted it |
| Spool, start: discard the nonce and a file's marker | The file is missing, corrupt **or unreadable** | Wrong bytes, or a confirmed absence |
| Spool, start: delete temporary files | No receipt names them | Unchanged |
| Spool: answer `NOT_FOUND`, which from all holders revokes a block | Missing, corrupt, **a short read, or `EIO` for 10 minutes** | Wrong bytes, a confirmed absence, or a file that the node never listed or stored |
| Spool: replace a damaged or unreadable file | Bytes with the same digest, fsynced before an atomic rename | Unchanged |
| Spool: delete a file | Its epoch is accepted, revoked or abandoned in the site's log | Unchanged |
| Spool: delete an extra copy for space | No entry or receipt names this node for it | Unchanged |
| Stamp: refuse the directory, or exit | A bad checksum, **a short read or any error** | Wrong bytes. Errors are retried |

A spool file is not set aside, and its node keeps voting. Moving it first would open a crash window without either file, and the replacement has the same bytes.
No election depends on it, so pausing would only turn one waiting block into a waiting site.

## Results

| Check | Result |
| --- | --- |
| The tester's script: all three devices; one, with another node's disk lost; writes failing too; no fault | 692, 692, 644 and 692 done jobs, of at least 640. No log shrank |
| Eight kinds of failing call on all nodes, for 8 and 70 s, running and at a start | The same files and nonces afterwards |
| Read errors in the simulation's random faults | A store quarantined an intact file after a short read |

## Found by a second tester (a model)

**A lazy unmount was a confirmed absence.** With all three of a site's directories unmounted for 12 s, each node restarted blank on its mount point. The site had no leader after the next mount, until its processes were restarted.
A blank node also keeps its own offsets, and applies them to whichever log its path names.

| Option | Decision |
| --- | --- |
| Confirm each absence by the stamp | No: a running node rewrites a missing stamp, and a mount after the start has one too |
| Open every file relative to the directory's descriptor | No: the node would keep promising from a directory that the next start does not see |
| Compare the path's device and inode with those at the start, before each call | Yes, for stores too. A link count of 0 still confirms a deletion |

**A learner raised its own incarnation.** After `cluster replace-node` for a machine that then returned, a read outage made it a learner with the file's incarnation. Its peers then rejected its intact log, and it exited.
It now takes the runtime file's. Taking the one that the peers know was rejected: a replacement whose nonce is not yet committed would count as its predecessor.

## What remains

- After a reboot, a learner takes its incarnation from the cluster file, as an empty node does.
