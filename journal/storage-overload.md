# Overload of site storage

**Problem.** Shared storage that could take 25 packs/s yielded 0.9. Each writer of a new directory fsynced all its ancestors, a write of 10 s
counted as a failure, and stores then left service and started a check of every file. Three `SlowDown` replies did the same on S3.

Figures come from `python -m benchmarks.overload --phases 0.5x30 1x60 3x300 0.5x30 0.5x30`, on one 8-core virtual machine for each backend.
Rates are jobs/s in the 300 s phase, with one value for each run. The limits are emulated. Two filesystem runs shared their machine at a time.
All variants but 1ef9322 include the workers' backpressure.

## A filesystem with 200 fsyncs/s

With `--bottleneck filesystem --capacity 50 --workers 600`. An image job needs four fsyncs, so the roofline is about 50 jobs/s.

| Variant | Done | Accepted | Done 30 to 60 s afterwards, of 25 |
| --- | --- | --- | --- |
| Final, at load 1 instead of 3 | 48.9 | 48.6 | |
| **Final** | 48.9, 48.8, 48.2 | 47.5, 47.3, 47.3 | 24.8, 24.2, 24.5 |
| 1ef9322 | 15.0, 14.4, 14.6 | 4.4, 0.0, 4.7 | 3.9, 0.6 |
| Final, but with the fsyncs of all ancestors | 33.3 | 33.0 | 30.2 |
| Permits, refused after an expected wait of 2 s | 48.9 | 42.5 | 24.6 |
| No permits | 48.3 | 47.6 | 23.9 |

I expected permits to help, and the first version was worse than none. Refused writes overtake each other, and a block waits for its last write.
Stores now queue 2,048 writes in order before they refuse any.

Permits gain nothing while the storage's own queue is under about half a minute. That queue grows with the fleet, and a seal waits in it twice.
With 40 fsyncs/s and `--capacity 10 --phases 6x120 6x300`, 8.4 jobs/s were accepted with permits and 1.5 without. So they stay.

| Option for the number of permits | Result |
| --- | --- |
| A setting | Not built. The capacity changes with the center's other users |
| Refuse while the store's own probe is slow | Not built. All waiting workers would start together |
| **16, plus one for each write confirmed in the last 2 s** | Doubles with each round trip on fast storage, and keeps a queue of 3 to 4 s on slow storage |

A slow fsync no longer counts as a hang while reads return. The cost is that storage on which only writes hang is detected after 120 s instead of 10.
That change was not measured by itself.

## S3 with 400 requests/s

With `--bottleneck s3 --capacity 40 --workers 150`. A job needs about 11 requests, of which patch jobs' reads are the largest part.

| Variant | Done | Accepted | Done 30 to 60 s afterwards, of 20 |
| --- | --- | --- | --- |
| Workers' retries at most 3 s apart, at load 0.9 instead of 3 | 34.1 | 34.2 | |
| Workers' retries at most 3 s apart | 32.8, 32.9 | 29.8, 28.6 | 20.4, 19.4 |
| The same, without permits | 31.1 | 26.7 | |
| Reads at most 0.75 s apart | 35.5, 34.1 | 32.5, 30.1 | 19.4 |
| 1ef9322, which wrote each file 4.0 times | 2.0 | 0.2 | |

The runs with 0.75 s reached 95% and 88% of 34.2, against a target of 90%. The second ran on the other machine. Jobs are done at the peak rate, so
the shortfall is the growth of the unaccepted ones, by 900 to 1,200.

The one layer of retries is the request, and boto3's own are off. Retrying only at the outermost caller was not built: with 60% of requests
refused, a seal or a multipart upload would almost never finish. The delay sets the priority: stores first, then reads, which finish shards, then workers' writes.

### With the confirmation on two hosts

Each of three machines ran all four cases, with up to 18% of its CPU time stolen. The peak runs used `--phases 0.5x30 1x60 0.9x300`.

| Variant | Accepted at load 0.9 | Accepted at load 3 | Ratio | Growth of unaccepted jobs |
| --- | --- | --- | --- | --- |
| ac97979, with the retries above | 32.5, 32.3, 32.4 | 28.4, 26.6, 25.7 | 87%, 82%, 79% | 937, 1,480, 1,379 |
| **Final:** [two hosts confirm](storage-views.md#races-found-by-shifted-timing), a queued write is no error, and a throttled write always waits 1.5 to 3 s | 28.8, 28.1, 28.2 | 27.4, 25.3, 27.5 | 95%, 90%, 98% | 170, 395, 392 |

The ratio rose because the peak fell by 12%; the rate under overload is unchanged. The second confirmation adds one request to a job's 11, which would explain 8%.
The longer delay should lower the share of refused requests, which was not measured. Nor were the three changes measured separately.
Load 0.9 now exceeds the capacity, so a lower load may give a higher peak.

## Left

- Reads have no permits. Only a worker's 32 threads and the delays bound them.
- The workers' processes were short of CPU at times in the S3 runs, because each runs 25 workers' clients.
- Nothing has run on real NFS, Lustre or Amazon S3.
