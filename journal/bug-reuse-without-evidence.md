# 3.7: successors reused results without evidence

**Found by** independent testers (models) of successors and of the known issues. Each stale release verified.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A raw file at `job.row["path"]` was replaced | Only `external_inputs` have digests | Images run again if the stage can read an undeclared column of paths (`client/path_columns.py`, `pipeline/row_access.py`) |
| A file under a variable's path changed. Likewise in a parameter, an argument or the code | The digest had only the path's text | It has the files (`environment/data_files.py`). Over 10,000 files give no digest |
| `CALIBRATION_CACHE` changed | Every name with `CACHE`, `TMP` or `SCRATCH` was ignored | Only the usual names of pilots and compilers are |
| A library changed under a declared lock file | A declaration disabled inspection | It now stands only for system software, and for a failed inspection |
| A library's data under `share/` changed, or a large file kept its modification time | Both were omitted, or trusted by RECORD | Only scripts and documentation are omitted, and the change time counts |
| One outdated worker kept a site's results reusable | Any worker's digest sufficed | All must agree, unless `reuse_environments` decides |

`unchecked_inputs` states that a path, column or variable does not matter or never changes.

**Wrong guesses.**

- Refusing the submission would break the documented `[[rerun]]` for replaced raw files, so the jobs run and `submit` warns.
- Agreement alone failed in a simulation: while upgraded workers restart, the outdated one is unanimous. The first match now waits up to 30 s for departed workers.
- The tester's script then still counted 7 reused jobs. All were patch jobs whose images the outdated worker had just recomputed with equal bytes,
  so they equalled a run from scratch. Differing image environments now stop patch reuse too, as a precaution.
- A first version took the values of `HOME` and `TMPDIR`, and the suffix in `f"{root}/data"`, for named directories.

**What cannot be closed.**

| Case | Why |
| --- | --- |
| A site whose workers are all outdated runs jobs, and decides reuse | Digests have no order, so it cannot be told from a second architecture. A run from scratch has the same mixture |
| A database, a service, or a URL outside the exposure table | Nothing on a worker shows its state |
| A path that no text states: computed, relative to the project's root, a directory beside the code, or inside a library or data file | It needs a trace of each job's system calls. An audit hook misses commands and compiled libraries, fanotify needs root, and ptrace slows every call. Assuming such a path would end all reuse |
| An input that is named like a log or an output; over 10,000 files under a variable that only a library names | Indistinguishable by name from logs and from `CUDA_HOME`, whose coverage would end reuse for ordinary pipelines |
| Software behind `module`, `conda` or a container, under an unchanged declaration | Only running the launcher reveals it |
| An undeclared file that is replaced and restored during a campaign, or a large one with equal size and modification time | Workers read undeclared files once per campaign. Watching them would reload the pipeline whenever a job writes there. `external_inputs` detects both |

**Tests.** `tests/pipeline/test_data_files.py`, `test_environment.py`, `tests/client/test_path_columns.py` and `test_one_outdated_worker_keeps_no_result_reusable`.
Two tests asserted the old rules, for declarations and for mixed fleets, and now assert the new ones.

**Cost.** Plan format 5. Digests change for stages with a declaration, a named file or a newly covered variable, so their earlier results need `reuse_environments`.
So does a site with two architectures. Workers inspect declared environments, and hash large library files whose change time follows their installation, as in
a container. A directory that jobs write to prevents reuse until `unchecked_inputs` lists it.

## Gaps in the first fix

An independent tester (a model) of reuse found these. `test_path_columns.py` and `test_data_files.py` cover the fixes.

| Stale results were reused for | Cause | Fix |
| --- | --- | --- |
| Paths in a list column | The pattern did not match a list's text | Each quoted item is examined |
| A path read as `job.exposure_id` | Only `job.row` counted as a read | The id column counts too |
| A Python literal with `=`, `:` or a space | Words end at those characters | The whole string constant is resolved too |
| A named file that matches an external input's template | Each placeholder matched any text | A file that is named in full is exempt only if it equals a declared path |
| `row.path`, with only `{row.path}.hdr` declared | Any use in a template exempted the column | The template must end with the placeholder |

**Cost.** A column of directories, as in `{row.directory}/raw.fits`, needs `unchecked_inputs` if the stage may read it.
By reading, two cases remain: such a literal in a shell script or settings file, and an id column that `keep_columns` omits.

The fix also caused three faults that 8131c54 lacks.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A worker never loaded the pipeline if a parameter named a hung mount | Reading undeclared files had no timeout | After 20 s without a returning system call, the stage has no digest. A limit on the total would cost slow filesystems their reuse |
| A rotated `token_file` reran all images | The digest had credential files | It omits those that a credential's key names, and private ones with such a name |
| A raw file that arrives in a parameter's directory reruns all images, although `{row.path}` is declared | The directory's files are in the digest | None: rerunning is correct, as shown below. `submit` now warns about such a parameter |

**Why an added file must rerun the stage.** Take two stages with equal settings: `{row.path}` is declared, and a parameter names its directory. One reads only its raw file.
The other also takes the newest flat from that directory. A worker sees the same change in both, a new file that no row names, and reuse would be stale in the second.
Only the user can tell them apart, with `unchecked_inputs`. `test_undeclared_path_column_reruns_the_image_stage` covers the warning.
