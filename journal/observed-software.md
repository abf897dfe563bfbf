# Observing software instead of parsing it

## Problem

A job's software was guessed by parsing its shell and Python. Four rounds of fixes grew that to 4,700 lines, and every tester still found a stale result.
It missed a wrapper that activates conda, and made 5,000 `stat` calls for each job. Source code can name a file in unlimited ways, but reads it through about 35 system calls.

## Options

The rejected ones were tried in a prototype, or ruled out by their documentation, before this change.

| Option | Verdict |
| --- | --- |
| More cases in the parsers | Each round's testers found new ones |
| Confine the job to a snapshot, with Landlock or a mount namespace | A script whose `source` or `glob` was denied exited with 0 and another result |
| seccomp notifications, fanotify or audit hooks | They see no results, no `stat`, or no programs |
| An operator's statement | Kept as `environment`, for jobs that cannot be traced |
| ptrace, with a seccomp filter that stops only calls with a path | Chosen |

Other entries cover [which process traces](tracing-attempts.md), [forked jobs](forked-jobs.md) and [the storage of records](software-records.md).

## Cost

Three runs each way, on a machine with a load average of about 50. The last two columns are the check before a completion, and one evaluation for reuse.

| Job | Plain, s | Traced, s | Facts | Check, ms | Reuse, ms |
| --- | --- | --- | ---: | ---: | ---: |
| A bash wrapper | 0.02 to 0.03 | 0.09 to 0.11 | 155 | 0.5 | 9 |
| Python importing astropy, pandas and scipy | 1.9 to 2.1 | 4.3 to 5.2 | 9,422 | 9.6 | 269 |
| Python with matplotlib | 0.8 to 1.0 | 1.5 to 1.7 | 2,677 | 2.4 | 53 |
| A wrapper that activates conda | 0.7 to 0.8 | 2.0 to 2.5 | 5,882 | 4.5 | 214 |
| `conda run` | 2.9 to 3.0 | 7.8 to 8.8 | 6,732 | 3.8 | 175 |

None had a conflict, an opaque fact or a stale one. The first runs of matplotlib and conda had other records than later ones.
The differential test ran 3,000 trials as an unprivileged user: 836 changed the output, and none of those was reused.

## Wrong on the way

- A job that created a shared file and then read it had no fact for it, so its result was reused after someone else filled that file.
- The fixed list of ignored variables hid a pipeline's own `WINDOW` or `ENVIRONMENT`.
- Ignoring the bytecode cache ignored everything under `PYTHONPYCACHEPREFIX`.
- A release exported the plain SHA-256 of a password file that a job had read.

The differential test found none of the last three; a tester who read the exclusions did. Every omission from a record is a guess of the old kind.
