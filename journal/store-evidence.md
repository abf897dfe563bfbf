# Only evidence destroys a store's file

**Problem.** An independent tester (a model) suspended one store with its monotonic clock, restored all registries and the site's storage, published again and
forced a second election. The store resumed and deleted 7 of 10 accepted packs. It had guessed "another history" from a lower sequence, a leader's uptime and 60 s of silence,
the [third patch](bug-stores-keep-undone-retention.md) of one heuristic. Two of those three used its own clock.

## Recognizing the history

| Option | Decision |
| --- | --- |
| `CLOCK_BOOTTIME` or the wall clock | No: a paused virtual machine can stop both |
| Reload all facts at each new leader | No: 36,922 blocks to every store at each election, and every sweep again |
| Raft's fingerprint (index, term, digest of the nonces) | No: it ends at the log's snapshot, and depends on a restore changing the nonces |
| A digest of the facts themselves | No: it needs no format change, but each new kind of fact would have to be added to it, and forgetting one is silent |
| A random token for each leader, with the sequence at which it ended | No: a machine snapshot with its memory resumes the same leader in two histories |
| A random token in each `LedgerDelta` of the site's log; the machine remembers 1,024 | Yes: 9 kB in a snapshot. A known token proves a common prefix, and an unknown one only costs a reload |

A reply to a heartbeat was not enough. It confirmed every file found so far, so a store that was suspended during a large deletion continued with all of them,
and for ever if it reached no leader. A suspended *leader* of the undone history could also answer. Each batch now has its own confirmation, with a read quorum.
A batch has 1,024 files on a store's own disk, where a late deletion equals one just before the restore, and 64 on site storage.

## Every destructive step

"Changed" marks what the review found. The others already had their evidence.

| Where | Step | Evidence | Changed |
| --- | --- | --- | --- |
| All backends | Delete a revoked, dropped, unnamed or pruned file | A ledger fact, confirmed by the current leader after the batch was selected. Unnamed packs: the manifest, read with checksums | The confirmation. A reload waits for a running batch, which could otherwise delete a new upload |
| All backends | Treat a campaign as closed | Its closing entry | It was "not the latest" |
| Own disk | Quarantine a file | Bytes or a size that were read and are wrong | A read that ends before the file does is an error |
| Own disk | Trim `quarantine/` | The same | |
| Own disk | Drop a missing file from the index | A failed lookup and a listing without it, while `files/` exists and no copy is set aside | One `ENOENT` sufficed, so an unmounted disk lost every file |
| Own disk | Answer ABSENT for a verdict | The index and a lookup of both paths | The index alone, although a listing can omit names |
| Own disk | Replace an unreadable copy | The new bytes have the digest. The old file moves to `unreadable/`, and returns at a start that finds no other | It was overwritten |
| Own disk | Replace a held copy by a repeated upload | The new bytes have the digest, and are fsynced | |
| Own disk | Remove one of two copies of a file | The other was read whole, has the digest, and is synced | New |
| Own disk | Start on a failing disk | None: it waits, and its heartbeats name the error | It exited |
| Own disk | Empty `temporary/`; discard a partial file after an error or 48 h | None is needed: no writer was told HELD, and nothing reads them | |
| Site storage | Stop counting a file | Any failed read. It stays in place | |
| Site storage | Answer ABSENT | Two not-found answers or wrong checksums with a readable marker and the recorded generation. The 65 s between them use the clock on which the NFS cache expires, so a stopped clock only lengthens them | |
| Site storage | Overwrite a file | Verified bytes of the same digest, atomically. An unreadable one is not moved first, because one host may be at fault and S3 has no rename | |
| Site storage | Overwrite a generation file | It was read, and holds no later generation | An I/O error sufficed |
| Site storage | Create the marker | The registry has never seen one, and a confirmed absence | |
| Shared filesystem | Delete a temporary file after 24 h | None is needed: a live writer's rename fails, and it writes again | |
| S3 | Call an object absent or corrupt | `NoSuchKey`; wrong bytes of the requested range | A reply that ignored the range, or was short, counted as corruption |
| S3 | Delete old versions | Of a file that is being deleted, or of a probe | |
| Leader | Revoke a block for a loss | Two equal searches of every recorded store, with unchanged contents tokens; two hosts on site storage | The second search uses lookups |
| Leader | Report a loss, or refuse a release permanently | That verdict at every listed holder, none of them silent | |
| Leader | Give up kept intermediates, a discarded campaign's plan or a probe's input | That verdict at this site. Nothing is deleted | |
| Leader | Stop counting a store after 20 s | A timeout, which only adds copies | |
| Leader | Forget a removed store | Every file is confirmed on the others | |

## Restores with supersession and pruning, and on S3

Real processes, one run each, with one site on a shared filesystem or on SeaweedFS. After a backup of a complete campaign, a successor superseded it and was published, and pruning deleted its 10 packs.
Everything was then restored, except for two stores that kept running and one that was suspended with its clock. The campaign was published, a second leader was elected, and the store resumed.

On both backends no pack was deleted within 75 s, the sampled images had their digests, the release verified, and a later pruning deleted the inputs. The tester's own script passed too, once.
The successor reused nothing; `tests/simulation/test_suspensions.py` undoes the pruning of reused packs. The simulation's random restores undo an acceptance, a cancellation or a pruning.

## A store that is suspended within a batch

No check before `unlink` helps, because the suspension can follow the check. A second tester (a model) compared these options by reasoning.

| Option | Decision |
| --- | --- |
| `cluster restore` writes to a new prefix | No: it copies the whole storage, and does not cover a filesystem's own snapshots |
| Rename into a directory that a restore removes | No: a full filesystem refuses the `mkdir`, Lustre serializes such renames, and each new history must remove it before its first write |
| Unlink through a path with `permit/../` | No: an NFS client resolves that from its cache |
| Rename to a random name, confirm the history again, and unlink that name | Yes, on filesystems. A late rename fails its confirmation and is undone; a late unlink finds only what was renamed in the confirmed history |
| S3: copy, delete, confirm, and delete the copy | No: it writes every deleted byte again, and needs free space to free any |
| S3: `If-Match` | No: a restored object has the same ETag |
| S3: record each batch in the bucket, and let `cluster restore` refuse while a record exists | Not built. It would cover that command, but no other restore of a bucket, and a full bucket refuses the record |
| S3 with versioning: write a delete marker, list the versions, confirm, and delete those | Not built. It is sound, but only with versioning |

S3 has [deletions that expire](expiring-deletions.md) instead.

A store may crash between the two steps, so every listing of a block renames such files back, and a listing precedes each ABSENT answer.
The cost is one more rename for each file, and one more confirmation for each 64.
On real processes, one run each, a store stopped itself at its first deletion after a cancellation, and everything else was restored. It then deleted 6 of 23 files before the change, and 0 of 21 after it.

The same review found that a copy in `unreadable/` did not prevent a verdict of loss once its replacement had been quarantined. The lookup for a verdict now moves it back, as a start does.

## What remains

- **Files without a fact.** No document is deleted, so a cancelled campaign's software records stay. So do the files of a campaign that a restore removed from the ledger:
  deleting what the ledger does not name would destroy everything after a restore of the wrong backup.
- **Admission is a lease on the store's clock.** A store that resumes and reaches no leader takes uploads for up to 20 s more. Those copies are real, but if its disk is lost before
  its next heartbeat, no audit starts. That uses one store of the fault budget and destroys nothing.

## Wrong guesses

- I first made every check of an absent file do a lookup. That put a thread switch into each handoff, so it moved to the search that gives the verdict.
- `test_slow_link_is_used_fully_with_a_short_queue` then still failed, by 0.8 s. Its limit of 34.5 s holds for 3 of 16 executor seeds at 673fd7c (34.3 to 35.9 s), so any change
  in the number of a store's thread calls can fail it. The start makes as many as before.
- The stamp cannot show that a disk is mounted, because a running node writes it again. `files/` can, since only a start creates it.
