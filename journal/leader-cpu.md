# The registry leader's CPU: several Raft groups, or one group with threads

## Problem

In `benchmarks.registry` the leader used a full core. The year needs 2M rows/s, in reports of about 5,000 jobs, from an event
loop that also serves 400 workers. At 240 ns per row, rows alone would take half of that loop.

With such reports, `perf` gave the kernel 34% of the leader's time, libcrypto 21%, the interpreter 18% and `memmove` 16%.
py-spy gave encrypting and sending to the followers 40%, encoding those messages 5%, receiving 13% and the log's thread 17%.

## Designs

**One group** (on `main`). One thread for each follower encodes, encrypts and sends entries, on its own event loop.

**Several groups** (branch `experiment/several-groups`). Three groups divide the blocks by number, each with a process on every
node. Only the commit path is built: they share no scheduler, seals or checkpoints, so the rates are an upper bound.

## Measurements

Two alternating runs each, on an otherwise idle 32-core machine, with sealing. Large reports: 45M rows, 32 in flight.
Small reports: 20M rows, 128 in flight. CPU is in ns per row. The first five lines are cumulative.

| Change | 5,000 jobs: M rows/s | Event loop | All leader CPU | 189 jobs: M rows/s | Event loop |
| --- | --- | --- | --- | --- | --- |
| Start | 4.00, 3.92 | 239, 242 | 283, 281 | 2.00, 1.98 | 449, 461 |
| Sender threads | 3.54, 3.92 | 153, 153 | 374, 374 | 1.44, 1.71 | 417, 340 |
| Scrubbing without the storage lock | 4.20, 4.20 | 136, 139 | 340, 340 | 1.55, 1.69 | 381, 347 |
| Three fewer copies, a faster size check, an early exit in the compaction check | 3.99, 4.87 | 136, 116 | 361, 303 | 1.55, 1.76 | 381, 332 |
| No task for each proposal (within the noise; not kept) | 4.20, 5.02 | 137, 111 | 360, 298 | 1.66, 1.73 | 345, 332 |
| Three groups, with all of these but the threads; busiest loop | 5.83, 6.97 | 110, 94 | 401, 314 | 3.18, 2.91 | 156, 176 |

I expected copies to dominate, and the threads to raise the rate at once. Both guesses were wrong. Each TLS or socket call passes
the GIL between cores, and those wake-ups and context switches took 23% of the leader's samples with small reports. Threads also
overlap only if enough reports are in flight. One run each on a shared machine and tmpfs, with 80 large or 512 small reports:

| Variant | 5,000 jobs: M rows/s | Event loop | 189 jobs: M rows/s | Event loop |
| --- | --- | --- | --- | --- |
| No threads | 5.05 | 191 | 2.78 | 341 |
| Threads that encrypt 256 KiB at a time | 6.94 | 100 | 2.40 | 286 |
| Threads that encrypt 2 MiB at a time (chosen) | 7.04 | 92 | 3.11 | 239 |

The final code gives 3.7 to 3.9M rows/s for large reports on a disk, at 122 to 127 ns of the event loop. That is no higher a rate
than at the start. It admits only 16 large reports at a time, a later change whose cost was not measured by itself.

## Choice

Three groups have the higher rate: 1.4x for large reports and 1.8x for small ones. One group stays, because it halves the event
loop's cost per row and has nearly twice the year's rate. Groups would have to agree on seals, since a patch block reads image
blocks of any group (R4), and on checkpoints (R5). The threads cost about 10% more CPU in total, and need spare cores.

## The falling rate

The rate at 99% of 200M rows was 33% below that at 1%. Block sizes do not explain it: batches average 187 jobs throughout.
Three costs are absent or small in the first seconds. The log's scrub starts after 5 s, and held the storage lock while it read
16 MiB from the device. The compaction check visited every entry each second. The disk slows to 420 MB/s after about 12 GB, and
three logs and two manifest copies write 192 bytes per row to it, which allows 2.2M rows/s.

With the first two fixed (not measured apart), the change was -12% on the disk and +5% on tmpfs, one run each. The final code gave
-8%, +13% and -8% on the disk. Its last tenth is still 12 to 30% below its first, at 1.8 to 1.9M rows/s, near that disk's limit.
