# An outside signal was taken for the job's own

**Found by** an independent tester (a model) of workers and observed software.

**How it showed.** SIGTERM ended one step of a job in a mount namespace, or SIGKILL ended one after the job's own `timeout -s KILL`. Both partial outputs were published.

**Cause.** Two guesses. After any `mount`, every sender with a PID counted as the job's, which holds only in a PID namespace.
And one SIGKILL to a group, a descriptor or another namespace explained all later ones.

**Fix.** The receiver's own PID namespace decides. At each SIGKILL, the tracer lists the processes that it reaches, from `NSpid`, `NSpgid` or the descriptor's `fdinfo`.
The processes that the kernel kills with the first one of their namespace are expected too; they had been a false alarm.

Reading the other branches gave three more cases, which have no test:

- Any of the last 4,096 exited PIDs counted as the job's, although PIDs are used again. An exited sender now counts only for a signal that it has sent.
- A child that was killed before the tracer saw its `fork` was taken for a thread.
- The kernel's SIGXCPU counted as the job's own, even under a limit that the worker had inherited.

**Cost.** One stop for each `kill`, and one `readlink` for each process.

**Tests.** `test_own_sigkill_does_not_explain_a_later_one`, `test_outside_signal_into_a_mount_namespace_is_reported` and `test_own_signal_in_a_pid_namespace_is_not_reported`.
