# Rows through the leader's log, or straight to every registry node

The first experiment, on one machine, kept rows in the log. [The second](#second-attempt-spools-on-a-majority) moved large ones out.

## Problem

A leader receives each row once and sends it twice. For the year, that is 64 to 84 GB out of one node, and it is a large
part of the leader's one core: encrypting and sending had 29% of its samples.

## Designs

**Through the log**. A report is one Raft entry, rows included.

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

## First choice

Rows stay in the log. The direct design makes a saturated leader 10% to 30% faster, but the leader of a whole campaign uses 0.4 cores,
and `flood.toml` gained nothing measurable. In return it needs a second durable store with its own recovery, deletion and scrubbing.
Loopback hides its main advantage, so measure again if a leader's network becomes the limit on separate machines.

## Second attempt: spools on a majority

At the year's scale each leader's thread was at 100%. A job has 208 bytes of rows, so 800,000 jobs/s are 166 MB/s into the leader
and 333 MB/s out of it. The first attempt would still have sent every row to the leader, and made a follower's append wait for its spool.

| Design | Commit | Leader in, out | Each follower in, out |
| --- | --- | --- | --- |
| Rows in the log | The parent of `9ef1c34`; removed in `ad603e9` | 1, 2 | 1, 0 |
| One follower relays to the other; commit path only | `f375ff6`, reverted by `c2e35bc` | 1, 1 | 1, and 1 or 0 |
| [Spools on a majority, followers first](../docs/consensus.md#spooled-rows) | `9ef1c34` | 0, 0 | 1, 0 |

A process that owns the log's bytes was not built: it would leave the leader's network and the followers' lag as they were.

Counting receipts at the worker is safe once a receipt carries the node's nonce (R12.8). Applying an entry never needs its rows,
which removes the first attempt's restart loop. A corrupt file is fetched again, and the node does not become blank.

### Rates

`benchmarks.saturation` ran on eight 2-core machines, against three 8-core registry machines with one leader throughout. Reports had
5,000 jobs, with 64 in flight and no sealing or leases. The designs alternated, for 6 measured seconds each. In the first two, workers
called the leader. The machines' traffic passes through tunnels, whose speed varies.

| Design | 1,000 jobs/s | Leader's event loop, cores | Leader's process | A follower's event loop |
| --- | --- | --- | --- | --- |
| Log | 840, 784, 754 | 0.37 to 0.40 | 0.87 to 0.92 | 0.35 to 0.41 |
| Relay | 613, 612, 538 | 0.27 to 0.31 | 0.49 to 0.56 | 0.31 to 0.35 |
| Spools | 736, 739, 809 | 0.18 to 0.21 | 0.38 to 0.40 | 0.55 to 0.58 |

I expected twice the rate, and it did not rise: no design saturated the leader's thread here. Log and spools both stop near 160 MB/s
into one machine, probably the tunnel's limit, which was not measured alone. Spools halve the event loop's time per job, from 0.49 to
0.26 µs, and its periodic work is part of both. They are kept for that, since the year's leaders also serve 400 workers and stores.

One run with sealing gave 697,000 jobs/s and 0.66 cores in the leader's event loop, so sealed blocks cost it more than reports do.
Choosing two of all three nodes would cut each one's input to two thirds, at the leader's expense. That was not tried.

### `flood.toml`

A sixth of it on eight cores took 44.6 and 43.0 s with spools, against 42.4, 39.4 and 38.2 s without. The whole scenario on 32 cores,
alternately, accepted 139,000, 147,000 and 228,000 jobs/s at ee18d6c, against 138,000, 173,000 and 217,000 at 1ef9322. The processors waited
for their host for 17 to 1,293 s per run, so these figures do not show whether T3 holds.

### Failover

One follower was stopped for 10 ms of every 20 ms, and the leader was killed. Completions paused for 1.9, 1.7 and 1.2 s.
The rates were poor: 528,000 to 664,000 jobs/s before the first kill, and at most 404,000 in any second afterwards.
Each later run began 9 s after the killed node restarted. The cause was not found, and these runs precede the next fix.

### A livelock on 260 machines

One site stopped completing jobs. Its registry nodes were idle, got 200 spool calls a second, and wrote almost nothing.
By my reading, a worker that two nodes had refused cancelled its third call. That call's credit stayed reserved for 20 s and refused
the next workers, who cancelled theirs. Since `cb63676` an admitted call finishes. The 270 simulated seeds never filled a registry's
queue, and the benchmark's 64 MB in flight are below its 256 MiB.
