# 5.17: `transfers` totals fell

Listed as W11, from a run on separate machines.

**Cause.** The leader added up the counters of the stores' latest heartbeats, which start at 0 in each process.

**Fix.** A heartbeat has a token of its process. The leader adds each process's counters to the store's earlier total, and logs changed totals every 2 s.

**Rejected.** Showing only logged totals, which never fall: the scheduler estimates link rates from the same figures, and a late commit would look like a faster link.

**Test.** `tests/simulation/test_monitoring.py`.

**Cost.** One registry entry every 2 s while files cross sites, and a field in version 4.
