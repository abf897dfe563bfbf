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
site whose nodes are all silent. Requests that were in flight when a site failed still waited, for up to 4.6 s, until
reads were [hedged](#a-new-server-and-a-site-that-fails-under-load).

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

## A new server, and a site that fails under load

A new server's first 10,000 cones had a p99 of 1.25 to 2.4 s. Timing every dial, RPC and manifest load showed that nearly
all slow cones began in the first second, or within a second of the failure:

- **Handshakes.** A cold cone reads a manifest, a footer and a row group in sequence. Remote reads rotated over eight
  lanes, so each of the three opened a connection, and took 0.53 s instead of 0.17 s.
- **Timeouts.** All readers soon waited 2 s for a paused store, and some then waited for a second one.
- **Misses.** Each remote read first asked the three local stores. These were 55% of all read requests.

Imports and manifest decoding were wrong guesses: they are unchanged in the last row below. The options were:

- **Holder first.** Start at a site that the ledger lists for the block.
- **Lanes by load.** Open another lane to a store only beyond 2 MiB in flight.
- **Pings.** Connect to every store at the start, and ping it before the idle timeout.
- **Hedging.** Repeat a read at another holder when its site has completed none for 0.25 s, and send new reads there.

The table has the p99 in seconds of three alternating runs at half size: 100 readers, two processes, 64 MiB of cache and
5,000 cones, with the failure after 2.5 s. Everything ran on six cores of a shared machine with a load of up to 51.

| Design | No fault | Own site fails | Another site fails | Own site down | Another site down |
| --- | --- | --- | --- | --- | --- |
| Before | 1.36, 1.37, 1.37 | 2.42, 2.37, 2.44 | 2.35, 2.38, 2.31 | 1.46, 1.42, 1.29 | 1.27, 1.42, 1.21 |
| Only holder first | 1.25, 1.32, 1.22 | 2.21, 2.20, 2.24 | | | |
| Only lanes by load | 1.26, 1.03, 1.14 | | | | |
| Only pings | 1.17, 1.44, 1.46 | | | | |
| Holder first and hedging | | 1.16, 1.24, 1.10 | | | |
| **All four** | 0.78, 0.76, 0.76 | 0.80, 0.75, 0.73 | 0.79, 0.78, 0.75 | 0.74, **1.14**, 0.75 | 0.78, 0.78, 0.71 |

Pings alone gain nothing, because they open one lane of the eight. When the server's own site fails, the maximum fell
from 4.76 to 1.06 s. Without a fault, throughput rose from 275-312 to 329-345 cones a second.

The run with 1.14 s had its slow cones well after the start, and its cause was not found. That version could hedge at a
site known to be down, which only repeated the read at the other holder. Three runs without that had 0.74, 0.71 and 0.77 s.

**The hedge delay counts a site's silence, not a read's age.** Otherwise a congested link would double the load. The
losing read is cancelled, unless it is the site's last: that one detects the recovery, or reaches the timeout that marks
a store as down.

**Costs.** With the own site down, where there are no misses to save, a cone's CPU time rose from 4.7-5.3 to 5.4-5.6 ms.
Without a fault, the median rose from 0.16-0.20 to 0.21-0.23 s. Over 600 connections, each took 41 kB, 7 ms of CPU time
to open and 0.14 ms to ping. For 1,200 stores that is an estimated 50 MB and 9 s in each process, spent in the background.

### Hedges built a backlog on the slower link

Cancelling a read frees only the caller: the store still sends its reply. When both links needed more than 0.25 s per read,
every read went to both sites at the pace of the faster link, so the slower link's queue grew for as long as a download lasted.
A read is now hedged only at a site that is not silent. If all holders are, it starts at the one that was heard last.

In virtual time, with 100 reads of 50 kB over links of 100 and 30 kB/s:

| Readers | Requests on the slower link, before | After | Replies still queued at the end, before | After |
| ---: | ---: | ---: | ---: | ---: |
| 1 | 100 | 50 | 43 | At most 1 |
| 4 | 100 | 29 to 32 | 70 | At most 2 |

The cost: a read that starts at the slower site can wait longer for its hedge. With one reader and that site listed first,
the reads and their 0.3 s pauses took 108 s instead of 95 s. The other three cases took as long as before.
One run of the half-size benchmark with real processes then had a p99 of 0.66 to 0.71 s in its four cases with stores.
