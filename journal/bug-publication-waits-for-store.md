# Publication waits while two sites each lack a store (2.15, partly fixed)

**Found** in our own runs, as H4, and reproduced by an independent tester (a model) of histories. Each site had two stores, and one was dead at each of two sites.

**Open.** A release's documents are new files. Those two sites can each store one copy, so the loss of the third site and of one store
at each other site, which the [fault budget](../docs/guarantees.md#fault-budget) allows, would lose them. [The first fix](release.md#one-copy-per-site-lost) committed such releases.
Counting one full site and two single copies has the same flaw. A safe fix needs documents that any later build can derive again from the ledger, byte for byte.

**Fix.** The refusal named only files and sites. It now starts with the problems that name the silent or failed stores and links.

**Tests.** `test_dead_stores_delay_a_release_only_if_two_sites_lack_pack_copies`, and `tests/end_to_end/test_publication.py`, which keeps the faults and the limit of 20 s with three stores.
`tests/known_bugs/history/publication_waits_for_dead_store.py` shows the wait.

**Not changed.** Publication first restores a failed store's copies, which took over a minute in the year's run.
