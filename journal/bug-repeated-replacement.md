# `replace-node` could not be repeated, broke `cluster up` and changed the file's owner

**Found by** an independent tester (a model) of operations: `replace_node_cannot_be_repeated.py`, `up_fails_after_replace_node.py` and a lead.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Another site got `still answers`, or a higher incarnation, once the replacement ran | It was recognized only by its address, through a relay | A node reports its incarnation. The command also probes `--address`, and records an incarnation above the file's |
| A repeated `cluster up` failed on the site's other machines | `--home-store` depends on the other machines' addresses | The comparison ignores it. The command names the edit of `workers`, since it cannot know whether they move too |
| The cluster file got the operator's owner and group | Only the mode was copied | Both are copied, as far as the user may set them |

**Tests.** `tests/deploy/test_replacement.py` and `tests/deploy/test_home_stores.py`.

**Cost.** One field in the unreleased wire format, and one more probe of up to 5 s with `--address`.

**Limit.** A site that repeats the command while a replacement that has run is down records a higher incarnation, as for a second replacement.
