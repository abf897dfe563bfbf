# Catalog leaves

A year has 40 billion rows in leaves of 22,222, where bytes matter. The other scenarios have leaves of 20 to 100 rows,
where the fixed time matters. Test table: float64 `ra` and `dec`, float32 `flux` (Gaussian noise) and `flux_error`, a
flag, and the three added columns. File bytes and write time, best of 40 on one core:

| Settings | 20 rows | 100 rows | 1,000 rows | 22,222 rows |
| --- | --- | --- | --- | --- |
| pyarrow's defaults | 3,158 B, 242 µs | 6,323 B, 271 µs | 40.8 B/row, 555 µs | 41.1 B/row, 8.0 ms |
| Tuned, uncompressed | 1,673 B, 188 µs | 3,906 B, 191 µs | 29.2, 244 µs | 27.7, 1.4 ms |
| Tuned, snappy | **1,435 B, 182 µs** | **3,454 B, 202 µs** | 25.2, 263 µs | 23.0, 1.5 ms |
| Tuned, lz4 | 1,425 B, 185 µs | 3,382 B, 201 µs | 24.2, 266 µs | 21.6, 1.7 ms |
| Tuned, zstd | 1,438 B, 346 µs | 3,395 B, 398 µs | **23.4, 507 µs** | **20.6, 2.8 ms** |

"Tuned" is byte-stream-split floats and delta-packed added columns, without dictionaries, statistics or the stored
Arrow schema. Leaves under 500 rows use snappy, Parquet's usual codec; lz4 would save 2%. Larger ones use zstd.

The 20.6 bytes miss the aim of 19: `ra` 5.5, `dec` 5.1, `flux` 3.7, `_healpix_29` 3.6, `flux_error` 2.6. They are mostly
random mantissa bits, which only the pipeline can drop.

`object_id` is the patch and the row's index after sorting, so it takes 0.0 bytes per row. The order-29 cell cannot be
the id, because two rows may share a position.

All of `encode_leaf` takes 0.45 ms at 100 rows, half of it in the Parquet writer.

## A second pass at 22,222 rows

On another patch, with a smoother `flux_error`, `encode_leaf` took 3.17 ms and 19.80 bytes per row: about 1.5 ms in the
writer, 0.54 ms for the cells (0.85 ms in a polar cap), 0.27 ms to sort and 0.14 ms to gather the rows. That is 1.6
core-hours for a year. The synthetic photometry of the same rows takes 12.5 ms.

Each change by itself, in CPU time over 400 interleaved calls on a busy machine:

| Change | Best, ms | Median, ms | Bytes per row | Kept |
| --- | --- | --- | --- | --- |
| None | 3.17 | 5.32 | 19.80 | |
| Sort cell and row index as one integer | 2.97 | 5.10 | 19.80 | Yes |
| Write batches of 32,768 rows | 3.16 | 5.26 | 19.80 | No |
| Added columns not nullable | 3.15 | 5.23 | 19.80 | No |
| zstd level -1 | 2.92 | 4.96 | 19.91 | No |
| lz4 | 2.65 | 4.57 | 20.17 | No: it saves a year 0.3 core-hours, and adds 74 GB to five copies |

The packed sort replaced numpy's default `argsort`, whose order of ties depends on the CPU, and which was repeated with
the stable sort (2.1 ms) if two cells were equal.

Stronger codecs do not pay. Bytes per row and the writer's time: zstd 9, 19.61 and 5.6 ms; zstd 19, 19.35 and 105 ms;
brotli 5, 19.47 and 16 ms; gzip 1, 19.72 and 14 ms. Byte-stream-split for `_healpix_29` gave 20.26.

The only large saving is not lossless, so it is the pipeline's choice: positions rounded to multiples of 2^-25 degrees
(0.1 mas) give **14.82** bytes per row.

[Cone searches](catalog-server.md) later needed row groups, which cost 11% more time and 0.15 bytes per row: more than
this pass saved.

## Units and UCDs

The pipeline's units, UCDs and descriptions are JSON in the leaf's footer, because the stored Arrow schema would repeat
every name and type in base64. Publication copies them into `_common_metadata`, and adds those of the system's columns.
