# Catalog server

The aim was a p99 under 1 s for 200 concurrent readers of small cones, in leaves of 22,222 rows (440 kB) that mostly
miss the cache. The readers never pause, so the mean latency is 200 divided by the throughput. Figures are single runs
of `benchmarks/cone_search.py` or of its readers, on a 32-core machine with a load of 6 to 37.

Cones per second, and p99 in seconds:

| Design | Export | Stores | Another site down | Own site down |
| --- | --- | --- | --- | --- |
| One process, two decoder threads, whole leaves (20 s) | 204, 1.28 | 320, 2.05 | 310, 4.51 | 202, 9.35 |
| Cheaper cone cover and number formatting (15 s) | 231, 1.44 | 326, 1.79 | | |
| No decoder threads (15 s) | 265, 1.18 | 322, 2.89 | | |
| Four processes; avoid a silent site; alternate holders (30,000 cones) | 1,190, 0.24 | 1,140, 0.62 | 640, 1.93 | 454, 1.75 |
| Row groups (30,000 cones) | 794, 0.39 | 937, 0.71 | 887, 0.76 | 500, 0.69 |

The three changes of the fourth row were not measured separately.

**Threads were a wrong guess.** Parquet decoding releases the interpreter lock, but the threads raised the CPU time of a
cone from 3.0 to 4.4 ms and gained no throughput. A switch interval of 5 ms instead of 0.2 ms changed nothing. Processes
on `SO_REUSEPORT` sockets scale, at the price of a divided cache.

**A silent site cost a timeout for each store.** The store client learns about stores one by one, and probes them again
with a caller's request. The server now polls each site's registry nodes in the background, and skips the stores of a
site whose nodes are all silent. Requests that are in flight when a site fails still wait, for up to 4.6 s. Hedged reads
would shorten that, and were not tried.

**Then the link was the limit.** A block is at two of three sites, so about a third of the reads are remote even without
a fault, and 1 Gbit/s carries 280 whole leaves a second. Rows are sorted by `_healpix_29`, so a row group is a compact
region. The server reads the footer and then the groups whose statistics overlap the cone. That costs a second round
trip and some throughput without faults, and this in `encode_leaf` (median of 300 interleaved calls):

| Maximum rows per group | Time, ms | Bytes per row |
| --- | --- | --- |
| One group, no statistics | 4.94 | 19.80 |
| **8,192** | 5.47 | 19.95 |
| 4,096 | 6.37 | 20.06 |

The statistics add 90 bytes to a leaf of 100 rows.

**Start.** An index of all leaves would need 7,251 manifests, and the map from patch to shard is in the 27 MB plan.
But the ledger has each shard's centre, which identifies its cell and order: recovering the year's shards takes 17 ms,
and decoding its 36,922 records 236 ms and 40 MB.

**VOTable version.** Simple Cone Search 1.03 names VOTable 1.0 and 1.1. With 1.1, astropy read a null integer as 0, which
is a wrong answer. Replies use 1.3, as does the example in the standard's third erratum.
