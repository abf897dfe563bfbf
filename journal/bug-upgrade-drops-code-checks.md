# The upgrade from 673fd7c dropped checks of an open campaign's code

An independent tester (a model) of backups and upgrades left campaigns half done under 673fd7c, and upgraded the sites.

| Case | Effect after the upgrade |
| --- | --- |
| A script that the command selects by a name from data is edited | Workers ran it, and the release had both copies' rows under one version |
| `files` has a directory with a SQLite database in WAL mode | Every worker refused the version |
| The code changes, and `version` does not | `pipeline update` and `submit` reported success, and did nothing |
| Jobs read a file of site settings beside the pipeline | The release was refused as mixed software |

## Cause

Digest version 5 replaced the search for scripts by records, and kept a short second path for earlier versions. That path restated the earlier digest from memory: it lacked `reachable_scripts`,
the omission of a database's `-shm` and empty `-wal` files, and its non-empty log. `is_same_pipeline` had a third path, which compared no code. The comparison between sites assumed that `submit` had recorded all own files.

## Fix

- `verify_code` compares and watches the reachable scripts. As before the upgrade, a site may lack one.
- `is_same_pipeline` calls `verify_code` for every version.
- Version 5 had the database's defect too: a worker that started while another read the database refused the version. Digest version 6 omits those files, from `files_digest` as well.
  A worker accepts either digest, since an earlier submission may have hashed a stale `-shm` file.
- Sites are not compared with each other under a version of an earlier build. Its digests bind what they must share.

Restoring 673fd7c's search for scripts was the alternative. It would also find a script that only a worker has, but its stored digests suffice for every submitted one.

## Cost

A worker hashes the reachable scripts when it loads a version, and calls `stat` for each after an attempt.

## Tests

`tests/pipeline/test_code_digest.py` and `tests/release/test_comparison_rules.py`. The earlier test of `is_same_pipeline` asserted the bug: it accepted a stored digest of "0".
