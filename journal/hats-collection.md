# The HATS collection

Without a margin, lsdb lost 0.3 to 0.5% of a crossmatch's pairs. Without statistics, it could not sample. And 755 leaves of 2 kB
took 8.3 s to scan, against 0.02 s as one file. All three remedies need rows of several patches, which no job has.

## Who derives the files

Only the last option was built. The others were rejected on estimates.

| Option | Why not |
| --- | --- |
| Workers emit border rows and statistics | Leaves of a half-done campaign lack them, it slows every patch job, and something must still assemble the files |
| Stores build and store them at publication | Decoding 40B rows, and replicating the result, joins the makespan |
| Concatenate leaves as row groups under a new footer | It keeps the bytes, but 755 row groups cost a reader much of what 755 files do, and leaves have no bounds |
| **Store an index, and derive in the export, `verify` and the server** | Merged leaves are exported twice, and derived bytes depend on pyarrow |

For 1.8M leaves, sorting and encoding the index takes 0.18 s and 7.5 MB. The partition list that it replaces took 0.98 s and 18 MB.
An export then chooses the partitions in 0.3 s and lists the margin cells in 4 to 5 s, which was up to 35 s with `np.unique`.

A store server cannot afford a whole-table scan at that size, so statistics exist only in an export. The margin's `hats_nrows` is
optional for the reader, and I first omitted it everywhere; the strict validator then raised, because it takes the margin's `len`.

`catalog/` could not become the collection without moving `catalog/dataset`: `hats.properties` wins over `collection.properties` in one
directory. The release's root is the collection instead.

## Partitions

lsdb's `compute()`, and in parentheses with `open_catalog`, as the median of 9 alternating runs. Only ours has a margin to open.

| Leaves | Ours | `hats-import` |
| --- | --- | --- |
| 876 of 30 rows | 0.036 s (0.114), 1 partition | 0.035 s (0.063), 1 partition |
| 12,188 of 100 rows | 0.173 s (0.239), 7 partitions | 0.124 s (0.149), 4 partitions |

At first any two small leaves were merged. A check with two adjacent leaves then found an empty margin, correctly, since no border was
left. That prompted the minimum of four leaves, which also avoids a second copy that saves one file.

Margins use the integer coordinates of `_healpix_29`, because `verify` on another machine must select the same rows. The price is a
border about 1.5 times as wide as needed.

## More tables

The catalog's schema is negotiated in the commit path. Other tables stay out of it: `table_columns` fails a job at once, and
undeclared schemas are widened at publication, which is free because partitions are derived anyway. Requiring the declaration would have
made a first run harder. `int64` is not widened to `float64`, since publication reads no values and a later export could not refuse.
The catalog's negotiation remains, because running campaigns and stored logs depend on it.

## Export

Seconds for `flood-tenth.toml`, alternating, on 32 shared cores:

| Design | Load average | a5ad806 | New |
| --- | --- | --- | --- |
| Child processes start with their first task | 62 to 87 | 3.8, 6.2 | 7.3, 6.0 |
| They start at once, with the index as an initializer's argument | 50 to 63 | 4.1, 5.5 | 8.5, 8.4 |
| They start at once, and each task carries the index | 25 to 30 | 3.5 | 4.9, 5.7 |

The second was a wrong guess: an argument larger than the pipe's buffer makes each start wait for the child's imports.
At this size the export is still slower than before, because it merges up to 4,096 leaves per partition after the copy, at 0.4 ms each.

`flood.toml` exports 2.1 GiB, and its links allow about 3 s. On an 8-core virtual machine that also ran the whole cluster, it took 14.5, 13.6 and 13.7 s:
7.6 to 8.0 s to copy the leaves, and then 5.8 s to derive. Eight copying processes instead of four gave 12.9, 12.5 and 12.7 s. Shares were cut by bytes, so
the leaves, which cost most per byte, went to the first process, and derivation also waited for that share's image manifests.
Each stage now has up to four processes of its own, and up to 24 derive, instead of 8.
Later, when that machine was much slower, the new design took 21.5 and 17.0 s, around one run of the old in 24.2 s, with the same bytes.
That is weak evidence. Derivation decodes every leaf for its partition and again for the margins, and was not optimised.
