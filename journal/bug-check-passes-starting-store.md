# `cluster check` passed while a store was starting

Seen twice in `tests/golden/test_upgrade.py` on a busy machine: after `cluster check --wait-seconds`, a command failed with "method 'store.ping' is not registered".

**Cause**, from reading. A store answers the check as soon as it has joined its cluster, but serves files only after it has read its disk.

**Fix.** The check also pings each store. It costs one call for each.

**Test.** `tests/deploy/test_check.py`.
