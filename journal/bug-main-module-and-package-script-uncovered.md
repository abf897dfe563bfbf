# 3.6: a package's `__main__.py` and its scripts escaped the digest

**Found by** an independent tester (a model) of workers, who checked [the fix of 3.6](bug-code-outside-digest.md).

**How it showed.** One site's stale copy reached 7 to 14 of 28 patches of a verified release.

| Missed | Cause | Fix |
| --- | --- | --- |
| `__main__.py` under `python -m PACKAGE` | The name was treated as an import | `-m` in a shell script, a string or an argument list covers it, as do `run_module` and `python DIRECTORY` |
| A script that a function in `src/` runs | Every subdirectory on `sys.path` was exempt from the audit hook | One that holds the stage's modules is checked, except for libraries that pip installed there |
| The same through a linked package or module | `Path(__file__).resolve()` left the pipeline's directory | The targets of the modules' links are checked too |

**Wrong guess.** Checking all of such a `sys.path` entry would fail the libraries of `pip install --target`.

**Tests.** `tests/pipeline/test_code_references.py` and `test_stage_coverage.py`.

**Cost.** Such functions fail until `files` lists their scripts. A shell script that only names a package's directory also covers its `__main__.py`.
