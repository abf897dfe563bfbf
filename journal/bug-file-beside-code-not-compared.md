# A successor reused results after a file beside the code changed (3.7)

**Found by** an independent tester (a model) of clients. With an imported `ROOT / "zero_point.txt"`, or `Path(__file__).parent / "data" / "x"`, all jobs were reused.

**Cause.** Only a module that had `__file__` was searched, and only for single words.

**Fix** (`environment/adjacent_files.py`). The words of all the stage's files are tried under each such module's directory, the parents to which it ascends, and the directories
that other words name. A directory or name prefix that ends a joined path counts whole. Shell scripts with `$0` are searched too.

**Rejected.** Counting every directory that some word names would cover outputs, such as `catalog`, and prevent reuse.

**Tests.** `test_digest_covers_a_path_relative_to_the_code` and the two after it.

**Cost.** Such stages get a new digest. A joined directory with over 10,000 files gives none, as an absolute one does.

## Relative paths in a row

The same tester read that `1.fits.xz` in a row was not taken for a path, so a successor reused its job. More suffixes count now, as does any suffix after a known one or after a directory.
Counting every suffix would rerun campaigns for bands such as `SDSS.g`. The test is `test_undeclared_path_column_reruns_the_image_stage`.

## Second round

An independent tester (a model) of that fix found both kinds of error.

- `ROOT / FLAT_DIRECTORY / name`, `with_name("flats")` and `FLATS="$(dirname "$0")/flats"` reused stale results, since only literal operands and words with a final slash counted.
  Modules' string constants, `with_name`, and paths after a shell script's own directory now count too.
- `Path.cwd() / "data"`, or `mkdir data/` in a script with awk's `$0`, covered the cluster's `data/` beside the code, so no job was reused. A join to a working or temporary directory
  is now skipped, as is an awk program's `$0`. A root of unknown origin, such as an argument, still counts, because missing it would reuse stale results.

The tests are those above, and `test_digest_omits_a_directory_that_is_joined_to_another_root`.

## Third round

Another independent tester (a model) got stale results through a second assignment (`HERE=$(dirname "$SCRIPT")`), `/..`, `f"{ROOT}/flats"`, and a script that data selects.
Shell variables are now followed with the levels that they ascend, formatted and added strings are joins, and the paths in reachable scripts count.
The cost is that a change under a path of a script that never runs also reruns the stage. The tests are those above, `test_digest_covers_a_directory_in_a_shell_scripts_parent` and `test_environment_covers_the_data_of_a_selected_script`.

That tester also lost reuse to the cluster's `data/` through `with TemporaryDirectory()` and the `$0` of a usage message; both are skipped now (`test_digest_omits_a_directory_that_is_joined_to_another_root`).
Skipping any directory that holds a node's data was rejected, since `data/` may hold flats too.

## Computed names

`ROOT / f"{band}.fits"` has no literal directory or prefix, so it reused stale results. `environment/computed_names.py` now turns a path that starts at the code's location into a glob, here `*.fits`.
For `ROOT / name`, each file name that the same file formats counts. Campaign files are exempt from `*.toml`.
A tester's lead was also right: `printf -v SELF %s "$0"` was taken for a message. It is an assignment now, and `${SELF%/*}` and `$(dirname "$SELF")` are roots.

- **Tests.** `test_digest_covers_a_computed_name_beside_the_code`, the three after it, and `test_digest_covers_a_directory_beside_a_shell_script`.
- **Cost.** Any file that matches counts, so `*.csv` also covers an exposure table beside the code, until `unchecked_inputs` lists it.
- **Open** (`tests/known_bugs/test_pipelines.py`). A root that arrives as a function's argument, or a whole name that is read from a file, is missed.
  Taking every unknown root for the code's directory was rejected without a trial: `directory / f"{name}.csv"` is how jobs name outputs, and covering all files beside the code
  includes the campaign files that each successor changes. Only watching a job's reads would close the gap; `bug-code-outside-digest.md` says why commands are not watched. Time ran out before a narrower rule was tried.

With the source of the commit before that fix, its 18 cases of coverage fail. Its four cases of omission pass, as they should.

## Other notations

An independent tester (a model) of clients reused stale results through `HERE.parent`, `os.pardir`, `cd`, `sys.argv[0]`, `"%s/name" % HERE`, a wildcard,
a path over two literals or with a space, a path after an option in a variable, and a program in a string with a tab.

- **Cause.** A name counted only if a regular expression recognized its context in the source text, and any other notation omitted it.
- **Fix.** A file that code names in its directory, or in a parent within the pipeline's, counts without any use of the code's location.
  Absolute paths come from the values of strings and from whole shell words (`environment/literal_paths.py`), also in variables. No string is skipped for its characters. An imported `.pyx` module counts too.
  Directories and computed names still need a recognized location, since `work / "data"` would otherwise cover a cluster's data. More forms of it are recognized, and parents are counted across assignments.
- **Tests.** `test_digest_covers_a_path_in_any_notation`, the two after it, and the cases `command with a tab` and `spawned program` in `test_environment.py`.
- **Cost.** A change to a file beside the code that only has the name of a job's own file reruns the stage, as does one under `/scratch/job*` for `/scratch/job$ID`. The digests of `examples/swarp` are unchanged.
- **Open** (`tests/known_bugs/test_pipelines.py`). An unquoted path with a space in a listed settings file is missed. Time ran out, and no fix was tried.

## Settings files and tables named `log`

A file that an undeclared settings file names now counts, if a parameter, argument or variable has that file's absolute path (`test_digest_covers_a_file_that_an_undeclared_settings_file_names`).
So does a table such as `obs_log.csv` (`test_digest_covers_a_table_with_the_word_log_unless_it_is_unchecked`).

- **Cost.** A stage that writes such a file at a fixed path, as in `job_log.csv`, loses reuse until `unchecked_inputs` lists it.
- **Open** (`tests/known_bugs/test_pipelines.py`). A directory in such a settings file is missed, as is a settings file that only code names, and any other input with an output's name, such as `obs_log.txt`.
  Names cannot decide these: SWarp's `VMEM_DIR` is for temporary files, and counting every such name would rerun each stage that writes a log. Time ran out for watching a job's reads.

## Prefixes and temporary names

An independent tester (a model) of these fixes reused stale results through `"flat_{}.txt".format(band)`, which the change above had fixed meanwhile, and through `rglob` and `"%s/%s.fits" % (ROOT, band)`.
Those now give patterns too (`test_digest_covers_a_prefixed_name_beside_the_code`). `rglob` counts like `glob`, since a recursive pattern would cover a cluster's data beside the code.

The tester also lost reuse: with `ROOT / name` in a module, `f"{exposure_id}.csv"` in a temporary directory covered the exposure table. A name that is joined to a working or temporary directory
is now skipped (`test_digest_omits_a_name_that_is_computed_in_another_directory`).

**Open** (`tests/known_bugs/test_pipelines.py`). Matches of `rglob` in subdirectories are missed. Reuse is still lost if the
output's name is relative, or its directory's variable holds the code's location in another function. Time ran out for these; a pipeline's specification does not name the exposure table, so it cannot be exempted.
