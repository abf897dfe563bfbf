# A report that outlived its leader's term gave an internal error

Seen once by an independent tester (a model) of histories: `RuntimeError: TaskGroup is finished`. No job was lost.

**Cause.** Handlers run in the network's tasks, and one asked the ended term's task group for a task.

**Fix.** That request now gives `NOT_LEADER`, as it gives `UNREACHABLE` at a stopping store. No cost.

**Test.** `tests/registry/test_server.py`.
