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

A stable sort of 22,222 cells took 2.1 ms, nearly as long as the write; numpy's default sort took 0.4 ms. The encoder
uses the default, and repeats with the stable sort only if two cells are equal.

All of `encode_leaf` takes 0.45 ms at 100 rows, half of it in the Parquet writer.
