# 1.12: both copies of a pack stayed on one host

**Found by** two independent testers (models), of storage and histories: after `replace-node` onto another store's host, and after a worker had been cut off from the other hosts for seconds.

**Causes.** `Placement` copied the stores' hosts at the start, as did the witness lists of site storage. A writer that reaches too few hosts uses one twice, and nothing recorded that.

**Fix.** Hosts are read from the running configuration. A writer marks a colocated upload, the store counts it in its heartbeat, and the leader audits the site once enough hosts are writable.

**Rejected.** Refusing colocated copies would stop a site with three stores on two hosts whenever the single store is down.

**Tests.** `test_placement_follows_a_store_that_moves_to_the_host_of_another` and `test_copies_that_a_worker_had_to_put_on_one_host_are_repaired`.

**Cost.** One audit of the site for each such episode, and consecutive audits while a writer stays cut off. Until the audit reaches a pack, one host has both copies; `status` shows the repair.
