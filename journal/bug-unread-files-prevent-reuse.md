# Files that no job reads prevent reuse

An independent tester (a model) of the environment digest found these regressions. In each, a successor reused at most
24 of 48 unchanged jobs, where d773525 reused all.

| Trigger | Cause | Fix |
| --- | --- | --- |
| Jobs write `f"/x/logs/job{id}.txt"` or `/x/scratch/cal.$$` | The path became the pattern `job*`, and only its last component was tested for an output's name | A literal path is skipped if its file name continues with `$$`, or is completed in `log`, `logs`, `tmp` or `temp`. A prefix that ends with `-` or `_` counts as before |
| One function has `path = ROOT / name`, another `path.parent` | `count_ancestors` took `path` for `ROOT`, so the digest covered the cluster's `data` | A variable whose every value is a child path is one level lower |
| A settings file that a parameter names has `token_file` | Its keys were ignored | A path under a credential's key is skipped |
| An error message names `README.md` | Each word of each string could name a file beside the code | A word that only messages of `raise` have counts only if the code uses its own location |

Two leads are fixed too. `sed $OPTIONS "s/a/$V/" t > s.sh; sh s.sh` took the substitution for a selected script. The search for named
files beside the code called `stat` for each word in each directory; it now lists the directory first.

Tests: `test_digest_omits_a_path_that_no_job_reads` and the last two tests of `tests/pipeline/test_data_files.py`, and the `sed` cases in
`test_reachable_scripts.py`. Cost: an input such as `/x/tmp/flat{band}.fits` is omitted, as `/x/tmp/{band}.fits` already was.

## Still open

Each has an expected failure in `tests/known_bugs/test_pipelines.py`. No fix was tried, because the evident ones permit stale reuse.

- `"output_file"` in a settings file, and `/x/output/qa$1.png`: steps share settings files, and one's output is another's input.
  For the same reason `scratch` is not an output's name.
- An absolute `run_log.csv` that jobs append to cannot be told from the input `obs_log.csv`.
- A file name in another message, such as one for `print`: a call's string may be a command line.
- `cat <(env) t > s.sh; sh s.sh`: a process substitution may print a script that data selects.

Successor chain 6010 found one more, because its temporary directory's name happened to end with `_`. A string with that ending counts as the prefix of computed names, so it
escapes the rule that omits a parent of the pipeline, and the cluster's data enters the digest. d773525 has the same rule. Time ran out before a fix; it has an expected failure too.
