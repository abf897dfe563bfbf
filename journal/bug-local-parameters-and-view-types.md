# `jobs run` passed other parameter types (4.8), and view types failed every patch job

Found by independent testers (models) of planning and of clients.

**Causes.** A worker gets parameters through MessagePack, where a TOML date becomes text, and `jobs run` skipped that step. Arrow cannot select rows of a `string_view` or `binary_view` column.

**Fix.** `jobs run` makes the same round trip. View columns are cast to the large text and binary types. No cost.

**Tests.** `tests/cli/test_jobs_run.py`, `tests/formats/test_leaf_columns.py`.
