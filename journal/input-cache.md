# Staging and caching inputs

[Private copies](attempt-isolation.md) later replaced the shared files below.

**Problem.** A worker fetched a whole lease's inputs at once, so a `TMPDIR` of 2.5 times the documented size stayed full for ever.
Leases shared nothing: `bytes.toml` read each image 10.2 times. Commands copied every input again, 46 GB for 2 GB of images.

## Bounding the space

Splitting a lease into parts with a file each was not built: one slow job would pin its part, and parts would fetch shared images
again. A lease's small inputs keep one sparse file, which is filled just ahead of the slots and has holes punched behind them.

The first version named a full `TMPDIR` only in the worker's own 5 s suspension, which never lasted long enough to become a problem
in `status`. The leader now reports a job that is given back twice. That took a job of 1.3 GB to test, since smaller ones moved to memory.

## Sharing files with jobs

| Protection | Verdict |
| --- | --- |
| File modes alone | Root ignores them, and the owner can change them |
| Sealed memory files | Not built: the edge job has 6 GB of inputs and its worker 4 GB |
| Read-only mounts, or reflinks | Not built: pilots may lack user namespaces, and ext4 has no reflinks |
| Read-only modes, then compare size, mtime and ctime when the job ends | Chosen. Links are symbolic, because a hard link changes the ctime |

The cache evicts only after the next job has claimed its files. Evicting on release would make consecutive jobs that are larger than
the cache fetch everything again. Commands on 20 shared images of 20 MB now write 4 times the images' bytes, stores included.

## Leasing runs of neighbours

A busy worker frees one slot at a time, so neighbouring patches went to different machines, and a long job's inputs were fetched
only once its slot was idle. The test had the 800 exposures of `bytes.toml` at 2.5 MB each, patch jobs of 2 s, and six workers
of four slots at one site. Each row is one run, at a load average above 100.

| | Bytes read / written | Slot-seconds waiting for inputs | Makespan |
| --- | --- | --- | --- |
| Cache alone | 5.2 | 620 | 109.9 s |
| Cache and runs | 4.0 | 470 | 101.5 s |

The gain is smaller than the geometry allows for runs of 64. A run is limited to a quarter of the site's remaining work per slot,
and this campaign is short. A campaign long enough for full runs has not been measured.

## Result

On `bytes.toml`, workers read 1.4 times the bytes written, and the makespan fell from 176 s to about 100 s
([all runs](measurements.md#t13-images-of-20-mb)). Workers' CPU time halved, but the stores still use 380 CPU-seconds on local disks,
so the target of 400 in all is missed there. Two things remain unexplained: slots wait for inputs for about 30% of their time,
and 522 to 957 jobs are rebalanced in a campaign of 1,212, against 403 before.
