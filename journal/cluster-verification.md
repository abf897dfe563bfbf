# Verifying and publishing a release that fits on no machine

A year's release is 824 GB of leaves and 83 GB of manifests. `verify` needed all of it in one directory, read only the
leaves' footers, and recounted the image jobs in a 416 MB array. Publication downloaded 7,251 patch manifests from
three sites.

## Design

Stores run the tasks. Workers could have, but that needs leases, a kind of job and a result record in the registry, for
work that changes nothing and can simply run again. The operator's command is the scheduler, and keeps no durable state.

The recount became a multiset hash: each block returns the sum of its keys' hashes minus the sum over its own range of
consecutive keys, and the residues must add up to 0. It no longer says how many jobs are distinct. I rejected bitmaps
because a shard has a few detectors of each of thousands of exposures, so they would stay proportional to the jobs.

Recomputing `_healpix_29` calls libm. Among 40 billion rows, some may land in an adjacent cell on a different CPU, so
a mismatch is an error only beyond four cell sides, 1.6 milliarcseconds.

## CPU per task

`benchmarks/verification.py` on 10 random shards of year.toml, with timers around each step. Files are in memory. The
mean shard had 5.16M catalog rows, 58,400 image jobs and 602,000 edges. One run, on a shared AMD EPYC:

| Step | Seconds per shard | Per unit |
| --- | ---: | --- |
| Decode leaves, and check ids and order | 0.305 | 59 ns per row |
| Recompute `_healpix_29` | 0.209 | 41 ns per row |
| SHA-256 of leaves | 0.081 | 16 ns per row |
| Expand the shard | 0.106 | 177 ns per edge |
| Input digests | 0.026 | 44 ns per edge |
| Decode and check image manifests | 0.018 | 310 ns per image job |
| Whole task | 0.80 | |

That is 5.8 s on each of 1,000 cores. I expected the edges to dominate; they are a sixth. Moving the same bytes at
50 MB/s takes 18 s at each end, so I optimised no check further, and tasks prefer a store with the shard's manifest.

## The operator's side

The real publication and verification code on the year's plan, against stand-ins for 1,000 stores that return
synthetic replies. These figures omit TLS and the distribution of the plan.

| | CPU | Peak memory | Calls | Largest reply of a store |
| --- | ---: | ---: | ---: | ---: |
| Publish | 1.8 s | 546 MB | 153 | 68 kB |
| Verify, with the stand-ins' own cost | 6 to 7 s | 588 MB | 7,251 | 5 kB |

The largest message is the ledger's records, 5.2 MB. The largest cost of publishing is formatting the 18 MB partition
list. I therefore did not make `--wait` index manifests while the campaign runs.

In virtual time, with each task taking twice its measured CPU time plus its bytes at 25 MB/s, verification took 55 s.
With 20 stores down and 20 slowed 20-fold it took 59 s and 140 more calls. This is a model of the scheduler and not a
measurement of a cluster.

## Real processes

flood-tenth.toml with 2,000 rows per patch (1.13M image jobs, 24.4M rows, 848 MB), 12 stores and 150 ms round trips, one
run on a loaded machine: `release verify` took 5.0 s, and `verify --processes 3` on the export 7.7 s.

## A stopped site

Tasks avoided a stale site, but stores still tried each input manifest's holders in ledger order, and waited for a
timeout on every store of that site. The command now puts stale and failing sites last whenever it starts an attempt.
These are two runs each of 15 shards, with three stores per site, 150 ms round trips and one site under SIGSTOP. With
all sites running, verification took 1.8 and 1.9 s, loading the plan included.

| The site was stopped | Before | After |
| --- | ---: | ---: |
| Long enough to be stale | 4.2, 4.2 s | 1.4, 1.3 s |
| Just before the command | 11.5, 9.5 s | 7.3, 6.1 s |

In the second case the first attempts start before anything has failed, and still wait for their timeouts.
