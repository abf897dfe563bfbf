# A directory above a root was no fact

**Found by** seed 375 of `test_no_stale_reuse_in_many_trials`, once its tree had a `{home}`.

**How it showed.** `stat -c %F d` was reused after `d`, the home's parent, had become a link. So was `realpath` of any other file under `d`.

**Cause.** Roots may move, and Python, `realpath` and `cd` probe every directory above them. The tracer therefore omitted every result that said "a directory, and no link" there.

| Option | Verdict |
| --- | --- |
| Record them all | Every Python job would depend on the pipeline's location |
| Record them relative to the root | My first plan. A pipeline that moves, and leaves a link behind, has other ancestors than the one that the job named, so the result would still be reused |
| Omit only a descent that ends at a root, or at a path that is no fact | Chosen. `TraversalFilter` defers a directory's facts until the thread's next call |

Directories that are only above the job's directory, its external inputs or skyledger stay omitted, as do a pilot's and a package's parent: their names differ between jobs or pilots.

**A second bug.** Seeds 821 and 921 then had records that were stale without a change. If a root is a link, its target has the root's label too, so "no link" was evaluated on the link.
`realpath ~` saw both values under one name, which discards the attempt. The target's `link` fact now has the target's own name.

**Cost.** One dictionary lookup for each traced call. A job that probes upwards from a root, as `git` does, is not reused once those directories are gone.
A probe that directly precedes a descent from the same directory is still taken for a part of it.

**Tests.** `tests/software/test_traversals.py`, and the random trials, which have the root again.
