# `jobs logs --json` printed truncated JSON

**Found by** an independent tester (a model) of the core, once, at d773525, with `PYTHONUNBUFFERED=1` and a pipe.

**Cause.** With that variable, standard output is a raw file, whose `write` may write only a part, and Python ignores the count. Suspending the command while the pipe is full forces it.
`jobs get` without `--output` wrote in the same way. So did the process that parses a large table for a worker, and `cluster up` sets the variable for workers.

**Fix.** The command line and that process put a line-buffered writer on an unbuffered standard output. Standard error is unchanged.
A second tester found that a full device then gave exit code 120, as it always had with a buffer. The command now flushes before it exits, and a failure gives exit code 1.

**Test.** `tests/cli/test_standard_output.py`. The table's reader has no test of its own for this.

**Cost.** A node's output without a newline is no longer written at once.
