# A large plan did not compare all external inputs (3.11)

**Found by** reading `docs/environments.md`, which stated part of it as a limit.

**Symptom.** Above four million jobs, a raw file that was also another job's template could have two digests in a release that verified.
A simulated cluster with a lowered threshold published such a release.

**Cause.** Memory was bounded by reading all manifests again for each four million files. To avoid 100 passes, the check omitted each input whose path
looked unique for each job. By reading, that guess was also wrong within one input: for `{exposure_id}{detector}`, for `{exposure_id}` in a table with one row
for each detector, and after an update of the path.

**Fix.** The guess is gone. One pass reads every manifest, and entries beyond four million go to a temporary file, in 1,024 partitions by key.
Keeping the passes would have reread a year's 70 GB of manifests 100 times, within the 30 minutes that building a release may take.

**Tests.** `test_raw_file_of_a_large_plan_is_compared_with_another_input` in `tests/simulation/test_file_conflicts.py`. It replaces a test that required the omission.
`tests/release/test_external_inputs.py` covers the partitions.

**Cost.** Publication and verification of a large campaign with raw files as external inputs read its manifests once more. The index alone took 195 CPU-seconds,
399 MiB of memory and 11.6 GB of `TMPDIR` for 416 million random entries, on a loaded machine. Paths that differ by site double the entries. No whole campaign of that size was run.

## Two spellings of one path

An independent tester (a model) of reuse replaced a flat between the stages, whose paths differed in a doubled slash. The release verified, because the key hashed the path's text.

**Fix.** Keys omit repeated slashes and `.`. Workers also record the resolved path, and the index has an entry for it beside the declared one. Replacing the declared
path would miss a link that is retargeted, or that resolves differently at each site. Earlier rows get an entry for their normalized path. Hard links and bind mounts remain distinct files.

**Tests.** `test_two_spellings_of_one_path_are_compared` and `test_earlier_key_of_an_unnormalized_path_is_compared`.

**Cost.** One `realpath` for each file of each job. A path with a link adds a manifest column and an index entry.

## Equal link targets at two sites

An independent tester (a model) of that fix gave each site an archive of links into its own numbered objects. `objects/9` was another exposure at each site,
so a correct release was refused, with no override.

**Cause.** A target's key had no site unless some input's path differed by site.

**Fix.** Targets are always keyed by site. So is every declared path, because a block without links may have read another block's target.

**Test.** `test_one_link_target_may_name_different_files_at_two_sites`.

**Cost.** Every file now has two index entries: 23 GB of `TMPDIR` instead of 12 GB for a survey year. `status` follows links only up to a million entries.

## A reused row's obsolete target

Another independent tester (a model) moved a link's target to the link's path, and put a new file at the target. Every successor's release was refused.

**Cause.** A reused row keeps the target that its job saw, and reuse confirms only the contents at the declared path.

**Failed attempt.** Skipping the targets of reused rows hid a real conflict: the target changes after the reuse, and another job reads it by another path.
A wrong release is worse than a refusal, so that was undone, and `test_reused_rows_link_is_compared_with_its_target` guards against it.

**Fix.** A result is not reused if its path no longer links to the recorded target, and that target has other contents.

**Rejected.** Recording the current target would put up to 32,768 paths into a poll, and more into the site's log. Running again after every change of a target would
end reuse whenever a link such as `current` moves to equal files.

**Test.** `test_result_runs_again_only_if_its_former_link_target_has_other_contents`.

**Cost.** Those jobs run again. The check reads a former target, so that mount must not hang. A reused row is compared by its declared path and its former target, not by a new one.
