# Large inputs on a machine of small workers

## Problem

Pilots often have one slot each. Each had its own cache, so every patch job fetched nearly all its images: about ten reads for each write.
A deep field's patch can also have more inputs than `TMPDIR`, and then never started.

## Sharing

| Option | Verdict |
| --- | --- |
| A cache daemon for each machine | Compared on paper. Another process to start, upgrade and survive |
| One directory with a shared index and locks | Compared on paper. It outlives killed workers, and a paused one holds its locks |
| Each worker keeps its cache, and peers make hard links | Chosen. The kernel counts references, and nothing is left after a kill |

A peer verifies the SHA-256 of what it links, so it trusts no other process. A file is offered when its download starts, since neighbouring patches start together.
A link advances a file's change time, so the check after each job now compares only the size, inode and modification time.

With 120 images of 20 MB, one site, 16 one-slot workers and four cores of a busy machine, in one run each:

| | Bytes read / written | Makespan |
| --- | --- | --- |
| Separate caches | 9.4 | 114 s |
| Shared | 1.2 | 69 s |

That whole field fits in the 16 caches. Pilots with a private `TMPDIR` share nothing.

## Streaming

A function's process asks its worker for each value through a Unix socket. The value is followed by a marker once it has matched its SHA-256.
The job may catch the error of a failed read, so the worker itself discards the lease's later outcomes.

Streaming gives up the cache and the prefetch, so it starts only where the staged jobs' inputs exceed three quarters of the free space.
Three jobs that each read 2 GB published and verified with a `TMPDIR` of 200 MB.

Not built: commands that use files on site storage in place, and streaming of values under 256 KiB.

## The cost of large outputs

Jobs with outputs of 20, 5 and 20 MB on shared storage cost 7.8 CPU-seconds per GB on a busy machine, against a roofline of 2.1: 2.3 in the job's process, 5.2 in the worker and 0.3 in the stores.

| The worker's samples | Share |
| --- | --- |
| Writing the packs | 28% |
| Joining a pack's values | 14% |
| Hashing each value | 12% |
| Hashing each pack of several values | 10% |
| Receiving from the job's process | 9% |

`perf` then showed what the Python profile had hidden: two thirds of the worker's time was in the kernel, and the largest part of that cleared fresh pages. A reply of 45 MB is above malloc's largest threshold for `mmap`.

| Change | Verdict |
| --- | --- |
| A pool of up to 256 MiB for replies and commands' output files | Kept |
| A pack is a list of buffers, down to the write or the upload | Kept. Neither was measured alone |
| One hash for each byte in the worker | Not built: a pack's name is its SHA-256, so that changes the stored format. A pack of one value is hashed once already |
| `vmsplice` from the job's process | Not built: the sends had a quarter of the receives' samples |
| Stores hash pieces as they arrive | Not built: reading the file again is what finds a piece that the disk has lost since |
