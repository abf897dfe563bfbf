# The structure of the leader

## Problem

The leader's constructors started 19 loops that polled shared state. Four modules inferred a block's state from optional
fields, and three defined "started". An exception in a scheduling heuristic propagated into `RegistryMachine.apply` and
stopped both Raft groups of the node.

## Counts

The second column is commit 55c696b, before dispatch was redesigned.

| | a5ad806 | 55c696b |
| --- | --- | --- |
| Polling loops that a constructor starts | 19 | 3, all in the dispatcher |
| Steps that run on events and on deadlines that they compute | 0 | 14 |
| Periodic by nature: peer polls, ledger reads, node health, status samples | among the 19 | 4 |
| Definitions of "started" | 3 | 1 |
| Components that write one shared set of unreadable blocks | 3 | 0 |
| Meanings of `STALE_AFTER_S` | 4 | 1 |
| Numeric module constants in `registry/` | 95 | 121 |

Constants were counted with `git grep -E '^_?[A-Z_]+ = [0-9]'`. They rose: stall detection, silent workers, repair reports and
slow links added timeouts, shared constants were split, and no heuristic was deleted.

## Decisions

- **The block state is derived, in one function.** Storing it would change the snapshot format and add a value that can disagree
  with the ledger's record.
- **The leader checks transitions after `apply`, and reports a violation as a problem.** An assertion inside `apply` would stop every
  replica at the same entry, again after each restart.
- **A scheduler exception discards only the dispatcher's state**, which is rebuilt from polls as after a failover. Restarting all
  services, or stepping down, is simpler, but a deterministic bug would then keep `status` from showing it. Polls are refused
  meanwhile, because a reply without a campaign would cancel running jobs.
- **Reassignment is a synchronous machine** with two events and four instructions.

## What went wrong

- The transition check skipped ledger deltas that contain a campaign's specification, assuming that the campaign was new. A replica
  that was restored from a snapshot sends it again, so the check missed a reassignment and raised a false alarm in the simulation.
- Relocation of old rows was first triggered by completions only. A log that grew from failure reports was then never compacted; an
  existing test caught it. Polling had hidden that dependency.
- Draining and rebalancing disagreed on a block with only failed attempts, and both were right. It is not started, so a drain may move
  it. Rebalancing has a separate condition, since each move would reset the attempts.
