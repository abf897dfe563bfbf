# A cone search calls a leaf over 2 GiB corrupt

**Found by** an independent tester (a model) of clients. The leaf had two binary columns of 140 kB in 8,000 rows.

**Cause**, from reading. `merge_blocks` concatenates columns that have 32-bit offsets.

**Open.** No fix was attempted, because worse bugs came first.

**Test.** `tests/known_bugs/storage/cone_search_fails_on_large_leaf.py`.
