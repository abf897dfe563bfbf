# Rows through the leader's log, or straight to every registry node

## Problem

A leader receives each row once and sends it twice. For the year, that is 64 to 84 GB out of one node, and it is a large
part of the leader's one core: encrypting and sending had 29% of its samples.

## Designs

**Through the log** (on `main`). A report is one Raft entry, rows included.

**Direct** (branch `experiment/direct-rows`, about 270 more lines). A worker sends its rows to every registry node. Each fsyncs them
in a spool, and the log has only their digest. The leader proposes only what it has fsynced. A follower delays an append until it
has fsynced the rows that it names, and fetches missing ones from the leader. A commit therefore puts the rows on a majority (P1),
and a node with an empty disk fetches them before it votes. Counting acknowledgements at the worker would not give the second property.

## Measurements

On an otherwise idle 32-core machine. Registry lines are `python -m benchmarks.registry --no-sealing`, for 20M to 40M rows.

| | Through the log | Direct |
| --- | --- | --- |
| 189 jobs per report, M rows/s | 2.11 | 2.48 |
| 4,096 jobs per report, M rows/s | 2.30, 4.42, 4.54 | 5.77, 4.93, 5.97 |
| Leader's cores in those runs | 0.91 to 0.98 | 0.77 to 0.88 |
| `flood.toml`, s | 38.5, 48.3 | 37.6 |
| Busiest registry node in it, CPU-seconds | 16, 15 | 13 |
| All registry nodes, CPU-seconds | 89, 85 | 85 |
| Largest registry process, MB | 326, 327 | 165 |

The host withheld CPU time during the runs that gave 2.11 and 2.30.

## Faults

On the branch, the simulation also checks that a node has the rows of every entry that it applies.

1. 3 of 30 seeds failed because the log replayed before the spool's index had loaded. This is fixed.
2. Then 76 of 80 passed. In three, a corrupt spool left a voter without rows. In one, a full disk stopped a node at its start.
3. Restarting such a node as blank was not enough. A run of 200 seeds never ended, because seeds 99 and 183 stayed in log
   recovery. The probable cause is a restart loop: a blank node keeps its log, and so meets the same entry again. This is not fixed.

The branch therefore does not yet recover from a corrupt spool. It also never deletes or scrubs the spool.

## Choice

Rows stay in the log. The direct design makes a saturated leader 10% to 30% faster, but the leader of a whole campaign uses 0.4 cores,
and `flood.toml` gained nothing measurable. In return it needs a second durable store with its own recovery, deletion and scrubbing.
Loopback hides its main advantage, so measure again if a leader's network becomes the limit on separate machines.
