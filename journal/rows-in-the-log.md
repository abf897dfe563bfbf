# Where a block's rows live between "done" and "accepted"

## Problem

P1 puts a job's rows on a majority of its site's registry nodes, and they must stay until the block is accepted.
A cut-off site accepts nothing: 8M results are 1.6 GB of rows, more than a registry process should hold in memory.

## Options

These were compared on paper; only the chosen one was built.

| Option | Disk writes per row | Snapshot | Why not |
| --- | --- | --- | --- |
| Rows in the state machine's memory | 1, plus each snapshot | Has every unaccepted row | Memory and snapshot time grow with an outage |
| Rows in SQLite | 2 or more | A database file | Earlier measurements of per-row inserts from Python gave 0.15M rows/s, a tenth of what `flood.toml` needs |
| One spool file per block, written on apply | 2 | Must carry files | A second store with its own checksums, repair and catch-up |
| The log is the permanent row store | 1 | None | 33 GB at the largest site, and catch-up time grows with the year |
| **Rows stay in their log entries; state keeps the index** | 1 | A few MB | Chosen |

## Consequences

- A snapshot is useless when it is taken, because unaccepted blocks still point behind it. Each replica keeps up to
  eight, and compacts to the newest one that no unaccepted block precedes (`registry/compaction.py`).
- One job that never finishes would pin the log for ever. The leader therefore copies old entries to the end of the
  log once the log exceeds four times its live rows plus 1 GB (`registry/leader/relocation.py`).
- Manifests are built by stores, from entries that a follower serves. The leader's network already carries each row
  three times, and Parquet encoding would share its one core. Workers were the other candidate, but a site may have
  none when a block needs sealing, and they run user code.
