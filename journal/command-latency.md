# Answering `status`, `jobs why` and `trace` in half a second

## Problem

Each command starts a new process, and most need the year's plan. They took 0.7 to 1.0 s, and `jobs why` for a whole
deep-field exposure 13 s. The aim is 1 s at the 99th percentile, on slower machines too.

## Changes

- **The cache holds a decoded plan.** Reading and hashing 27 MB took 0.03 s and decoding it 0.06 to 0.18 s. The arrays
  are now memory-mapped from an 80 MB file with an XXH3 checksum. A command with an empty cache took 1.4 s.
- **`jobs why` asks about whole blocks**, and expands one only if its jobs differ in state or have failed. The 12 deepest
  shards take 0.16 s each to expand, so a limit of 300,000 jobs applies, beyond which a block is reported as `mixed`.
- **A patch and its input blocks share one query**, which saves a waiting patch one round trip.
- **No garbage collection** from before the command's imports. It is the only one of these four that affects `status`.
- **typer below 0.29.** Version 0.37 imports pydantic to convert arguments; 0.28 does not, and saves 0.1 s per command.

## Measured

The year's plan on a local cluster with 150 ms round trips, paused after 41 shards were accepted, at a load average of
14 on 32 cores. Half of the keys were random and half from accepted shards; the site rotated. Within each pair of
columns the variants alternated. Seconds, as median / slowest.

| Command | Before (10 runs) | First four changes (10) | typer 0.37 (30) | typer 0.28 (30) |
| --- | ---: | ---: | ---: | ---: |
| `status` | 0.45 / 0.47 | 0.36 / 0.38 | 0.35 / 0.38 | 0.24 / 0.29 |
| `jobs why --patch` | 0.82 / 1.07 | 0.50 / 0.67 | 0.45 / 0.63 | 0.38 / 0.52 |
| `jobs why --exposure --detector` | 0.82 / 1.01 | 0.53 / 0.64 | 0.51 / 0.65 | 0.39 / 0.53 |
| `jobs why --exposure` | 1.03 / 6.81 (5 runs) | 0.57 / 0.66 | 0.50 / 0.64 | 0.40 / 0.53 |
| `trace --patch`; half `--object` in the 30 | 0.66 / 0.80 | 0.47 / 0.63 | 0.49 / 0.68 | 0.38 / 0.62 |
| `trace --exposure` | 0.72 / 0.92 | 0.44 / 0.62 | 0.48 / 0.67 | 0.37 / 0.55 |

Not timed: partly done image blocks, a busy leader, and a published campaign. Thirty runs do not give a 99th percentile.
[Scale](measurements.md#targets) has the later figures from 1,000 machines.

## Rejected

- Skipping the `mjd` column when decoding: still 0.06 to 0.13 s. Disabling numpy's huge pages: 0.11 to 0.13 s.
- Optimising the cluster file: loading and hashing one with 1,200 stores takes 8 ms.
- Threads for the expansions of `jobs exclude`: 12 deep shards took 2.0 s on one thread and 2.6 s on three. It needs
  exact job numbers, so a deep-field exposure still cost it about 13 s. [Counting ranks](job-numbers.md) later
  replaced those expansions, and the limit and the state `mixed` of `jobs why`.
