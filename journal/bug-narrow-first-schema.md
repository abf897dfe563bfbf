# 3.16, 1.17 and 5.14: a numeric type blocks a campaign, revokes done jobs or refuses a release

**Found by** independent testers (models) of known limits and of releases. A first shard with whole fluxes fixed `int64`, and every later patch with 1.5 failed.
Shards that had started with `int64` were recomputed once the ledger had `float64`. One patch with integer positions left its declared dependent table without a common schema.

**Cause.** Every catalog leaf had to have the same types, and publication never turned `int64` into `float64`, because it does not read the values.

**Fix.** Each job's rows name its columns with an integer beyond 2^53, so publication knows which promotions are exact. A leaf that does not fit the expected type keeps its own,
and the catalog is then converted at export and in cone searches, as additional tables were. `compatibility_digest` omits the order and the numeric types, so such shards are kept.
The schema also names its first leaf's large columns, so floats in an id column still fail at once.

**Tests.** `test_later_fractions_widen_the_first_shards_integers`, `test_another_order_or_numeric_type_revokes_no_block`, `tests/formats/test_catalog_schema.py` and `tests/release/test_table_schemas.py`.

**Rejected.** Reading the integer leaves at publication would take hours for a survey year. Replacing the ledger's schema would need another entry, and would not help a cut-off site.

**What cannot be kept.** A shard with other columns, units, or text for numbers cannot be in the release, so its jobs run again. The only alternative, to finish no patch job before
the ledger has a schema, stops a cut-off site (P3). Filling a missing column with nulls would keep some such shards, but would publish a pipeline error that fails the attempt in every other shard.
The case stays open, with an expected failure in `tests/known_bugs/test_catalog_schemas.py`. Large integers in one later patch and fractions in another refuse the release, which names both.

**Cost.** Two stored fields in `CatalogSchema`. An export of a converted catalog keeps every leaf twice. Nothing widens to or from leaves of earlier builds where that needs their values.
The random seeds' and histories' schema conflicts are numeric, so only scripted simulations still revoke a block for its schema.
