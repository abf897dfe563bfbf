# 1.20: `status` called unreachable files lost, and ignored the copies that publication had made

**Found by** two independent testers (models), of histories and of the web pages. One cut link between stores gave `lyra lost files and cannot fetch them`.
A release that was published while a site was silent stayed `short of copies` until that site returned.

**Causes.** A site reported one set of blocks for every kind of failed repair, and the others worded it as a loss. Publication had the third site fetch blocks, and recorded that nowhere.
The second cause was worse than a wrong message: readers try only their own site and the ledger's holders, so R10 could count a copy that no reader would find and no repair would keep.

**Fix.** A site names the cause of each failed repair itself: too few stores, unreachable, or gone from every site. A shortage has the kind `lost_file` only if no available site
has the block and a holder is fenced. A site that confirms a block for a publication first commits a receipt and has the ledger list it.

Publication also counted a copy whose reread had failed, if its header was readable. Such a file is now read again after the repair, and is unreachable if that fails.

**Tests.** `test_failed_repair_is_not_called_a_loss`, `test_ledger_lists_the_replicas_that_publication_has_made` and `test_copy_whose_reread_fails_is_not_held`.

**Cost.** One ledger write for each batch of blocks that publication copies, so a `release check` that must copy blocks needs the ledger's quorum.
