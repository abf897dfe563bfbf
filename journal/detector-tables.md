# Tables of detector stages

## Problem

A campaign of 500 exposures whose detector stage returns five rows for each image took 418 s on four cores at b6e99315, against a bound of 65 s from its jobs' sleeps.
It has 94,500 such images and 8,910 patches, and about ten patches read each image. Its three workers have 700 slots each, and started about 1,000 child processes in all.

Every figure below is from a shared machine, whose load average was 80 to 130 on 32 cores; one loop's time varied by a factor of two. Each campaign ran once, on four reserved cores.

## Roofline

A job's table is one Parquet file, because later stages and commands read it. Its rows cost almost nothing; the file and its columns do.

| CPU time for five rows | 6 columns | 55 columns |
| --- | ---: | ---: |
| Write the file | 0.14 ms | 1.0 ms |
| Read it | 0.08 ms | 0.6 ms |
| Compute its cells, in a call of their own | 0.08 ms | 0.08 ms |

One write and one read for each image are 21 core-seconds, or 44 µs for each row, of the 260 that the bound leaves on four cores.
The old path took 0.5 to 0.7 ms to encode a table, and 0.5 ms for each *pair* of image and patch: about 500 core-seconds.

## Changes

| Step | Campaign |
| --- | ---: |
| Before | 59% done after 118 s, and stopped |
| One call gathers many patches; the encoder makes fewer calls | 174 s |
| Small tables are encoded on the event loop | 135 s; 116 s in a prototype, in quieter minutes |
| The jobs of one schema are encoded together | 111 s, in each of two runs |

**Gathering** is now a batch function, although its stored specification keeps `function`, so open campaigns and pipeline versions do not change. A call decodes each image once, computes all cells
together, and groups tables by their schema with its units. Only the groups that have rows in a patch are compared, as the images were before. A worker has one such process for each core.

| 64 patches, without encoding their leaves | Before | After |
| --- | ---: | ---: |
| 1,000 images of 5 rows and 6 columns | 2.7 s | 0.13 s |
| The same with 55 columns | 18.2 s | 0.96 s |
| 200 images of 2,000 rows and 55 columns | 7.0 s | 0.88 s |

A call takes jobs up to 64 MiB of summed inputs. With 66 columns and 200 rows that is about 0.5 s, and each image is decoded 2.6 times instead of 10. Larger calls would decode less,
but a worker holds only about a second of work for each slot, so I expect them to leave slots idle; I did not measure that. A patch with over 32 MiB of inputs still runs alone, and shares no decoding.

**Threads.** After the first step a job cost the worker 3.7 ms, seven times its encoding in a loop. I first blamed the loaded machine, and then page faults.
A node sets the interpreter's switch interval to 0.2 ms, so two encoding threads and the event loop took the lock from each other all the time. A benchmark of the worker's calls alone, on its own core, showed only 15% of difference; the campaign showed the rest.
An async function's small outputs are now converted on the loop, in steps of an estimated 10 ms at most. Files and large outputs still go to a thread.

**Encoding.** A patch job computed its cells twice, and every table paid several library calls for each plain column. Medians of three alternating runs on one core, in ms for each job:

| Job | Narrow, before | After | With 50 more columns, before | After |
| --- | ---: | ---: | ---: | ---: |
| Detector, 5 rows, alone | 0.70 | 0.59 | 3.6 | 2.6 |
| Detector, 5 rows, in a batch of 100 | 0.65 | 0.19 | 3.2 | 1.3 |
| Catalog of 100 rows | 0.79 | 0.59 | 3.7 | 2.7 |
| Patch table of 300 rows | 0.88 | 0.66 | 4.2 | 3.0 |

A patch job's remaining time has no large part: a third is the file, and the rest is spread over cells, sorting, the sample and the digest.

**Row accounting** matched 16 leaves in 16 threads, and had the same contention. A store now uses one thread at a time. Neighbouring cells come from arithmetic on the interleaved bits,
their rows from a table of counts, and the search for a leaf's closest pair ends once any pair decides the verdict. CPU time for each of 34 patches, as the median of three runs:

| Patch | One core, before | After | Any cores, before | After |
| --- | ---: | ---: | ---: | ---: |
| 10,168 rows, with chance pairs on the borders | 29 ms | 2.8 ms | 214 ms | 9 ms |
| 10,168 measured rows and 14,295 dropped | 61 ms | 18 ms | 334 ms | 52 ms |
| 2,647 copied rows and 23,823 dropped | 8.3 ms | 7.1 ms | 65 ms | 20 ms |

The [earlier measurement](bug-lost-rows-only-counted.md) ran on one core with the default switch interval, and so missed the contention.

## Equal results

In 400 random batches of gathering and 500 of encoding, with mixed types, units, chunks, missing positions and faults, the old and new code gave the same leaves and error messages.
Row accounting gave the same replies in the three cases above and a fourth. The tests are `tests/pipeline/test_gathering.py`, `tests/worker/test_image_tables.py`, `tests/worker/test_conversion_steps.py` and `tests/release/test_neighborhoods.py`.

## Other shapes

| Campaign | Before | After |
| --- | ---: | ---: |
| 5,670 images of 200 rows and 66 columns from a batch function, on six slots | 121 s | 45 s and 47 s |
| 226,800 images of 20 rows, on six workers of 700 slots; its bound is 73 s | Not run | 177 s, with 30 child processes |

The second saturates its four cores, at 2,700 jobs a second against 1,900 for the first campaign.

## What stands in the way

The 111 s are 1.7 times the bound, and all four cores are busy throughout. While the tables are written, they go to:

| Processes | Cores |
| --- | ---: |
| Workers; a quarter of their time is the Parquet writer | 1.5 |
| Gathering; half is the Parquet reader | 0.5 |
| Nine registry nodes | 1.1 |
| Nine stores | 0.8 |

The first phase, which has no detector table, already takes about 42 s against 32 s.
I rejected two options on paper. Arrow's IPC format would be much cheaper to write and read, but changes the bytes that users' stages get. A Parquet writer and reader of our own would save at most 0.6 cores.
