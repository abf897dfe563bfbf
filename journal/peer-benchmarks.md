# Comparing skyledger with Parsl, Dask and PostgreSQL

A ratio is worthless if the peer does more work than skyledger or is configured badly. This entry records what
each side does and which configurations were tried.

Every number here is one run on 6 cores of a 32-core machine whose cores and disk other programs were using, at
load averages from 48 to 284. One configuration of skyledger gave both 57,332 and 38,592 jobs/s, so differences
below 1.5x mean nothing. These runs chose the options; they are not the project's figures.

## Isolating the image stage

The product has no switch that omits the patch stage, and runs both stages interleaved, shard by shard.
`benchmarks.image_stage` therefore gives one site all the jobs and replaces the patch function with one that
returns an empty output. The remaining asymmetries favour the peers:

| | skyledger | Parsl and Dask |
| --- | --- | --- |
| Two fsynced copies | Sent over TLS to store processes; each pack is hashed again | Appended to two local files |
| Rows | TLS, Raft on three nodes, then a Parquet manifest | Binary COPY on a Unix socket, `ANY 1` of two standbys |
| Job list | Expanded from the geometry of each block | A range of exposures |
| Also timed | Submission, patch jobs fetching one output per image, checkpoints, two more sites' nodes | Nothing; workers load the plan and connect first |

## Parsl and Dask

567,000 jobs, in jobs/s:

| Workers | Jobs per task | Parsl | Dask |
| ---: | ---: | ---: | ---: |
| 6 | 189 | 25,037 and 34,024 | 23,430 and 16,123 |
| 12 | 189 | 32,154 | 19,691 |
| 12 | 3,024 | 70,200 | 53,030 |

Two workers per core were expected to hide the fsync waits, but any gain was below the noise. Task size matters:
with 16 exposures per task both peers are more than twice as fast, and level with skyledger at this size. A ratio at
189 jobs per task should be quoted together with the one at `--exposures-per-task 16`.

Chosen without a separate measurement: Parsl tasks go straight to the executor, with a prefetch of four per
worker and no encryption. Dask's scheduler has its own process, with queuing, work stealing and profiling off.

## PostgreSQL

Version 15, 2M rows, 121 bytes per row with the primary key. Clients build the COPY stream with numpy.

| Clients | Jobs per COPY | Rows/s |
| ---: | ---: | ---: |
| 6 | 189 | 118,195 |
| 8 | 189 | 380,905 (load average 83; the others ran at 121 to 130) |
| 16 | 189 | 264,597 |
| 32 | 189 | 210,838 |
| 16 | 2,048 | 337,671 |

Directly before the 8-client run, the registry committed 5M rows at 1,152,937 rows/s while its stores sealed them,
with 40.3 bytes per row in each log and 36.0 in each copy of the manifests.

## Mistakes

- The failover benchmark first counted repeated first attempts at all sites, and reported 17,911 and 2,765
  restarts. A trace of the second run showed that all 2,765 had started at two other sites, before the kill. It now
  counts only the site whose leader is killed.
- The PostgreSQL setup first called `sync()` after `initdb`. On the busy disk, four runs hit their timeouts, one
  of them while deleting the data. Without it, seven runs in a row finished.
