# 5.13 and 5.18: unbounded cones, and wrong replies of the server and of checks

**Found by** independent testers (models) of releases and of storage. The server's tests are in `tests/release/test_serve_limits.py`.

| Bug | Cause | Fix |
| --- | --- | --- |
| Eight cones over light curves took 1.9 GB | A list counted as one value, also when it was encoded, and results waited for their clients outside every budget | A cone has at most 32 MiB, and chunks are sized by bytes. Results share 32 MiB. One that does not fit is searched again, two at a time, into a temporary file |
| An intact leaf over 2 GiB was called corrupt | Columns of one type were joined with 32-bit offsets | 64-bit offsets |
| Status 500 for an empty table's statistics, or an object outside a candidate | No partition to describe; an assertion | 404 |
| A client that read 10 KiB/s was disconnected | A write resumes only after megabytes have left the socket | The timeout compares the undelivered bytes |
| `release.json` and a table's `collection.properties` ignored ranges and conditions | They bypassed `stream_file` | They use it |
| A lost document gave no verdict | It was read outside the handler | It is a problem (`test_lost_document_is_a_problem`) |
| `release check` listed one conflict | The first refusing table or check raised | All run (`test_refusal_lists_the_reasons_of_every_check_and_table`) |

**Rejected.** Waiting for a reservation that lasts until a reply ends would let a few slow clients stop all searches.

**Cost.** Some large cones are refused, and replies may use `$TMPDIR`. One row group's columns are still decoded whole. A refused publication makes all its checks.
