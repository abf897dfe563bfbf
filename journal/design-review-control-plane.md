# Design review: the control plane

A model read every file of `registry/`, `ledger/`, `protocol/`, `client/` and `node/`. vulture found no unused
function there.

## Bugs

Both came from reading, and concern a leader's state that outlives a cancelled campaign. Each has a unit test that
failed before its fix. Neither was seen on a cluster.

- The repair step looked up a suspect block in the latest campaign. If a smaller campaign had replaced the block's
  own, a `KeyError` ended the leader.
- A cancellation left the campaign's blocks in the queue of missing inputs. Starting such a transfer asks the next
  campaign's scheduler for the priority of a block that it may not have.

## Changed

| Finding | Change |
| --- | --- |
| The client recognized failed jobs by the words "it failed with" | `JobGroup.quotes_failure` |
| Two messages and handlers gave a campaign's name, plan and pipeline | One `CampaignOutline` |
| Written more than once: job set validation, `SealRequest`, `PACK_KINDS`, the linearizable read of a campaign, the poll of registry nodes, the description of an action | One copy of each |
| `fenced_sites` included drained sites | `out_of_service_sites` |
| `Receiver` also fetched documents; `MonitoringHandler` and `Controller.publish_release` were thin wrappers | `DocumentFetcher`; the wrappers are gone |
| Every receipt was rescanned every 5 s | Only undeclared ones are. With 12,300 declared receipts a pass takes 0.01 ms, against 2.6 ms for a full scan |
| `jobs why` gave no age or cause for a sealed block without a receipt | It gives both |
| `jobs logs` printed the end of a log twice | Once |
| `audit` lacked the publisher's name and local pauses | It has both |

Four bounds from the year-scale runs now have tests, each of which fails when its fix is reverted: compaction under a
long span of unaccepted rows, the frontier's priority, `MAX_SURPLUS_JOBS`, and the slot share of speculative copies.

## Left

- A local pause stays in its site's log, so only that site's `audit` shows it. Forwarding it to the ledger would add
  actions at arbitrary later times, such as between building a release and committing it.
- A handoff's age starts again at a failover. A drained site that declines an offer is reported as unreachable files.
- `suspect_blocks` is one mutable set that three duties share, and it does not name its campaign.
- Per-stage values are two-item lists indexed by `is_patch_block`. A stage enum would read better.
- `Campaign.totals` is a `defaultdict`, so building a status adds keys to the leader's copy of the ledger.
- `registry/campaign.py` is at the size limit for a module. Its queries and its transitions could be separated.
