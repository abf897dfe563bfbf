# Readers of an empty catalog were reused after its columns changed

An independent tester (a model) of campaigns added a column to `catalog_columns` in a successor. A later stage published each patch's catalog as CSV, and 12 of its 24 files differed from a run from scratch: those of patches without an object.

## Cause

An empty catalog has no bytes, so its digest is the same under any columns. `read_table()` builds it from `catalog_columns`, a key of another stage, which the reader's fingerprint lacked.
It is the only such key: the worker reads nothing else of a source's table.

## Fix

The declared names and types are part of the fingerprint of each stage that reads the catalog. This applies from code digest version 6, since `verify` derives a release's valid origins from the same fingerprint, and earlier releases must still pass.

Storing the schema in each empty leaf would also work, but would change the leaves' format and add a file for each empty patch.

## Cost

Declaring the columns that a catalog already had runs its readers again, although their inputs have the same bytes.

## Test

`tests/client/test_fingerprints.py`.
