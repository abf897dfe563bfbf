# A site that was restored in mid-campaign stalled it (2.14)

**Found by** two independent testers (models), of the core and of operations. Jobs were done but never accepted, or waited for an input for ever.

**Cause.** The restored site seals blocks again, with other bytes under the same epoch.

1. Its patch jobs read those, while the ledger had accepted the earlier manifest. R5 then refused them, and nothing raised their epoch.
2. Another site kept its receipt for the earlier, unaccepted manifest, and ignored the new one.
3. Found by reading: the scheduler assumed that the site's own accepted blocks had been sealed in its log, so it did not queue their readers.

**Fix.** An acceptance that differs from the local seal marks the started readers, and the site reassigns those to itself as a `loss`.
A receipt replaces one for another manifest of its epoch, unless that is the accepted one. The scheduler refreshes the readers.

**Tests.** `tests/registry/test_restoration.py`.

**Cost.** The stored field `has_replaced_input`, in cluster version 4. Receipts in entries of earlier versions apply as before.
A site that copied such an acceptance under an earlier build may lack the mark; `site fence` and `site resume` end that stall.
