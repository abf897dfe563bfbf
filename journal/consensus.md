# Consensus: our own Raft

## Problem

A registry node may return on an old copy of its disk, the ledger needs a quorum of sites and not of
nodes, and the product installs with pip. Speed did not decide this.

The figures in this table come from the research that preceded the design, and were not repeated. Its
test acknowledged 50 writes on two of three nodes, rolled one of those two back, and restarted it with
only the third node.

| Option | Result | Other objections |
| --- | --- | --- |
| etcd 3.4, 1.5-1.6M rows/s in 1 MB batches | Lost the 50 writes | 8 GB suggested limit, so rows would need a second replication protocol |
| NATS JetStream 2.15, 2.6-3.7M rows/s | Lost the 50 writes | No pre-vote, no official wheel |
| PySyncObj | Lost the 50 writes | Never calls fsync |
| PostgreSQL quorum commit, 0.6-0.9M rows/s | Not tested | Failover needs another consensus service |
| raftify, rraft-py, dqlitepy | Not tested | No working wheel |

An old disk is outside Raft's fault model, so these are not bugs in those systems. We wrote about
2,000 lines, with R11 and R12.

## Evidence

The simulator runs the real core and storage. 6,000 seeds passed before the election change below, and
3,000 new ones after it, a third each on 3, 5 and 3x3 nodes. Together they made 1.1M commits and
240,000 restarts, 33,000 of them on old disks. They found no safety bug, which means little unless the
checks can fail. So 18 mutation tests each disable one part of R11 or R12 and require a scripted
schedule to fail, and three more require the random search to fail.

One of those three exposed a weak simulator: a node that votes twice in a term went undetected for the
15 s that the test ran, because pre-vote makes competing candidates rare. The simulator now also forces
elections, and detects it.

## Elections with slow fsyncs

A candidate must fsync its term before it requests votes. My first design only stopped a node's timer
during its own fsync, and extended it by twice that fsync's duration. That was not enough: while the
first candidate is silent, the remaining majority grants further pre-votes and the vote splits.

Sending the request before the fsync would be unsafe here. After a warm restart the candidate could
campaign again with the same term and nonce, and a shorter log. Instead it sends a non-binding
`CandidacyNotice` each tick, which only resets timers.

Virtual seconds from killing the leader until its successor serves; median and maximum of 40 seeds:

| Nodes | Fast disks | 3 s fsyncs, no notice | 3 s fsyncs, with notice |
| --- | --- | --- | --- |
| 3 | 0.55, 0.69 | 9.6, 9.7 | 9.6, 9.7 |
| 5 | 0.53, 0.68 | 21.9, 22.1 | 9.5, 9.7 |
| 3x3, across sites | 1.60, 1.83 | 22.5, 174 | 10.6, 10.8 |
| 3x5, across sites | 1.56, 1.80 | measurement timed out | 10.6, 10.8 |

The minimum is three fsyncs in sequence: the term, the vote and the first entry.

The core counts ticks and never reads a clock, so a stalled process does not count its stall as
silence. Three nodes and 37 busy loops on two cores committed 62 MB/s for 30 s with no term change,
then failed over in 0.86 s (one run).

## Throughput and failover

`benchmarks/raft.py`: three processes, TLS, fsync, one shared disk, 32 proposals of 1 MB in flight. The
32-core machine had a load average of 25 to 70 from other work, so differences under 30% are noise.
Three concurrent synchronous `dd` writers got 285-296 MB/s each in one run.

| Variant | MB/s | Failover, s |
| --- | --- | --- |
| 1 MiB messages, 32 MiB window | 242, 200, 220, 287, 355, 216 | 0.90, 0.91, 0.88, 1.90, 3.02, 2.07 |
| Same, 4 MB window | 147, 154, 164 | 1.74, 1.55, 1.54 |
| Same, 32 MiB window, segments deleted in other threads | 233, 170, 228 | 0.72, 0.83, 2.18 |
| 4 MiB messages | 268, 220, 260 | 0.70, 0.75, 0.94 |
| **8 MiB messages** | 243, 284, 266 | 0.65, 0.63, 0.85 |

I blamed the slow failovers on segment deletion in the write path, wrongly. A trace showed elections
finishing within 0.85 s, and the surviving follower 140 to 670 MB behind. Once a follower falls out of
the cache, each message to it waits for a read in a thread. At 1 MiB a message it never caught up, and
after the kill nothing could commit without it. Larger messages fixed that. A follower on a truly
slower disk can still lag without bound: the leader does not throttle to its slowest follower.

With 1 MiB messages, one run each: 100-byte entries commit in 2.5 ms one at a time, and at 31,500 a
second with 256 in flight. On tmpfs the rate was 271-373 MB/s, and the profile was mostly TLS, socket
and file writes, with checksums near 2% of samples.

## Storage choices, by reasoning only

- Blank is the absence of a file. An empty directory is then blank by construction, and setting blank
  needs no free space.
- A warm restart accepts one frame beyond the recorded one. A loaded node is usually killed between a
  write and its runtime record, so an exact match would rarely be warm.
- The last log frame names its snapshot, so installing one is atomic, and a missing snapshot is detected.
- A scrubber rereads the log. Otherwise corruption in unread frames accumulates unnoticed, and the next
  power loss makes a majority blank at once.
