# Returned jobs moved for ever, or ended `publish --wait` (3.14)

**Found by** independent testers (models) of workers and of the known issues.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A job too large for every `TMPDIR` reached epoch 72, and was never listed | Each return suspended the workers, so rebalancing moved the block, which reset the count | Above epoch 6, a block with returned jobs is not rebalanced | `test_block_with_returned_jobs_stops_moving` |
| `publish --wait` exited with a permanent refusal, and the campaign completed once `TMPDIR` had space | Every `blocked` state was permanent | It is not if only returned jobs block it, since they keep running | `test_refusal_for_returned_jobs_is_not_permanent` |

Treating every such block as started would keep it at a site whose disks are all full, while the others could run it.

**Cost.** Without `--timeout`, `publish --wait` now waits for a job that never fits until an operator acts. It prints the cause.
