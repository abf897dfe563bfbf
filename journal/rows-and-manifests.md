# Rows and manifests

A year has 2.08 billion rows. They must cost at most 48 bytes each in the registry's log, and about 175 bytes per
image job in a manifest. Completions range from 1 job (slow jobs) to 16,384 (tiny ones), so both the fixed cost and
the cost per job matter.

Times are the best of at least 7 runs on one core of a shared AMD EPYC with SHA extensions (Python 3.11, pyarrow 27).
Unchanged code varied by up to 2x between invocations, so only large differences mean anything.

## Hashing a column of small values

Nanoseconds per value, 8,192 values:

| Method | 8 B | 64 B | 256 B | 4 KiB |
| --- | --- | --- | --- | --- |
| `hashlib` on memoryview slices | 1,036 | 1,084 | 1,250 | **4,702** |
| on `bytes` slices | 999 | 993 | 1,257 | 5,439 |
| on Arrow's `to_pylist` | 750 | 901 | 1,220 | 8,177 |
| on `map(BytesIO.read, sizes)` | **836** | **870** | **1,099** | 9,866 |
| `copy()` of an empty hash, on `to_pylist` | 730 | 873 | 1,204 | 9,308 |
| CPython's own `_sha256` | 597 | 1,089 | 2,390 | 30,042 |
| Roofline: one hash of all the bytes | 7 | 53 | 215 | 4,191 |

The call costs about 700 ns whatever feeds it. I expected `copy()` to avoid OpenSSL's setup; it gains nothing.
`hash_ranges` uses `BytesIO.read` below a mean of 512 bytes and memoryviews above. Five hashes are nearly all of the
5.7 µs per job that a large completion costs. Only native code would remove the call overhead.

## Fixed-width records

I first planned one buffer per column, each with its narrowest integer type. That needs several numpy calls per column
and completion, at the worker and again at the store. A fixed 200-byte record already meets the budget, and lets a
store merge any number of completions with one `join` and one `take`. I did not build the other layout.

| Jobs per completion | Log bytes per row | Build | Validate | Manifest bytes per job | Seal per job |
| --- | --- | --- | --- | --- | --- |
| 1 | 77.4 | 42 µs | 7 µs | 283 | 9.2 µs |
| 8 | 44.7 | 105 µs | 12 µs | 189 | 1.3 µs |
| 4,096 | 40.0 | 23 ms | 123 µs | 166 | 0.74 µs |

Completions of fewer than 5 jobs exceed 48 bytes per row: each has three digests besides its rows. Each also adds two
packs to the manifest's footer.

## Parquet settings

32,768 jobs:

| Settings | Bytes per job | Write, ns per job |
| --- | --- | --- |
| pyarrow's defaults | 174.5 | 947 |
| Plain, no compression, no statistics | 307.2 | 297 |
| Delta-packed integers, dictionary strings, plain digests, zstd on all but digests | 164.9 | 369 |
| The same, zstd only on `finished_at` (chosen) | 166.4 | not timed alone |

Dropping zstd took a whole seal from 1.11 to 0.74 µs per job, but the unchanged merge step also got 24% faster between
those runs, so the real gain is about 0.1 µs. It costs 8 bytes per job with 8-job completions.

The aim of 0.5 µs per seal is missed. About 40% is Parquet's 10 ns per value over 27 columns, 20% the manifest's own
SHA-256 and 20% the merge. A 100-job manifest takes 2 ms. Reading one output's locations takes 0.01 to 0.02 µs per job.
A planned campaign of 1.89M image jobs, with one completion per block, gave 164.3 bytes per job.
