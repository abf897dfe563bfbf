# A successor reused results after a named file or variable had changed

**Found by** an independent tester (a model) of clients, at 9b0c7c3. All 17 jobs were reused, and each release verified with the old values.

| Missed | Cause | Fix |
| --- | --- | --- |
| `@/list`, and `--flat=/a/band=g/flat.txt` | A word includes `@`, and ends at `=` | Every path inside a setting counts: after `@`, `=`, `,`, `:`, a short option or `file://` |
| A file under `/dev/shm`, `/run/media` or `/library` | The pattern of system directories matched them | It is narrower |
| `BAND_PASS`, `CLIP_SIG` | The digest shared the redaction's broad test for credentials | Such a name counts if its value is numbers or short, or the name is a known kind of pass |
| `LSB_THRESHOLD` | Every `LSB_*` was taken for LSF's | Only LSF's own names are |

**Rejected.** Hashing every `*_PASS`, even to a few bits, would let a reader of the release test guesses of a password.
So a setting such as `FIT_PASS=preliminary` still looks like one, and is omitted. The manual states the rule.

**Tests.** The last four of `tests/pipeline/test_data_files.py`.

**Cost.** A stage that names such a file or variable runs again in its first successor.
