# 5.19: `status` omitted an expiring worker certificate

Found by an independent tester (a model) of operations.

**Cause.** Only the registry leader reported the certificates of its inbound connections, and workers connect to stores and front ends.

**Fix.** Their heartbeats and batches carry their own lists. No cost.

**Test.** `tests/simulation/test_monitoring.py`.
