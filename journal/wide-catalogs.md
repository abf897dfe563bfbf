# Cone search in 1,000 columns

The target is 1 s at p99 for 200 readers, within twice `--cache-mib`. With four processes that allows 20 ms of CPU time per cone.
All figures are of `benchmarks/wide_catalog.py` with cones of 5 arcseconds, at a load average of 55 to 75 on 32 cores.

| Design, on 84 leaves and 630 MB | Columns | CPU, ms | p99, s | Peak MB per process |
| --- | --- | --- | --- | --- |
| Read positions, then the requested columns, with one array per type | 3 | 18 | 1.62 | 176 |
| The same | All | 204 | 19.5 | 343 |
| Cache the row groups' bounds apart from the footer, and fill caches at the start | 3 | 2.1 | 0.33 | 213 |
| Also keep decoded rows on disk, in Arrow batches of 64 | All | 6.6 | 0.53 | 220 |

I expected column selection to suffice, but the standard's default is every column, and Parquet decodes a whole row group for one row.
Smaller row groups were not tried: footers grow as they shrink, and stored leaves would not gain.

A second catalog, with 15 leaves of 20,000 rows, nulls, strings and lists, first gave 14.4 ms and 1.72 s for all columns. After joining
the arrays of one type before formatting, three runs gave 9.0 to 11.0 ms and 0.94, 1.16 and 1.53 s.

A cold cache misses the target. From the stores, where the readers began before the cache had filled, p99 over 2,000 cones was
4 to 6 s, and 15 to 24 s with the server's own site down. A catalog larger than the row cache stays near the second row.
