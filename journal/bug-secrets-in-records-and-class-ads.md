# S6: secrets reached a release, or every HTCondor job's ClassAd

Found by independent testers (models) of the tracer, of clients and of recorded suspicions.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `[ -f "$TOKEN" ]` published the token | An absent path is a fact, under its name | The name gets `{env.TOKEN}`, which reuse expands again |
| A password file of mode 0640 had its plain SHA-256 published | Only owner-only files up to 4 KiB were keyed | Every file that is not world-readable is keyed |
| So had a private module's bytecode | Bytecode was never keyed | It is, if it or its source is private |
| `condor_q -l` showed the storage key | `getenv = true` | The pilot's script reads an owner-only file |

**Which values to conceal.**

- Only variables with a secret's name, as for exclusion reasons: a guess that `DATABASE_URL` defeats.
- Every value in every name: `CONFIG=settings.yaml` would hide one of the pipeline's own files from the comparison with `submit`.
- Chosen: every value in a part of a path that does not exist, unless `submit` recorded that name. That alone would hide a file that one worker has and another lacks, so both get a `probe` fact under the concealed name.

**Open campaigns.** `verify` compares records without the key, so a plain and a keyed digest of one file conflict. Applying the new rule at once would have refused every open campaign of a site with umask 027.
`submit` therefore marks its record, and a pipeline version without the mark keeps the earlier rule. The check for reuse has the key, and accepts either form.

**A tester (a model) of this fix** still published a token that a job stripped, one with a slash whose parents `resolve()` visited, and `SLURM_JWT`.
Each word of a value and each of its parents now counts, as `{env.NAME#INDEX}`, and so does a system's variable of 20 characters or more. A value that a job transforms otherwise, as by cutting it, is not recognized.

**Tests.** `tests/software/test_concealment.py`, and `test_variables_reach_the_worker_and_not_the_queue` in `tests/deploy/test_htcondor_commands.py`. No HTCondor daemon was available, so the pilot's script ran under a stub and the finder's mock.

**Cost.** Readers cannot compare the digests of software that is not world-readable with their own. Two workers of a site whose copies of a file differ in that bit conflict.

Private directories and the code that the campaign file names were [added later](bug-private-directories-and-code.md).
