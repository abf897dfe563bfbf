# A leaf of 4 GiB ended the worker, and an input above `max_file_bytes` blocked the campaign

**Found by** an independent tester (a model) of the clients.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A catalog of 4.06 GiB ended the worker, and used no attempt | Leaves were not compared with `MAX_OUTPUT_BYTES` until the outbox raised | Each leaf is checked after its encoding and after a conversion | `tests/worker/test_catalog_columns.py` |
| `get_path` of an input above `max_file_bytes` gave the job back for ever, and `status` blamed `TMPDIR` | Every error of the copy counted as a fault of the machine | That `EFBIG` fails the attempt and names the key, even if the job catches it | `test_input_above_max_file_bytes_fails_the_attempt` |

**Cost.** None. The copy is not exempt as a command's is, because the function's own process writes it, and the limit applies to all its threads.
