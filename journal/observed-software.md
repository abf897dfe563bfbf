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
# Observed software

**Problem.** A job's software was guessed by parsing its shell and Python, and watched with inotify and `stat`. Four rounds of fixes grew that to
4,700 lines, and each tester still found a stale reuse or a mixed release. Code can name a file in unlimited ways, but reads it through about 35 system calls.

**Decision.** Trace those calls with ptrace and a seccomp filter, through `ctypes`, and record what each returned. Reuse evaluates a record again, and a release compares records.

| Option | Outcome |
| --- | --- |
| More parser cases | Never converged |
| A snapshot, enforced by Landlock or a mount namespace | In a prototype, a denied `source` or `glob` exited 0 with another result. Landlock allows `stat` |
| seccomp notification, fanotify, audit hooks | They see no results, no `stat`, or no other programs |
| One tracer for a fork server's whole tree | Designed, then dropped unmeasured: one thread would serve all slots, and one hash or hung mount would delay them all |
| Each supervisor traces its own child | Chosen. A filter is inherited for ever, so the fork server's imports are traced without one, and its tracer then exits |

## Smaller decisions

- **The import hook reports, and changes no lookup.** The prototype's made the importer probe five names in each directory. This one keeps Python's listing, and sends the matching entries.
- **Closed imports are checked at 200 files a second for each machine.** They cannot affect a job any more. Checking all 1,052 of astropy, pandas and scipy once a second cost a one-slot worker 11 CPU-ms for each job on a busy machine, against 3.7 now. Open, mapped and own files are checked at every completion.
- **One name with two contents** conflicts only if neither attempt's set of contents includes the other's, because one job may run two programs called `python`.
- **A job's own change makes a file opaque.** Discarding an attempt for its own append or hard link would repeat for ever.
- **`submit`'s record is strict.** A file that a job uses, and that was not submitted, stops the worker. The alternative let a site's leftover calibration into a release.
- **The digest table** is a file in `/dev/shm` with a checksum in each slot and no lock, so a stopped process blocks nobody.

## Measurements

x86-64, ext4, one core of a machine with a load average near 65. CPU seconds of three alternating runs, after one that filled the digest table.

| Command | Plain | Traced | Facts | Record | Check before completion | Reuse check |
| --- | --- | --- | --- | --- | --- | --- |
| bash wrapper | 0.02 to 0.03 | 0.09 to 0.11 | 155 | 2 KiB | 0.5 ms | 9 ms |
| Python with astropy, pandas and scipy | 1.9 to 2.1 | 4.3 to 5.2 | 9,422 | 114 KiB | 10 ms | 270 ms |
| Python with matplotlib | 0.8 to 1.0 | 1.5 to 1.7 | 2,677 | 38 KiB | 2 ms | 53 ms |
| `conda activate`, then numpy | 0.7 to 0.8 | 2.0 to 2.5 | 5,882 | 89 KiB | 5 ms | 210 ms |
| `conda run` | 2.9 to 3.0 | 7.8 to 8.8 | 6,732 | 100 KiB | 4 ms | 175 ms |

None gave a conflict, an opaque fact or a discarded attempt. The worker also spends up to 9 ms unpickling a command's facts.
`conda activate` gave three records in four runs. Two had full listings of the standard library, probably from a helper process that was killed before the hook loaded.

In 3,000 differential trials as an unprivileged user, 836 changes altered the output, and none was reused. 93 trials were discarded or opaque, and prove nothing.

## Jobs that wait for a file

Jobs that polled for either of two empty files were discarded when one appeared, and their release was refused, because earlier jobs had found the other absent.
System calls cannot distinguish that from `[ -e bad_amplifier ]`, so every rule is a trade-off.

| Option | Outcome |
| --- | --- |
| An attempt depends on a path's final state | Rejected: a job that used a default and later saw the file would be reused |
| Any unread empty file only warns | Rejected: it publishes when one machine has a flag file and another does not |
| Only an unread empty file that an accepted attempt saw appear | Built first. A flag file that was created between two probes of one attempt then only warned |
| The same, after at least three failed probes | Built second. A flag that a job tests in a loop still gave a mixed release |
| No exception: the attempt is discarded, and two states conflict | Built third, and the only sound rule. It refused every pipeline that waits for either of two files, which earlier releases published, and broke the fault scripts that hold jobs at such a gate |
| The second rule, if the job then never names the file again | Built fourth. Async jobs that share a process each find the file, so their release was still refused |
| Discard the attempt, but let the release accept both states if it missed the file three times and then found it once, or if it shared a process | Chosen. No accepted attempt saw two states, and a flag in a job's own process passes only if it appears just before the last test |

The wrong guess behind the third rule was that a discard is cheap. It suspended the worker and returned all its jobs, which cannot be leased again while a registry is down.
Now a job that saw two states of a path runs again at once on the same worker, and only its second discard suspends it. Lock files that jobs create never needed the exception.

A second reader then found the same guess for sizes: any change of size was taken for a shared log, which hid `[ -s flag ]`. Now only a file that the attempt itself writes may grow.

## Wrong guesses

- *A hash-based `.pyc` may be stale.* Python verifies a checked one itself. conda rewrites `numpy/__config__.py` when it installs it, so the first two jobs conflicted.
- *What a job creates is private.* After `mkdir -p overrides; ls overrides` or `touch gain; cat gain`, the creator had no fact, and was reused once someone filled them in.
  The differential test missed it, because its jobs write only to their own directory.
- *A missing file at an `exec` stop has changed.* A killed process has no `/proc/PID/exe`, so `sleep 9 & kill -9 $!` discarded attempts.
- *The differential test's hang was the tracer's.* The untraced run of coreutils' `realpath` never returned for the link `d -> d/e/a`.
- *A file's inode, size and times identify it.* squashfs has no ctime, so such digests are shared only within a session. This was reasoned, not reproduced.

## Not covered

- Nothing ran on aarch64, whose call numbers are only compared with the kernel's headers, nor on EL8, NFS, Lustre, CVMFS or Apptainer.
- A job that truncates a shared file and reads it back has no fact for it, even if another job has rewritten it meanwhile.
- A job that names the pipeline's directory by its absolute path is evaluated against the new directory after a move.
- A signal that a job takes with `sigwait` or `signalfd` causes no stop, so its sender is unknown.

## An independent hour of tests

Each case ran through the real commands as an unprivileged user. No fact was wrong; every stale result came from something that was no fact.

| Gap | Decision |
| --- | --- |
| The worker reads a command's output, which may be a symbolic link | The tracer records its target |
| Exclusions wider than their reason: all of `PYTHONPYCACHEPREFIX`, `/proc/PID/cwd`, `/dev/shm` itself, `WINDOW=hann`, a directory with an entry named `stamp` | Each was narrowed |
| Sites compared only the contents of own files, and own files had no role | Probes, resolved links and roles count too |
| A source that matched two pipeline versions was compared with neither | It is compared with the version that its rows name |

The test under continuous replacement failed once in CI: `execve` returned `ENOENT`, and the program was back before the tracer looked. That looked like a missing ELF loader,
so the attempt counted with an opaque fact, and conflicted with nothing. The tracer now reads the loader's path, and discards the attempt if the whole chain exists.

## The flood after the switch

`flood.toml` ran alternately with 8131c54 on 32 cores of a virtual machine that ran nothing else. All six runs verified.

| Commit | Accepted jobs/s | Workers' CPU-s | Publication, s | Wait for the host's CPUs, s |
| --- | --- | --- | --- | --- |
| 8131c54 | 205,911, 188,499, 201,328 | 619, 593, 579 | 2.1, 2.0, 1.8 | 224, 249, 115 |
| fa2f739 | 160,890, 164,546, 211,101 | 780, 746, 611 | 6.5, 5.6, 4.7 | 219, 109, 0.4 |

At similar waits the new build was 18 to 22% slower, although the expectation was a gain from deleting the workers' checks. Its only uncontended run was the fastest of all.
The comparison covers every change since 8131c54, including plain Parquet encoding and the accounting of rows. Nothing was profiled.

## Further stale results

Each has a test.

| Case | Decision |
| --- | --- |
| A variable points workers to different copies of a script or a data file | An [alias](../src/skyledger/software/aliases.py) for each path that contains a variable's value. Comparing equal base names was rejected: `g/flat.fits` and `r/flat.fits` would conflict in any pool whose pilots have their own variable. Short values were exempt at first, which hid `VERSION=3`. Now a worker's index that equals a detector's number in an undeclared path conflicts, until the variable is unchecked |
| A job uses another job's external input, through a batch or module state | Opaque, unless the operator lists `other_jobs.external_inputs`. Only once two such jobs have different inputs |
| A data file in `__pycache__` | Only the file names of Python and Numba are caches now |
| An extended attribute | A fact, for the user namespace. `ls -l` reads the others |
| `readlink /proc/self/fd/3`, after opening a link | It records the link's target. Recording it at every `open` would end reuse whenever a link moves to an equal copy |
| `samefile` | A fact for two consecutive `stat` calls on directories, or on files of equal size. Inode numbers themselves change with every copy |
| The size of a file that the job appends to | Opaque after a `stat` of its path. Python calls `fstat` and `lseek` for every append, so those cannot count without ending reuse for every shared log |
| An unobserved stage's hidden files, and a site's further files | The worker refuses any file that is not submitted, declared or unchecked, except logs and tools' own. Submitting hidden files was rejected, because `.env` holds passwords |
| A password file among the pipeline's own | `submit` first omitted a small owner-only file, and refused a job that read it. Under a umask of 077 that would have refused every helper module, so there the plain digest was released. Now `submit` keys such digests with the cluster's id, under any umask. Omitting them silently would let all workers run an old helper, and a slow hash still yields to a weak password. The price: a rehearsal has another id, and needs a `pipeline update` |
| A helper that is edited while an open campaign is upgraded | Workers compute the earlier digest again. It needs no parser, because the stored version lists its imports |

## Two false alarms

- **Another process hard-links a file**, as conda does for each new environment. That sets the ctime, like a reverted overwrite. The check now hashes the file again if its link count has changed too.
  The price: an overwrite is missed if it is reverted, keeps the size and mtime, and coincides with a new link.
- **Readers of a SQLite database in WAL mode** create and write `-shm` and an empty `-wal`. The first is no fact any more, and the second counts as absent until it has rows.

## A second independent hour

A tester ran changes through real workers. Eight gave a stale reuse, and nine a mixed release that only warned about a variable.

| Case | Decision |
| --- | --- |
| `numpy.memmap` updates a file on tmpfs, which keeps its times. On ext4, so does a second write to a dirty page | `sync_file_range` before hashing makes the next write fault and set the times. tmpfs never cleans a page, so its files are hashed at each use, except ELF files, which would cost every job hundreds of megabytes. An expiry in the digest table would only have narrowed the window. External inputs had the same gap. On overlayfs that call does nothing, as a second reader suspected and a mount confirmed, so there it is `fdatasync` |
| `cp -a` copies stale bytecode after its source, which gives it the later ctime | Its mtime counts too. Recording all bytecode was rejected: each machine compiles its own, and they would conflict |
| Two failed probes, through `/dev/fd/3/` and `/proc/self/root/` | Those links are resolved like `/proc/self/cwd/` |
| Removing `in_worker` reused results that had shared module state | It reruns them, like `shares_module_state`. So does removing `checks_exit_codes` |
| A job reads `realpath(input) + ".head"`, and the external input's link moves to an equal file | Reading that link is a fact. Such jobs get a record each, unless the links are unchecked |
| An optional module or program is on one worker's search path only, or is a file there and a package elsewhere | [Lookups](../src/skyledger/software/lookups.py) are compared by name, if a variable that differs has the directory in which one succeeded. Any differing variable was enough at first, which refused a hook that only one band has. Refusing every difference of variables would delete aliases and lookups, but refuse any pool whose site gives pilots a variable of its own |
| `$FITTER` names a whole program, or `cal_v$V.txt` a number | Both get an alias |
| A path inside an option, `$(dirname $TOOLS)/share`, or `${TOOLS:-/opt/tools}` where one worker lacks the variable | An option's paths and each path's parent get aliases. Without the variable, files of one base name are compared. Any other path that a job computes from a variable still only warns, like `GAIN=2` itself |
| `if mkdir lock; then rmdir lock; ...`, and a write whose directory is later removed | Open. A failed creation is a fact, and a successful one is not. Recording the name gives each job that calls `mkdtemp` in a shared directory its own record, and so ends reuse at 10,000 jobs. Recording the parent ends reuse for jobs that write to a pilot's scratch directory |

## Measurements after these fixes

Four cores of a machine with a load average of 55 to 130, which also ran the whole cluster. Runs alternated, and every release verified.

| Work | Earlier build or peer | Now |
| --- | --- | --- |
| `cpu_bound --slots 3 --jobs-per-slot 10`, functions, jobs/min | Bare pool: 180, 179, 180 | 168, 170, 169, or 94% |
| The same, commands | Bare pool: 178, 179, 179. HyperQueue 0.27 from PyPI: 176, 176, 177 | 163, 162, 153, or 91% |
| `flood-tenth.toml`, s | 8131c54: 70.7, 76.9 | 67.9, 64.4 |
| `fleet.toml` with 2,000 workers, 75 exposures and jobs of 10 s, s | 8131c54: 176.0, 165.5 | 167.2, 184.5 |

T12 misses 95% here, and was not run on 24 idle cores. Tracing `python -S` takes about 195 stops, and their context switches dominate its profile.
Two runs each cannot separate the fleets; the registries used 171 and 185 CPU-seconds, against 158 and 147.
