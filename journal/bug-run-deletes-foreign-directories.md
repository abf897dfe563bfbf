# A second `run --output .` deleted a deployment (1.14)

**Found by** an independent tester (a model) of operations. A deployment that was later created in `cluster/` lost its CA keys and data.

**Cause.** One marker in the output directory was taken as proof for every path in it, for ever.

**Fix.** Each path needs its own proof: a marker inside `cluster/`, a recorded root digest for an export, and the contents of `report.json` and
`status.jsonl`. In `logs/`, only the processes' logs are deleted. Recording inode numbers was rejected, since ext4 gives a new directory
the number of one just deleted. Recording all results at the end was rejected, since a killed run would leave a directory that the next one refuses.

The other deletions were read: exports, caches and job directories remove only paths with names of their own.

**Test.** `tests/testbed/test_processes.py::test_rerun_refuses_what_a_user_created_after_the_first_run`.

**Cost.** A `cluster/` that an earlier build kept with `--keep-data` must be removed by hand.

**Second round.** An independent tester (a model) broke the fix twice: `rm -r cluster/*` left the hidden marker, and a `cluster` that was a
symbolic link had its target emptied. The marker is now visible, and a link is only unlinked.
That tester's third find stays: after an earlier build's failed run, nothing shows who wrote `release/`, so it is refused. The changelog has the step.
