# 5.2: a committed table has wrong positions or null ids, or cannot be exported

**Found by** an independent tester (a model) of releases, with pipelines whose additional table differs between patches.

| Patches differ in | 8131c54 | Now |
| --- | --- | --- |
| Whether a table with `catalog_row` has its own `ra` and `dec` | `object_ra` null, and `ra` held the object's position; `verify` failed | `object_ra` is set and `ra` is null, also in a release that 8131c54 committed |
| Whether the table has `catalog_row` | Null ids; `verify` failed | Refused. A committed one exports, and `verify` names the id column |
| Whether list items are nullable | `export` raised `ArrowInvalid` | Published as nullable. A committed one exports and verifies |

**Cause.** Publication merged the leaves' columns by name, although `encode_table_leaf` chooses the added columns' names for each leaf, and it ignored nullability.

**Fix.** `unify_leaf_schemas` and `widen_leaf` match the added columns by meaning. A list column whose type differs between leaves gets nullable items.
A committed schema cannot change, and does not show whether a leaf violates it. So `widen_table` relaxes the type only for a leaf that has a forbidden null,
and sound releases keep their bytes. Such a table's partitions then differ in nullability, so it has no `_metadata`.

**The same mistake elsewhere.** Publishing, deriving and verifying all 2,500 ordered pairs of 50 columns showed 22 failures at 8131c54, with two more kinds:

- A null sublist under a non-nullable list type was exported as another value, without an error. `convert_leaf` made the same cast for a catalog, and now fails the attempt.
- Arrow's text of a map type omits its values' nullability, so two schemas counted as one, and the export failed. They are now refused. A committed one exports, but `verify` still reports the differing leaves.

No pair fails now, with pyarrow 18 or 27, and the 358 pairs that were sound keep their bytes.

**Tests.** `tests/release/test_table_schemas.py`, and a case of `test_inexact_conversion_names_the_columns`.

**Rejected.** Relaxing every converted table's schema at export would change sound releases' bytes.

**Cost.** No format or protocol changes. The schema digest of a catalog with non-nullable map values changes.
