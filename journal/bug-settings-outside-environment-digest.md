# A successor reused results after a named file or variable had changed

**Found by** an independent tester (a model) of clients, at 9b0c7c3. All 17 jobs were reused, and each release verified with the old values.

| Missed | Cause | Fix |
| --- | --- | --- |
| `@/list`, and `--flat=/a/band=g/flat.txt` | A word includes `@`, and ends at `=` | Every path inside a setting counts: after `@`, `=`, `,`, `:`, a short option or `file://` |
| A file under `/dev/shm`, `/run/media` or `/library` | The pattern of system directories matched them | It is narrower |
| `BAND_PASS`, `CLIP_SIG` | The digest shared the redaction's broad test for credentials | Such a name counts if its value is numbers or short, or the name is a known kind of pass |
| `LSB_THRESHOLD` | Every `LSB_*` was taken for LSF's | Only LSF's own names are |

**Tests.** In `tests/pipeline/test_data_files.py`.

**Cost.** A stage that names such a file or variable runs again in its first successor.

## Settings that resemble credentials

That fix still omitted `FIT_PASS=preliminary`, because a plain hash would let a reader of the release test guesses of a password.
Such a value now enters the digest as a scrypt hash (`hash_ambiguous_variables`), and the worker's warning names the `unchecked_inputs` entry that omits it.
So do a `*_TOKEN` of under 16 characters and a value that contains a credential, which had a plain hash; a URL's password is removed first.

- **Rejected.** Recording no digest would rerun every unchanged successor. A keyed hash needs a secret that outlives certificates and that all workers have; there is none.
- **Tests.** `test_digest_covers_a_setting_that_resembles_an_omitted_variable` and the one after it.
- **Cost.** 0.5 s and 16 MiB for each such variable in each worker process. Rotating a credential such as `ARCHIVE_PASS` reruns the stage unless it is listed.
  A reader who knows the rest of the environment can test guesses of it at that same cost, and the salt is only the variable's name.
- **Open.** A setting whose name states a credential, such as `BLINDING_SECRET`, is still omitted (`tests/known_bugs/test_pipelines.py`). No inspection can tell it from one, and
  covering these would publish a hash of every real password and rerun after each rotation.
