# A drain succeeded for the site that relayed the only route

**Found by** an independent tester (a model) of histories. With the link between two sites down, the third was drained and switched off, and the ledger lost its quorum.
The tester also read that a second drain could use the other sites' confirmations from the first.

**Cause.** A drain checked only that the other sites were available. Their confirmations did not say which drain they were for.

**Fix.** A drain waits until both report a direct route to each other. A confirmation has the number of times that the drained site has returned to service.

**Tests.** The last two tests of `tests/ledger/test_view.py`.

**Cost.** One field in a report. `status` shows `draining` again while that link is down.
