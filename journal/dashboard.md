# Dashboard

The registry leader's core limits a year's run, so a dashboard must cost it almost nothing. The dashboard keeps a copy
of the ledger with the same deltas that a site uses for its own copy, and derives everything else itself. CPU time of
one call each, on the year's plan with generated records:

| Step | Where | Time | Bytes |
| --- | --- | --- | --- |
| Build and encode all 36,922 records, once | Leader | 13 ms | 5.3 MB |
| A delta of 122 records | Leader | 0.05 ms | 16 kB |
| Encode three reports of 1,000 blocks | Leader | 0.1 ms | 17 kB |
| Classify 7,251 shards, each second | Dashboard | 12 ms | 29 kB |
| Project the map, once | Dashboard | 349 ms | 680 kB |

The first map drew each shard's whole cell, which needs no plan. The screenshot showed the mistake: a sparse shard at the
edge of a survey is a very large cell, so the demo's field of about 11 degrees looked 40 degrees wide. The map now reads
the plan and draws the observed patches, merged into the largest cells that stay inside one shard.

Done counts are not monotonic: they fall at a fence, and jump when a stale site returns. The throughput therefore sums
only increases between consecutive polls in which a site was current, and every metric is a gauge.
