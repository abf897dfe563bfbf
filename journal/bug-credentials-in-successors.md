# Four more ways in which a credential was published

Found by an independent tester (a model) of operations, at 8314353.

| Symptom | Cause | Fix |
| --- | --- | --- |
| The successor that should remove a sealed password had it in a manifest | A reused row kept its source's dictionary of reasons, and Parquet stores unused entries | The column is encoded again |
| `{'Authorization': 'Basic ...'}`, escaped JSON and lists of bytes were kept | The patterns allowed no quote or backslash there | They do |
| A variable's value `$ecret` was kept | It counted as a reference, although nothing expands it | Only a path is a reference there |
| `mask_db_password` was accepted | Any word such as `mask` disabled the check | Such words count only for tokens and switches, and an opaque value is refused even then |

**Tests.** `tests/formats/test_reused_rows.py`, `tests/config/test_credentials.py`, `tests/config/test_redaction.py`.

**Cost.** A parameter such as `mask_token` with an opaque value is now refused.

A tester (a model) of this fix found that `on_missing_credentials` was refused, and that a header as a pair of strings was kept. Both are corrected.
