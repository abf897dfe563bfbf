# A cancelled async job read zeros from its freed inputs

**Found by** an independent tester (a model) of pipelines and workers.

**How it showed.** A stage with `shares_module_state` decoded each image once, in a thread. An operator excluded a straggler's patch.
Its thread went on, `read` returned zeros, and the other jobs published them from the module's cache. The release passed `verify`.

**Cause.** A cancelled lease's spool gets holes at once, and a hole reads as zeros. A thread cannot be cancelled.
A job that ends normally and leaves a thread, or stores a `JobInput` in a module, could do the same.

| Option | Verdict |
| --- | --- |
| Free the inputs when the call has ended | The call ends at once; only its thread continues |
| Replace a shared child after each cancellation | Each speculative copy would restart thousands of calls, and `in_worker` and the two other cases would remain |
| Raise for an evicted value | Not enough alone: a job may cache a substitute, or a failed future |
| Raise, and discard every attempt of that process | Chosen |

**Fix.** A spool ends with a fetch number for each value, which a reader compares before and after its copy. A flag would miss a value that is evicted and fetched again during the copy.
A removed cache file and a closed stream raise the same error. A child whose jobs share modules then gives all its jobs back and is replaced, and an `in_worker` stage moves to children.

**Cost.** Four bytes for each small input of a lease, and one write for each fetch. No attempt is used.

**Tests.** `tests/worker/test_freed_inputs.py`.
