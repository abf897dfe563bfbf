# Section 5, lead: `run --no-verify` deleted the earlier export

**Found by** an independent tester (a model), by reading. A test confirmed it.

`previous-release/` must stay until the new export has passed verification, but `run` removed it unconditionally.
It now does so only after verifying. The test is `tests/cli/test_run_output.py`. The cost is the space of one more export.
