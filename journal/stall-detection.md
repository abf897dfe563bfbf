# Stall detection

## Problem

Campaigns stopped for ever with an empty `problems` list: without workers, in a rebalancing livelock, behind a hung disk
and behind a silent site. Also, any problem at a quiescent site made the campaign `blocked`, which ends `run`, so
transient problems could not be added.

## Decision

A `Problem` has a cause, a remedy and `is_blocking`. Each leader runs one `StallDetector` over the global status. A
condition has a key and a timeout, and its key contains the counters that would show progress.

| Option | Result |
| --- | --- |
| Each site reports its own idle time | Rejected. A site that waits for another's long jobs is healthy, and a leader that keeps restarting never reaches a timeout |
| Any lease counts as progress | Rejected. A livelock always has a young lease, so only one older than 30 s counts |
| A job is hung after 20 times the stage's 90th percentile | Rejected. The first jobs to finish are the fastest, so healthy three-hour jobs would raise it |
| A job is hung after six hours, or twice its timeout or percentile | Kept. A hang among short jobs without `timeout_s` is therefore reported late |

## What went wrong

The first version derived the age of a long job from the stall timeout. The simulation shortens that timeout, so the age
fell below the 5 s worker timeout, and the leases of a worker in a crash loop counted as long jobs. The new invariant
found this in an existing test on its first run. The age is now a constant of its own.

The silent-site condition first had its own timeout, which each brief loss of the quorum restarted: the same mistake as in the
[fence timer](fence-timer.md). A real cluster showed no problem after 50 s of silence. It now uses the report's age.

## Limits

Timeouts restart at a site when its leader changes. Jobs that are done, revoked and done again count as progress.
