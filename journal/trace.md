# Tracing in under a second

A trace starts a new process, needs a 27 MB plan, and wants a few rows of manifests that may be at another site.
A deep shard has 500,000 images, and one of its patches 116,000 inputs.

## Choices

These were decided by estimate, and the alternatives were not built.

- **No expansion.** Job numbers need a whole block sorted. A trace projects only the images near one patch, until its
  page is full, and a store finds their rows by exposure id and detector.
- **Through the leaders.** A new connection to another site spends at least two round trips on TCP and TLS. The leaders'
  connections are open. Each forwards one message to one store, which distributes it, so a leader never calls a
  store per block.
- **Row groups of 16,384 jobs.** A store reads the footer, the two key columns and the matching row groups into a sparse
  buffer. The largest image block of the year has 77,481 jobs.
- **Counts apart from records.** An exposure overlaps about 860 patches. Only those on the page return whole rows.
- **No pyarrow** in the command, unless it reads an export.

## Measured

The year's plan on a local cluster with 150 ms round trips, paused after 81 shards and 1,062 blocks were accepted, deep
fields among them. Each query went to the site without the patch's manifest, if there was one. The machine's load
average was 18 to 30 on 32 cores, so small differences are noise.

| Query, 50 each | Median | 90th percentile | Slowest | Median CPU |
| --- | ---: | ---: | ---: | ---: |
| `--patch` | 0.83 s | 0.95 s | 1.41 s | 0.62 s |
| `--exposure` | 0.77 s | 0.93 s | 0.97 s | 0.58 s |

The aim of 1 s at the 99th percentile is missed for patches on this machine. Imports take 0.2 to 0.35 s, reading and
hashing the cached plan 0.04 s, decoding it 0.11 s and the geometry 0.04 s. I had planned to cache the decoded plan, but
imports cost more. Disabling garbage collection took the median of nine alternating runs from 0.88 to 0.74 s.
Without cached bytecode the imports took 0.58 s. [Later changes](command-latency.md) halved these times.

One trace with an empty cache took 1.08 s. Listing all 116,486 inputs of a deep patch took 23 s, and their digests
reproduced its `input_digest`.
