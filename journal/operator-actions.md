# Operators' actions

## Problem

A blocked campaign blocked its cluster, and the only way to take a site out of service was to let it be fenced, which
revokes its done jobs. Actions must reach a site that is cut off when they are issued, and survive every failover.

## Decisions

Each action is one ledger entry in an append-only list that sites copy like block records. The list is also the audit
log. The alternatives in this table were reasoned about, not built.

| Question | Chosen | Alternative, and why not |
| --- | --- | --- |
| A request is delivered twice | The client timestamps the record, and the ledger applies equal records once | Skipping actions that change nothing: a delayed duplicate of a pause would undo a later resume |
| Deleting a cancelled campaign | Raise every epoch and clear every seal, so that R8, repair and log compaction need no new case. The header keeps the accepted counts for R9 | A flag in `Retention`: repair and the restoration of copies would each need a guard against fetching deleted files |
| What a drained site finishes | Started blocks, and shards whose interior is started, until it has nothing to run | Only started blocks: every started interior would cross a link |
| Copies offered to a drained site | It refuses them while both other sites can hold them | Never offering them: with the third site down, nothing could be accepted |
| A committed donation whose recipient is then drained | The blocks move to the donor itself, under a new epoch | Refusal alone: the donor refuses those blocks' outcomes permanently |
| Who may drain | The site's own operator. Any operator may fence | Any operator: one center could stop another's work for planned downtime |

## Planning time on the leader

The graph of year.toml (7,251 shards, 36,922 blocks), with no job done. Each figure is CPU milliseconds, the median of
five calls. Ranges are over repeated runs on a machine that other work loaded heavily.

| Step | No `readable_at` | With it, a test per block | With it, bitmaps |
| --- | --- | --- | --- |
| Review with nothing to move | under 0.1 | under 0.1 | under 0.1 |
| Status while a site is stale | under 1 | 25 | under 1 |
| Takeover on demand, about 2,450 blocks | 14 to 22 | 60 | 14 to 18 |
| Takeover of a quarter of the sky, 9,385 blocks | 22 to 34 | 103 | 22 to 29 |
| Donation to the returning site, 5,000 or 9,385 blocks | 43 to 56 | 62 | 56 to 77 |
| Drain of 14,582 blocks | 29 to 47 | 152 | 31 to 53 |

Ordering shards by distance is 12 to 16 ms of a takeover. Applying the takeover took 19 to 41 ms in the ledger, and a
cancellation 46 to 95 ms there and 60 to 115 ms in a site's copy (single calls). Each happens once per event, against
an election timeout of 500 ms, so planning stays on the event loop.

## On real processes

One run of 38,295 jobs of 0.5 s, with 150 ms links and 200 slots per site. Draining a site took 15 s until it was safe to
switch off, moved 5,944 jobs and revoked none. A fence preview from a report 6 s old showed 1,790 done jobs; the cut-off
site later had 2,671 refused, which is why the preview states the report's age. A cancellation reduced the campaign's
files on the stores from 618 to 6 within about 10 s.

`status` took 0.42 to 0.50 s from a new process, and 1.0 to 1.1 s when Python could cache no bytecode.

## What testing found

- 600 simulation seeds with random actions during the faults passed (`--seeds 11:1600:16`, `13:2400:16`, `14:1600:16`
  and `15:4000:16`). 205 of them moved blocks for a drain, 150 cancelled a campaign, and 100 restricted raw images.
- The end-to-end test failed once in its first five runs: `status` said `blocked`, and the next refusal was not
  permanent. The state required every site's report to have the latest ledger sequence, so an entry that changed no work
  made it `running` for 0.2 to 0.4 s, in three of three runs. Reports now need only the last entry that can make a job
  runnable, and three further runs stayed `blocked`.
