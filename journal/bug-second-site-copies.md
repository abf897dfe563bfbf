# 1.1: a second site kept two copies whatever `pack_copies` was

**Found by** an independent tester (a model) of storage. With five stores, one destroyed site and two emptied disks at another lost a
published release, although both faults are within the budget. After a prune, the owner's own files fell to two copies too.

**Cause.** A store capped the copies at two whenever a request named source sites, on the theory that the other site's copies
make up the difference. The budget allows that site to be lost at the same time.

**Fix.** The cap is gone. Earlier releases need no migration: an upgrade restarts every store, each restart starts an audit of all
campaigns, and the audit adds the third copy inside the site.

**Test.** `test_concurrent_requests_share_one_transfer_and_give_pack_copies`. It and one test of ring positions had asserted the two copies.
The simulation's invariants for R1, R6, R10, drains and repairs accepted two copies as well, and now require `pack_copies`.

**Cost.** With five or more stores a release takes six copies instead of five, and a receipt or a publication needs three writable stores
at a site instead of two. No more bytes cross a link.
