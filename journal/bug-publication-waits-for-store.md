# Publication waits while two sites each lack a store (2.15, open)

**Found** in our own runs, as H4, and reproduced by an independent tester (a model) of histories. Each site had two stores, and one was dead at each of two sites.

**The wait is required.** A release's documents are new files, and could have only 2 + 1 + 1 copies. The [fault model](../docs/guarantees.md#fault-model) allows the site with two copies to be destroyed,
and the [fault budget](../docs/guarantees.md#fault-budget) allows each other site to lose the data of `pack_copies` - 1 = 1 store. A store that is merely down has lost no data and uses none of that budget,
so the lost store can be the one with the copy. A committed release, which is write-once, would then have no documents. Two sites with `pack_copies` copies each always keep one.
[The first fix](release.md#one-copy-per-site-lost) committed releases with too few copies. Publishing sooner needs documents that any later build can derive again from the ledger, byte for byte.

An independent tester (a model) reached the same conclusion. The wait still contradicts the promise that one failed store stops no publication, so it is a known issue:
no fix keeps both that promise and the fault budget while a release has new files. `tests/known_bugs/test_publication.py` is the expected failure, with the faults and the timeout of the tester's script.
A third store at each site avoids the wait.

**Fix.** The refusal named only files and sites. It now starts with the problems that name the silent or failed stores and links.

**Tests.** `test_dead_stores_delay_a_release_only_if_two_sites_lack_pack_copies` asserts a temporary refusal that names both dead stores, no release, and publication once one returns.
`tests/end_to_end/test_publication.py` keeps the faults and the limit of 20 s with three stores.

**Not changed.** Publication first restores a failed store's copies, which took over a minute in the year's run.
