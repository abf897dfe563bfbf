# Entries, batches and replies had no bound in bytes (2.11)

**Found by** independent testers (models) of the core and of the fleet.

| Symptom | Cause | Fix |
| --- | --- | --- |
| With a ledger over 32 MiB, a returning site never caught up | Its delta was one entry of the site's log | Over 4 MiB, the encoded delta is committed in parts. The last part applies it, so no copy shows half a decision |
| With 2.4 MB of `parameters`, 400 workers never loaded the campaign | Each reply of a batch had the pipeline, and batches had only a count limit | A batch has the pipeline once. Batches of polls and replies end at 4 MiB |
| By reading: a backlog of about 95,000 blocks was never accepted | Its checkpoint was one entry | A target has about 8,192 blocks at most. Its frontier is copied, so that it is acceptable alone |
| By reading: at about 330,000 accepted blocks, the dashboard and `release publish` failed | The ledger's delta and a campaign's records were one frame | These replies, and a restarted store's retention update, span frames |

**Rejected.** Splitting a delta by records: a copy could then show a shard as accepted before its inputs.
Cutting a checkpoint at a count: without a frontier's INPUT packs, no subset may be acceptable.

**Tests.** `tests/registry/test_bounded_work.py`, and `test_only_a_method_with_a_large_reply_may_exceed_the_limit`.

**Cost.** A new entry, snapshot field and frame kind. Polls, replies and deltas are encoded twice. A large backlog copies some more INPUT packs.
