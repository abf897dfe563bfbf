# 3.5: jobs got each other's files

**Found by** an independent tester (a model) of workers, in two ways. Both releases verified.

**A preloaded library** kept `os.environ["TMPDIR"]` in a dictionary. All children inherited that path and created the directory again,
so 39 of 48 patches had another exposure's pixels. The check before sharing looked only at modules' top-level strings.
It now searches every object that the imports created, the environment and `sys.path`. For compiled code, whose memory it cannot search,
`TMPDIR` is `/proc/thread-self/cwd` during the imports, which names each child's own directory. Compiled code that saves `getcwd()` at import is not detected.

A symbolic link from the old path to `/proc/self/cwd` would cover that too. It was rejected: a killed worker would leave it behind, and a cleanup script might follow it.

**The working directory** counted as empty if its modification time was 0, and `tar` restores that from a reproducible archive.
The child now also compares the change time, and lists the directory.

**Tests.** `test_children_share_a_library_unless_it_has_state` and `test_directory_is_emptied_although_a_job_restores_its_modification_time`.

**Cost.** One pass over the new objects per preload, and two listings of an empty directory per job.

**Second round.** An independent tester (a model) of the fix shared a library's `mkdtemp(dir=$SCRATCH)` between jobs, since only paths under `TMPDIR` were searched for.
A library whose import leaves any new directory or temporary file is no longer preloaded (`test_children_share_a_library_unless_it_has_state`).
