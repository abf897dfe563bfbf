# `site rebuild` and `site retire` counted copies that nobody had checked

**Found by** two independent testers (models), of sites and of suspected bugs. Following the commands' steps deleted 7 to 18 release files that no other site had, or left them at one site.

- A holder was restored from an earlier backup, and had not started. `site rebuild` of the other holder succeeded.
- A holder was refilling replaced disks. `site retire` of a fenced site said that its data was no longer needed.
- One registry node of an added site still answered. `site rebuild` took itself for a repetition, checked nothing, and said to start on empty directories.

**Cause.** The commands subtracted *failed* checks from the ledger's holders, so an absent or early report meant a complete site. Only a drain counted unchecked blocks, with code of its own.

**Fix.** A report says which holdings are unconfirmed, and without that entry confirms nothing. `find_confirmed_blocks` is its only reader, and also leaves out the blocks that are newer than the report's ledger.
A drain, a retirement and a rebuild all call `count_dependent_blocks`. The last two first have each site check the shared blocks again, and ask it directly, after it has confirmed its ledger.
A command is a repetition only if the incarnation has yet to form, or has a majority and a leader. By reading, `site add` had the same shortcut, for a stopped member too.

`status` uses the same function for a site that reports pending checks or is rejoining. It still ignores a precautionary check for its first 5 to 10 s, because after any election each new block gets one.

**Options.**

- Passive reports alone miss a file that was deleted without a new store token, as by a purge of site storage. The test's `purge_storage` cases need the new checks.
- A bitmap of the confirmed blocks is simpler, but every poll between sites would carry up to one bit for each block of every campaign. Its complement is empty in a healthy cluster.
- A retry of a failed block used to count as an invalidation. A block whose intermediates cannot be repaired would then rarely be confirmed, so a retry now keeps the last result.

**Cost.** Both commands wait for a check of the shared blocks, and 10 s in each round for a silent site. A holder with fewer than `pack_copies` copies no longer counts for a rebuild. Reports have changed, and there is one new call.

**Tests.** `test_site_is_given_up_only_while_other_sites_have_its_files` (three ways to give up a site, times three losses) and `test_command_for_a_later_incarnation_is_no_repetition_without_its_registry` in `tests/simulation/test_site_evidence.py`; `tests/ledger/test_replicas.py`.
