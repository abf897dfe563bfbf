# A cone search calls a leaf over 2 GiB corrupt

**Found by** an independent tester (a model) of clients. The leaf had two binary columns of 140 kB in 8,000 rows.

**Cause**, from reading. `merge_blocks` concatenates columns that have 32-bit offsets.

**Fix and test.** The server joins them with 64-bit offsets; see [its other fixes](bug-cone-memory-and-server-replies.md).
