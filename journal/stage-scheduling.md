# Scheduling a graph of stages

## Problem

A barrier idles every site, and a shard's chain of stages (`reprocess`, `coadd`, `measure`, `force`) takes about 50 s however many slots are free,
because each block waits for the slowest job of the blocks before it. In the seven-stage release scenario, the lower bound of 538 s includes neither tail.

## Leases and rows

| Option | Verdict |
| --- | --- |
| A lease with inputs grouped by source stage | Unnecessary. The graph gives each manifest's stage, so `Lease`, `Completion` and `inputs_digest` keep their form, with all input blocks in ascending order |
| `input_count` and `input_digest` in every record | 36 bytes for each of 416M jobs that read the same fit. A stage that reads only survey stages stores the pair once per completion, and its manifest column is a dictionary of one item |
| One hash over the digests of all sources | Each job would hash a shared input again, and the boundary between two sources would be ambiguous. Sources are hashed apart, and then together |

The fit's readers are detector blocks, so they stay unopened until their turn, and backpressure applies to them as to a first stage.

## The end of a phase

Shard by shard, the last shard's chain runs on an idle site. Running the earliest stages first leaves the later ones to fill that time.
`python -m benchmarks.policies` gave these makespans in virtual time, without start-up and publication, for three seeds:

| The earliest stages go first | Makespan in s |
| --- | --- |
| Never | 621, 630, 631 |
| For one chain's duration before the first stage ends (chosen) | 614, 619, 617 |
| For the whole phase | 611, 617, 612 |

The first rule counted jobs instead of seconds, and at that scenario's size it covered nearly the whole phase. That was wrong in two ways that the model does not charge for.
On real processes, 90% of the phase stayed unaccepted for 200 s, all of which a lost site would have repeated. And a patch job costs its worker about 3 ms of CPU time, which then all fell into the tail.

The remaining tail is three block maxima of 15 to 17 s. Only dependencies between jobs instead of blocks could shorten it, and R4 does not allow those.

A block's manifest used to leave its site once all its readers were sealed. Below a chain of stages it now leaves at once. That change was not timed by itself.

## Bursts

New work went to the youngest idle worker until its slots were full. A site's last few thousand exposure jobs fit one worker of 5,000 slots, which then expanded
all their blocks while the others idled. Workers of 512 slots or more now take turns, and while slots are idle a reply ends at the worker's share.
With one site of five such workers and 1,500 exposures, on five cores of a busy host, two runs each:

| | Last `calibrate` job to last `summarize` job | Last job done at |
| --- | --- | --- |
| Youngest first | 6.1 and 6.1 s | 193.5 and 192.1 s |
| Turns | 5.1 and 4.1 s | 188.1 and 195.0 s |

I expected the last three stages to gain most, and they gained nothing measurable. There every worker was limited by encoding tables, behind which its other results queued for 15 s.

## Sealing

A store without links to its peers failed each seal after 4 s. By then the rows had moved in the log, so the other stores failed on the same request,
and the next round began at the same store. A store that fails as the first choice now goes last for 30 s: 22 s instead of 32 s in `test_store_without_links_stops_no_campaign`.
