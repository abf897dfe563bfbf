# 5.14: an export of another pyarrow fails `verify`, and one to a mount point fails at its end

**Found by** an independent tester (a model) of releases.

| Bug | Cause | Fix | Test |
| --- | --- | --- | --- |
| pyarrow 21 rejected an export of pyarrow 27 with a time-of-day column | A build omits `_metadata` if it stores a type otherwise than the workers did, and `verify` expected its own choice | If the table's statistics name another writer, `_metadata` may be absent, or must equal the partitions' footers | `test_other_parquet_writer_decides_whether_metadata_exists` |
| pyarrow 18 and 27 rejected each other's exports with a UUID column | 18 reads and writes it as plain bytes | Schemas are compared by their storage types. Builds 18, 21 and 27 now verify each other's exports | `test_other_writer_may_store_a_uuid_as_bytes` |
| An export to an empty mount point copied everything to the parent's filesystem, and failed with EBUSY | A rename cannot replace a mount point | Exit code 2 before any copy, naming a directory below it | `test_mount_point_is_refused_before_anything_is_copied` |

**Rejected.** Staging inside the mount point: the export would no longer appear whole. Always writing `_metadata` would change the bytes of earlier releases.

**Not tried.** pyarrow 18 with a UUID inside a list or struct, or in a table whose leaves differ in schema.

**Cost.** None.
