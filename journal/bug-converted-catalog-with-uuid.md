# Cones of a widened catalog with a UUID or JSON column give 503

**Found by** an independent tester (a model) of [numeric widening](bug-narrow-first-schema.md), which caused it. Cones and object pages reported a corrupt leaf, but the release verified.

**Cause.** The server decodes storage types, and `widen_table` compared them with the catalog's extension types.

**Fix.** A window's schema has storage types. `remove_extension_types` now also covers lists, structs and maps. It has no cost.

**Test.** `test_cone_of_a_converted_catalog_has_uuid_and_json_columns`.
