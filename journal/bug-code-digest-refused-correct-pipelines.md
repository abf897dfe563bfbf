# 3.6: code digest version 4 refused correct pipelines

**Found by** an independent tester (a model) of workers, who checked [the fix of 3.6](bug-code-outside-digest.md) before its release.

| How it showed | Cause | Fix |
| --- | --- | --- |
| No worker loaded a patch module that imports the image module | `imported_modules` omits both stages' modules, and workers took a stage's imports from it | They add the other stage's module |
| A function could not load a module in `[pipeline] files` that a command imports | `files` also holds commands' imports, so workers took it for undeclared | `submit` repeats the name in each stage's `files`, which changes no digest |
| A patch function could not unpickle a class of the image module | Its digest did not cover that module | A patch stage whose code names an unpickler covers the image stage's modules |
| A site's `start_workers.sh` stopped its workers | A command wrote and ran `$2.sh`, which matched every `*.sh` | A path that a shell script overwrites names no script (`pipeline/generated_scripts.py`) |
| Workers refused an `environment` script that sources another | Only workers followed its references | Neither they nor `submit` do |
| `submit` crashed on a sum of 1,326 terms | Patterns were built recursively | One pass, children first |

**Wrong guesses.** Merely allowing the patch stage to load the image stage's files would give wrong results: a corrected method leaves the pickled bytes equal,
so a successor would reuse the patch jobs. Earlier builds have that fault. Ignoring each wildcard without a `/` would miss `NAME=$1.sh; . $HERE/$NAME`.

**Still refused,** with the file's name:

- An image module that a library unpickles for the patch function. `files` can list it.
- A site's script that matches the computed name of a script that Python code or another program generates.

**Tests.** `tests/pipeline/test_stage_coverage.py` and `test_code_references.py`.

**Cost.** A patch stage that can unpickle runs again whenever the image stage's modules change. No format changes.
