# Signals to the subprocesses of an unobserved job (3.4)

**Problem.** With `observe = false`, or where ptrace is refused, SIGTERM to one subprocess left a partial output that counted if the job ignored the exit code.
Linux reports a process's end only to its parent and to a tracer.

| Option | Verdict |
| --- | --- |
| Every unobserved stage must state that it checks exit codes | Not built: it asks for a statement where the product can know, and from functions without any subprocess |
| A tracer without a seccomp filter | Not built: it cannot tell a job's own SIGKILL, as from `subprocess.run(timeout=...)`, from the kernel's, nor see a debugger's refused `ptrace` |
| A tracer whose filter stops only SIGKILL, `ptrace` and containers' calls | Chosen where ptrace works. No call that names a file stops |
| Without ptrace, fail the attempt of a job that had a subprocess | Not built: the cause is the worker's, and `on_exhausted = "exclude"` would drop good jobs |
| Without ptrace, discard that attempt, and name `checks_exit_codes` in `status` | Chosen. Workers that can trace still run the stage |

Any tracer disables setuid and debuggers, the two purposes of `observe = false`. Such a job fails and names `checks_exit_codes`, which removes the tracer.

**Finding subprocesses without a tracer.** A function reads `RUSAGE_CHILDREN` after its import and after each job. A command's supervisor reads `cminflt` of the exited program before it reaps it,
and counts every adopted orphan. The kernel accounts no child of a process that ignores SIGCHLD, so that counts as a subprocess too.
Libraries whose import starts one are not preloaded, and such an import disables `in_worker`, so that a child repeats it under these checks.

**Two gaps of every tracer,** which a tester (a model) found on real workers. A blocked signal causes no stop, so a step that took SIGTERM with `sigwait` or `sigpending` and exited with 0 counted.
Both calls now stop, and show the sender. A `signalfd` would need a stop at every `read`, so it fails the attempt unless the stage has `checks_exit_codes` (`test_blocked_signal_counts`).
And the kernel names the writer itself as the sender of SIGXFSZ, so a scratch file that `max_file_bytes` had truncated passed as the job's own doing. That signal now fails a successful attempt (`test_truncated_scratch_file_fails_the_attempt`).

**3.18** is fixed wherever there is a tracer, by `PTRACE_O_EXITKILL`. An untraced job keeps the scan of process groups, and its gap of a second.

**Tests.** `test_partial_output_does_not_count_if_only_a_subprocess_is_terminated`, `test_subprocess_needs_checks_exit_codes_without_ptrace` and `test_job_without_subprocesses_needs_no_ptrace`.
