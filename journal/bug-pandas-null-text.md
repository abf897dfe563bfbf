# `<NA>` made an integer column text

**Found by** an independent tester (a model) of clients, at d773525, by a direct call.

**Cause.** The spellings of null lacked the one that pandas prints for its nullable types.

**Fix.** `NULL_TEXTS` has it. **Test.** A case in `tests/pipeline/test_catalog_files.py`. **Cost.** None.
