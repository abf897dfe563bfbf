# An outdated worker mixed two libraries' results in a release (3.7)

**Found by** an independent tester (a model) of reuse.

**Symptom.** One of a site's two workers kept an old library. The successor reused nothing, but its verified release had both libraries' fluxes, and `problems` was empty at completion.

**Cause.** Only reuse compared environments. Leases and publication did not.

**Fix.** Publication reads each manifest's digests, and refuses two kinds of software for one site, stage and pipeline version. `--allow-mixed-software` states that they are equivalent.
The last 16 digits of a digest now cover only software, and reuse compares the others, so earlier results stay reusable.

**Rejected.** Withholding leases cannot tell which worker is outdated, and misses one that ran before the others started. Comparing whole digests would refuse any
campaign whose jobs write to a named directory, or read a variable that differs by pilot. Comparing sites would refuse nearly every real cluster.

**Not detected.** A whole site that is outdated, a stage whose software no worker of the site can inspect, and pipeline versions that an earlier build submitted.

**Tests.** `test_release_with_an_outdated_workers_results_needs_an_operators_decision` and `test_final_digits_of_a_digest_depend_only_on_software`.

**Cost.** Publication reads the manifests once more. A site with two architectures, or a system update without a declared `environment`, needs the option.

## Gaps in the first fix

An independent tester (a model) of that fix found these on real clusters.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A library was upgraded during a stage's first jobs, and the release mixed both versions | The check skipped `changed` | The worker measures again. If the software is equal, the row keeps its software digits; otherwise the release is refused |
| An outdated worker with a hung mount had no digest, and its results were published | The check skipped nulls | Software is measured first, and its digits survive a failure on undeclared files. A null beside recorded software refuses the release |
| A pilot's partition `test`, or a shadowed `sed` under `PATH=...:$PATH`, refused a release | Every variable's value was searched for programs | A pilot's variable counts only as a path or part of one, and search paths are not expanded |
| A hung mount in a variable stopped a worker from loading | The mounts were checked from another list of paths than the search for programs used | The search checks each path that it derives |

**Rejected.** Keeping the loaded digits in every `changed` row misses an upgrade during a stage's last jobs. Treating each as other software refuses a reinstallation.
A timeout around the whole search would count a slow interpreter's start as a hang.

**Tests.** `test_release_compares_the_software_of_results_that_are_not_reusable`, `test_changed_result_has_software_digits_only_while_the_contents_are_equal`,
`test_digest_ignores_a_pilots_partition_and_shadowed_programs` and `test_hung_mount_in_a_variable_ends_the_search_for_programs`.

**Cost.** The first completion after a change waits for one measurement. The release needs `--allow-mixed-software` if software changed under running jobs, even if they
had already loaded it, or if a hung mount stopped one worker's search for programs. An edit of any covered file counts, such as a README in the stage's package.

## Gaps in the second fix

Another independent tester (a model) found these on real clusters.

| How it showed | Cause | Fix |
| --- | --- | --- |
| An upgrade that was reverted before any job completed gave a mixed release | Only a completion measured the software | `VersionTracker` measures it at each change, for every environment that a lease still refers to |
| `pip install --force-reinstall` refused the release | A measurement, or a load, saw pip's removal of the files | After a removal, both wait until the files stop changing |
| A touched file of an accepted environment refused the release | `changed-DIGITS` lacked the accepted prefix | It keeps the digest's first 12 digits, and an accepted digest's software is exempt |
| `reuse_environments = ["unrecorded"]` exempted computed rows with other software (a lead) | It matched `unrecorded-DIGITS` as a prefix | Such rows are exempt only if they are reused |

**Failed attempt.** Taking the accepted software from other rows fails if all rows of that environment are `changed`.

**Tests.** `test_upgrade_that_is_reverted_before_a_completion_counts`, `test_measurement_waits_for_a_reinstallation` and `test_reuse_environments_exempts_only_the_accepted_software`.

**Cost.** One more measurement for each change. A change that removes a file delays the next load and completion by 2 to 60 s.

## The guess at a reinstallation

Independent testers (models) showed two faults of those fixes. An upgrade that was reverted between two checks gave a mixed release, and a reinstallation
refused the release if pip compiled for over 2 s.

**Cause.** The worker measured the software again to guess whether a change had been a reinstallation. Both leave the same files.

**Fix.** The second measurement and `changed-DIGITS` are gone. Before a result or failure is reported, the outbox checks the environment, and discards the attempt
if software has changed since the load. Change times, links and directories count, because `mv` and `cp -p` restore the other fields.
The next load waits until no file of code is absent or changing, for up to 60 s.

**Rejected.** Counting every change time would discard attempts whenever uv or conda links a cached file into another environment, so a file with several links
counts as renamed only if its directory was modified too. Discarding for a library's data files would never end if jobs write one, so those results record `changed`.
A check after each job, as for the code, would cost milliseconds for each.

**Tests.** `tests/worker/test_software_changes.py` and `tests/pipeline/test_software_changes.py` replace the three tests of the second measurement.

**Cost.** A reinstallation discards the running attempts, which still run to their end. A change that removes a file idles the worker for up to 60 s.
A job that rewrites its own software, or changes its mode, never counts, and `status` names the file. A data file that is rewritten with equal contents now refuses the release,
unless `unchecked_inputs` lists it.

## Four leads

An independent tester (a model) read these from the code. A simulated cluster reproduced the first three, and a unit test the fourth.

| How it showed | Fix |
| --- | --- |
| An outdated worker's jobs excluded themselves, and the release was accepted | Excluded rows with a digest are compared too. The leader's exclusions are in their own completions, without one |
| Accepting a digest exempted all rows with its software, which hid an upgrade after a changed variable | Only the listed digests are exempt |
| A release did not show that `--allow-mixed-software` was used | `operations.json` has the overridden refusals. An entry of the audit log would need a ledger entry before each attempt |
| `run` advised an option that it lacks | It advises repeating the run |

**Tests.** `test_release_compares_the_software_of_jobs_that_exclude_themselves`, `test_reuse_environments_exempts_only_the_accepted_software`,
`test_release_with_an_outdated_workers_results_needs_an_operators_decision` and `test_refusal_of_mixed_software_names_no_option`.

**Cost.** Publication reads the manifests even with the option. **Not detected:** exclusions by a worker that could not inspect its software.
