# 1.8: adding stores made the leader declare intact packs lost

**Found by** an independent tester (a model) of storage. With the `stores` list extended and only some processes restarted, the same blocks were revoked in every epoch.

**Cause.** A worker wrote to the new stores, and a store with the old list took the answers of the stores that it knew as those of the whole site.

**Fix.** A store on its own disk accepts no upload until a leader has answered its heartbeat, and the leader first commits the length of its list (`StoresAdmitted`).
It revokes a block only while its own list, every store's and the committed one are equally long, and `status` names any difference. A store's answer to a search has its
list's length, so another site or a reader with an old list proves no loss either. The committed length falls only after an audit has finished on the shorter list.

**Tests.** `test_added_stores_revoke_no_done_job_while_nodes_have_the_old_list`, with an old and with a new leader, and `test_store_with_an_outdated_store_list_proves_no_loss`.
The first passed without the fix until it held back acceptance, since the other sites had the new list and accepted the blocks before an audit.

**Cost.** One entry type and one snapshot field in cluster version 4. A store that starts while its site has no leader takes no uploads until there is one.
A lost block is recomputed only once the leader has heard every store in its term.
