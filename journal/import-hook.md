# Loading the import hook

**Problem.** The hook tells the tracer which entries of a directory Python's importer used. It was on every job's `PYTHONPATH`. So `${PYTHONPATH:-/opt/lib}`
had no effect, which changed results. A wrapper that replaced the variable lost the hook, and then any new file beside its script ended reuse or refused the release.

All options but the last were rejected on paper.

| Option | Verdict |
| --- | --- |
| A `.pth` file | It reaches only the worker's own interpreter, not a conda environment's |
| Another variable | `PYTHONUSERBASE` is off in a virtual environment, and `PYTHONSTARTUP` outside a prompt |
| No hook: recognise the importer's listing by its system calls | `isdir` and then `listdir` makes the same calls, so a job's own listing would be lost |
| Read the interpreter's stack from its memory | One layout for each version of Python |
| **The tracer changes the variable at the `exec` stop of an interpreter, and the hook restores it** | Chosen |

The tracer copies the initial vectors below the stack pointer, with one more entry. The strings stay, so `/proc/PID/environ` is unchanged.
It skips `-E`, `-I` and `-S`, where nothing would restore the variable, and containers, and copies over 96 KiB. Those processes record whole listings, which is safe.
The code of a `.pth` file runs before the hook, and still sees the changed variable.

## Ignored signals

The kernel wakes a tracee even for a signal that it ignores, and `epoll_wait` then fails with `EINTR`. At the signal's stop, the tracer now replaces that result by
`ERESTARTNOHAND`. The kernel then decides as it does for `poll`: `EINTR` if a handler runs, and otherwise a restart.

- The restart repeats the whole timeout, because the call's start is not traced.
- aarch64 decides before the stop, so it still returns `EINTR`. So can a thread whose signal another thread takes first. Both are from the kernel's design, and were not run.
