# Checkpoint pacing: link bytes against work lost at a fence

`scenarios/outage-small.toml` with the fault at 50% progress; one verified run of each, side by side.

| `checkpoint_interval_s` | Frontier bytes | Results refused | Ledger writes | Makespan |
| --- | --- | --- | --- | --- |
| **0.4** | 21 MB | 36,704 | 265 | 196.6 s |
| 10 | 17 MB | 39,514 | 178 | 198.1 s |
| 40 | 11 MB | 39,492 | 133 | 198.0 s |

Manifests and catalogs are about 110 MB in each run, so on a fast link the frontier is not worth saving. About 24,000 of
the refused results were done during the outage, which no pacing can save. Most of the rest belong to shards whose patch
jobs had not finished. The interval therefore matters less than expected.

On a slow link the interval is irrelevant, because the next target is frozen only when the last is accepted. `edge.toml`
copies 240 to 310 MB of frontier, which is what its links have left after the inputs.

## A frozen set must not hold up the last checkpoint

The first design on paper froze a set and waited for all of its receipts. On `edge.toml` one shard's frontier takes tens
of seconds, and the campaign's last checkpoint would have queued behind it. What was built instead sends manifests as
soon as they are needed, offers the frontier only a couple of seconds' worth at a time, and proposes whichever subset of
the receipts satisfies R5 and R6. When a site's last patch block seals it has no frontier, and the rest is never sent.

The price on `edge.toml` is that accepted progress rises slowly, and most of it arrives at the end.
