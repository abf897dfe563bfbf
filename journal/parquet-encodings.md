# Every published Parquet file uses plain encoding

**Problem.** Spark 3.5 could not read `ra`. One column in each encoding and type, read back and compared with pyarrow's values, showed worse:

| Column | Spark 3.5.10 | Its parquet-mr reader | DuckDB 2.0.1 | Polars 2.2.0 | fastparquet 2026.11.0 |
| --- | --- | --- | --- | --- | --- |
| Plain | yes | yes | yes | yes | yes |
| `BYTE_STREAM_SPLIT` floats | error | yes | yes | yes | error |
| `DELTA_BINARY_PACKED` `int64` | yes | yes | yes | yes | **wrong values**; an error with nulls |
| `float16` | error | error | yes | yes | wrong values |
| Timestamps in nanoseconds, times of day, UUIDs | error | error | yes | yes | no error |

The first guess was to drop only `BYTE_STREAM_SPLIT`. That would have left fastparquet with wrong `object_id`s.
Reading a real export then showed that fastparquet also fails on the empty dictionary page of a column of only nulls, unless it is compressed.
STILTS was not run. It reads through parquet-mr, so that column stands in for it.

**Cost.** The synthetic catalog of eight columns, whose floats are random, and an image manifest of 8,151 jobs with five outputs. The times are the best of 15 writes.

| Bytes, and nanoseconds, per row | 100 rows, snappy | 2,000 rows, zstd | 131,072 rows, zstd |
| --- | --- | --- | --- |
| Split floats and delta ids (before) | 33.6, 2,088 | 22.4, 289 | 21.6, 114 |
| Delta ids only | 37.6, 2,055 | 26.0, 278 | 25.5, 115 |
| **Plain** | **44.6, 2,104** | **27.8, 319** | **28.4, 146** |
| pyarrow's default dictionaries | 52.0, 2,547 | 36.1, 683 | 40.5, 1,073 |

| Manifest's integers | Bytes per job | Nanoseconds per job |
| --- | --- | --- |
| Delta, uncompressed (before) | 164.2 | 517 |
| Plain, uncompressed | 272.5 | 365 |
| Plain, snappy | 184.3 | 644 |
| **Plain, zstd** | **168.5** | **684** |
| Dictionary, zstd | 173.8 | 816 |

So a catalog grows by 24 to 33%, in stores and on links too, and a manifest by 3%.

**Rejected.** Compact leaves, with every partition derived: stores and links would keep their size, but the export of a wide catalog, whose partitions
are its leaves, would hold each row twice. That remains the way to regain the bytes for narrow catalogs, whose leaves are merged anyway.
[It was built later](full-links.md), for leaves of at most 4 MiB.

**Earlier data.** `has_plain_encoding` in `index/collection.json` is false in earlier releases, so their derived files keep their bytes. A new release may have
earlier leaves, from reuse or from before an upgrade. Publication finds one by its footer, and then derives all of that table's partitions. Manifests that
were sealed before the upgrade are bound by their digests, and keep their encoding.
