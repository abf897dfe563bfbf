# 3.6: jobs ran code that the digest did not cover

**Found by** independent testers (models) of workers, successors and the known issues.

**How it showed.** Sites ran different code under one digest, or a successor reused results after a correction. Each release verified.

| Missed | Cause | Fix |
| --- | --- | --- |
| A script's sibling `profile.py` | Standard names were skipped, although a script's directory is first in `sys.path` | Not skipped for scripts |
| Modules in `__all__` | `from package import *` was not expanded | It covers the package's modules |
| Computed imports, sourced and executed scripts | The manual asked users to list them, and nothing checked | `submit` adds those that the code can name to the stage's `files` (`pipeline/scripts.py`) |
| Any other script that a function loads from the directory | | An audit hook in the child fails the attempt by name (`pipeline/coverage.py`). The policy never excludes for it |
| A matching script that only one site has | | Its workers refuse the version, or the hook fails the job |
| A directory or link that was swapped back, or a file added and removed | Only files' versions decided | Directories' and links' versions count too (`pipeline/directory_changes.py`) |

All but the last row are code digest version 4. Stored digests keep their rules.

**Limit.** A command is not watched as it runs, so only parsing finds its scripts (see the sixth round). These ways to watch a command were considered:

- A view of only the covered files. bash continues after a failed `source`, which would give another silent wrong result, and Python resolves links out of the view.
- inotify does not say who opened a file, so a backup or `grep` would fail jobs.
- fanotify needs root, and ptrace slows every system call and excludes debuggers.
- A seccomp listener needs `no_new_privs`, which breaks setuid container runtimes.

**Wrong guesses.** A first version took every formatted string for a pattern, so `f"{a}_{b}"` would have covered most scripts.
Raising `ImportError` in the hook would let `except ImportError` pick a default, so the worker ends the child instead.

**Tests.** `tests/pipeline/test_code_references.py` and `tests/worker/test_uncovered_code.py`.

**Cost.** A new digest version. A stage that gains a file runs again in its first successor; one that declared its files keeps its digests.
Sites need every script that a pattern matches. A function's child runs a hook for each audit event. An editor's swap file
in a wholly covered directory discards the running attempts.

**Third round.** An independent tester (a model) of 6faf6ea found the first three of these. The tests above and `tests/pipeline/test_stage_coverage.py` cover all four.

| Showed as | Cause | Fix |
| --- | --- | --- |
| A sourced script that another branch writes was not covered | `mask_generated_paths` ignored control flow | A path is masked only from its write to the end of that block |
| Stale reuse if a wrapper runs the unpickler | Only the command's own Python files were searched | All the stage's scripts and its arguments are |
| A library beside a linked module's target failed jobs | That directory was checked as a whole | If it is on `sys.path`, its other modules and packages are libraries |
| A script whose whole name comes from data was not covered | Only code was searched for names | `submit` also searches parameters and covered text files. A worker checks the variables that the scripts mention when it loads the version, and a row's values before the command starts |

A script that a shared parameter or settings file merely mentions is now covered too, so sites need it, and a change to it reruns the stage.
Only a file's first MiB is searched, and a file over 32 KiB only if it has a script's suffix: 70 MB of tables otherwise added 15 s to each load.

**Fourth round.** An independent tester (a model) of those fixes found these. The same test files cover them.

| Showed as | Cause | Fix |
| --- | --- | --- |
| A row's `flat.sh`, appended to `steps/`, ran a stale copy | Rows were matched in fewer directories than parameters | Rows, parameters and settings share `match_data_word` and the directories that code or data names |
| So did `$PIPELINE/steps/flat.sh`, `flat*.sh`, a table's key, a name after `"run #2"`, and one without a suffix in a large file | Each was lost in splitting or filtering words | The longest end of a path that exists counts. Quoted text has no comment, in shell scripts too |
| So did the target of `cp -n` | Any `cp` or `mv` counted as a write | Only one with two operands and known options does |
| Stale reuse after a change to a script beside a linked module's target | Every module there was exempt | One is exempt once it is imported, which puts it in the environment digest |
| "deep stack" in an unread column failed every job | Each word of `{job_file}` was checked | A column that the stage does not mention counts only if its value is a path |

Covering every script of the directory would end the guessing, but `examples/swarp` would then rerun its images after a change to a test, and sites could not keep scripts of their own.
In data, `*.sh` and `flat*` still name nothing, since `*.py` in a project's settings or `t*` in a formula would cover unrelated scripts.

**Fifth round.** An independent tester (a model) found two regressions of the fourth. The same test files cover them.

| Showed as | Cause | Fix |
| --- | --- | --- |
| A covered tree with 730 subdirectories made `submit` take 30 s, and slowed every image job | Each word was matched in each subdirectory | A directory that only data names is searched only if it has a script when the pipeline is loaded, or 1,000 entries. A word with a data file's suffix is skipped |
| `/opt/telescope/ingest.py` in a row, or a site's `setup.sh` in a variable, counted as the pipeline's script of that name | Leading components were removed from any path | An absolute path is not shortened, unless it is under the pipeline's directory. `{root}/flat.sh` is not absolute |

Testing whether the absolute path exists would make the digest vary by machine.

**Sixth round.** A name from a file outside the digest, or from a pattern in settings, cannot be guessed. `submit` now asks instead whether the code runs any name that it has read
(`pipeline/shell_commands.py`, `pipeline/python_commands.py`). If so, `StageSpec.reachable_scripts` binds every script of that language in the directory.
They are apart from `code_digest`, so that a site may lack one or add its own; such a difference enters its environment digest.
Also, a `#` after an escaped quote, or within nested or multi-line quotes, was taken for a comment, which hid the rest of the line from both digests.

- **Test.** `tests/pipeline/test_reachable_scripts.py`, and the former expected failure in `tests/worker/test_uncovered_code.py`.
- **Cost.** A stored field, and one more search for each stage at each load. Such a stage runs again after a change to a script that it never runs, until `unchecked_inputs` lists it.
  The analysis ignores control flow: it flags 33 of 170 shell scripts of a Debian system, most of which use `eval` or run a program that they looked up.
- **Wrong guess.** A first version took `case` patterns such as `*/*)` for commands, and flagged 59.
- **Remaining limit.** A script that a compiled program, a library or another language selects by data must be in `files`. A site's own script is compared only when a worker loads the version.

**Seventh round.** An independent tester (a model) of the sixth found these, which 8131c54 has too. `tests/pipeline/test_reachable_scripts.py` covers them.

| Showed as | Cause | Fix |
| --- | --- | --- |
| `python3 -W ignore "$(cat list)"` ran a site's outdated script | An option's value was taken for the script | After an option, only a script's name ends the search |
| So did a function's `subprocess.run('sh "$(cat list)"', shell=True)` | The audit hook does not see what a subprocess reads | A function's commands are analysed, without the names that it reads itself |
| `python3 < "$s"`, `"$SHELL" "$s"`, `awk -f "$s"` and `cp "$s" x.sh; sh x.sh` reached nothing | No rule | One for each |

Binding every script whenever any program has a read argument was rejected: `swarp $(cat list)` and `python fit.py $(cat gain)` are ordinary, and a site's own `setup.sh` would then stop its workers.
The cost is that any pipe into an interpreter binds that language's scripts, and that a function's modules are parsed once more if they mention `subprocess`.

The same tester upgraded a program that only a selected script names, and the mixed release verified: the environment followed neither reachable scripts nor those in `files` that no word names.
Their programs, modules and variables now count as a library's do (`_add_selectable_scripts`). Following them like the stage's own code would leave the stage without any digest
if a pilot script in the directory uses `module load`. The cost is that a change to a program of a script that never runs also counts, until `unchecked_inputs` lists that script.
Also, `unchecked_inputs = ["{pipeline}/PATH"]` was accepted but exempted no data file, because only scripts expanded the placeholder. `build_unchecked_filter` now does so for the environment.

Another independent tester (a model) found that this lost reuse: a pilot script that no job runs sourced a file with `module load`, or named `$WORK`, whose files then counted.
Shell scripts that run `skyledger node`, `cluster` or `submit` are now left out (`list_selectable_scripts`; `test_environment_omits_what_an_operators_script_names`).
Ignoring launchers and directories for every reachable script was rejected, since a script that does run would then reuse stale results. Other unused scripts still cost reuse until `unchecked_inputs` lists them.

That tester also reused stale results when a selected script extended `PATH`, sourced a file without a `#!` line, or had the name of the library that it runs. All three are followed now
(`test_environment_covers_indirect_software_of_a_selected_script`). And `cp "$flat" .` made the command `.` a name from data, which stopped sites that have their own executable script;
a target of dots and slashes is now skipped, and more flags of Python and bash are known to take no value (`test_shell_script_reaches_the_scripts_of_the_language_that_it_selects`).

**Eighth round.** Three more of the known gaps are closed:

| Missed | Fix | Test |
| --- | --- | --- |
| `cat "$s" > step; sh step`, and the same with `sed` | The output is a copy of the last operand | `test_shell_script_reaches_the_scripts_of_the_language_that_it_selects` |
| A variable that names a site's symbolic link to an undeclared script | The worker resolves it, and refuses the version | `test_script_that_a_variable_names_through_a_link_must_be_declared` |
| The libraries of a Python that a selected script puts on `PATH` | That interpreter is inspected too | `test_environment_covers_the_python_that_a_selected_script_puts_on_its_path` |

A hung mount in a command's variable now delays each load by another 20 s. With `find_read_languages` disabled, the sixth round's test in `tests/worker/test_uncovered_code.py` fails, as it should.
Other filters, a link that code names itself, and selection by a compiled program stay open (`tests/known_bugs/test_pipelines.py`). Time ran out before further rules for the first two were tried, and no parser can decide the last.

An independent tester (a model) of these fixes found two bugs in the rule for `cat` and `sed`, which took the last word for the source. `cat "$s" | sed ... > step` hid an outdated script,
and in `sed "s/A/$1/" < template > step.sh` the expression counted as a selected script, so a site with its own pilot script refused the version.
The copy's sources are now the file operands or the standard input, through pipes of these two programs, and only descriptor 1 is its target (the same test; seven new cases fail without the fix).
