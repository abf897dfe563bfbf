# A batch function's array of bytes was padded

**Found by** an independent tester (a model) of pipelines and workers.

**How it showed.** A batch function returned `np.array(list_of_bytes)`. Each accepted output had NULs up to the longest of its batch.

**Cause.** A numpy column is stored as the bytes of its rows, and the dtypes `S` and `U` pad them.

**Fix.** Those dtypes fail the attempt, with both remedies in the message. Stripping the NULs would damage a digest that ends in one, and the array does not tell which was meant.

**Cost.** A pipeline with values of one width in such an array must return rows of `uint8`, or a list.

**Test.** The invalid batch results in `tests/worker/test_outcomes.py`.
