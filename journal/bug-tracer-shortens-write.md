# The tracer shortened a write

**Found by** an independent tester (a model) of workers and observed software.

**How it showed.** `python -u` wrote 4 MiB to a pipe while a helper exited, and 64 KiB arrived. The release verified.

**Cause.** The kernel drops an ignored signal, such as SIGCHLD, unless its target is traced. The tracee woke, and its `write` returned the count so far. The tracer restarted only calls that had failed with `EINTR`.

| Option | Verdict |
| --- | --- |
| Discard the attempt | A job whose helper always exits during the write would never finish |
| Stop at every large `write` | Not built: two stops for each, in every job |
| Continue the call at the signal's stop | Chosen. It costs nothing until a call is short |

**Fix.** If the signal has no handler, the thread issues one call for each remaining buffer, and then gets its registers back with the total.
That covers `write`, `writev`, `send`, `sendmsg`, `recv` with `MSG_WAITALL`, `getrandom` and reads of `/dev/urandom`, also after SIGCONT.

**Not covered.** On aarch64, the kernel has overwritten the first argument by that stop. And if one thread wakes for a signal that another takes, the first has no stop.
An untraced process has that case too whenever a thread blocks SIGCHLD, as `subprocess` does around `vfork`. With one thread that wrote 1 MiB at a time and one that started 300 programs,
251 of 252 writes were short without a tracer, 64 of 81 under the old one, and 10 of 52 now, in one run each.

**Tests.** `test_ignored_signal_shortens_no_write`, `test_ignored_signal_shortens_no_read` and `test_handled_signal_shortens_a_write`.
