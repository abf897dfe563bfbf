# Evidence for reuse

At 1ef9322 a successor compared only what the campaign file names. A library fix or a flat corrected in place was ignored, two
sites' different copies of one flat were mixed, and each such release verified. R18.1 and R18.3 are the answer.
Options without figures were rejected by reasoning, not built.

## What an undeclared environment is

| Option | Outcome |
| --- | --- |
| Names and versions of all distributions | Misses edits, editable installs, `PYTHONPATH` and programs. An unrelated installation discards everything |
| `sys.modules` after each job | Sees nothing of a command. The set varies by job, so no worker can state its digest before it has run one |
| Contents of everything on `sys.path` and `PATH` | Gigabytes for each worker, and depends on skyledger and on the other stage |
| Contents of what the stage's code names, transitively | Chosen. A computed import widens it to all of `sys.path`; a launcher such as `module` gives no digest |

The closure is a heuristic that errs towards covering more. The SWarp example covers `/usr/bin/patch`, because its script has that word, and
`java`, which a library can start. Following every import of every library would reach all of site-packages, so an installed
distribution's undeclared imports are covered but not followed. Even so, the first version covered pytest, mypy and setuptools; they are now skipped.
Widening for a computed import first parsed the standard library's `test` package, which is not in `sys.stdlib_module_names`, and did not finish in 100 s.
After any change to `sys.path`, every string of every file was at first a candidate directory. The string `/` then made `/run` a namespace
package. Only the changing file's strings and `parameters` count now, never the root, and a package's size is bounded. Parsing a source package's
unimported modules also widened the closure to 50,000 files, so only their imports are covered now.

A stage of the SWarp example has 3,260 files. Measuring takes 0.29 to 0.45 s with a warm page cache, and the check for each completion 0.3 to 0.4 ms.
That check exists for a library that is installed and then rolled back: results from in between would otherwise have the restored digest.
It runs where completions are built, so tiny jobs share it. The synthetic pipeline has no files to check.

Any current worker's digest suffices. Requiring all workers to agree would deny reuse to a site with two architectures. The price is
that one machine which was not upgraded keeps the old results reusable.

## Who checks external inputs

Stores may not mount the files, so the leader sends each block to a worker in a poll's reply. The worker gets the recorded digests from its
store, and returns a bitmap. A lease would have involved slots, attempts and stragglers. The signature includes the inode and
the change time, since `cp -p` keeps the modification time and a corrected flat has the same size.

145,849 jobs, of which 94,500 read a raw file and a flat; three sites with one worker each on one 8-core machine; seconds from `submit` to
complete. Each row is one chain, and the rows were not alternated.

| Build | From scratch | Three unchanged successors in turn |
| --- | ---: | --- |
| 1ef9322, which checks nothing | 21.8 | 9.4, 9.4, 9.3 |
| All sources in one check | 24.8 | 17.6, 22.9, 29.1 |
| One source at a time, for the jobs not yet confirmed | 23.4 | 11.2, 13.2, 13.8 |

The first version confirmed no file at all, so every job ran and every test for wrong results passed. Only a test that
requires an unchanged campaign to be reused found it.

## One file with two digests

| Option | Outcome |
| --- | --- |
| Each seal lists its files | 1,134 flats in each of tens of thousands of seals is about 1 GB of ledger |
| Each seal has a sample | One wrong flat among them is missed |
| A small sketch that is exact | Impossible: the problem includes set disjointness |
| Stores read the manifests, and one process merges 28-byte entries | Chosen |

Memory is bounded by covering one range of keys in each pass. 415M raw files would need 100 passes, so an input is skipped if the plan
proves that each job has its own path. For 2.2M rows that proof takes 0.9 to 1.0 s. Merging 2.2M files that four blocks each read takes 3.4 to
3.6 s, with one step of 1 s, which is why it runs in a thread. At first one repeated row defeated the proof. Now only the blocks of
repeated rows are compared; that case has not been run at full size. A plan that needs one pass anyway compares everything, across inputs too.

## Review

Ten changes were each forced on a running cluster, with the same `version`. Only the plain import was detected. The successor kept the old
values for: a program that an installed library runs, named in the call (a swapped argument discarded those names) or in another module; a plugin;
a module that a framework imports by a string; a program on `SKYLEDGER_JOB_PATH`, in a settings file or named `fit-{band}`; a Perl module; and
`CDLL("libgain.so")`. All ten now run again, and an unchanged campaign is still reused, except for the Perl stage.
Unit tests found two more: `~/opt/fit`, and a path joined from a directory and a name.

| Option | Outcome |
| --- | --- |
| Observe each attempt, and record no digest if it loaded an uncovered file | A command needs ptrace or an injected library. Lazy imports of skyledger and pyarrow would deny reuse to ordinary functions |
| Cover all of `sys.path` and `PATH` by size and time | About 100 lines, but a fix to the patch stage's library would recompute every image |
| Look up every word as a program, shared library, module and plugin group | Chosen. It remains a heuristic; a new `version` is the safeguard that needs none |

The strings of astropy and pyarrow named `vim`, `ssh`, `curl` and `git`, so a routine system update would have discarded all results. The programs of
a few such libraries are ignored.

`submit` chose the schema to inherit, but cannot know whether a leaf is reusable. After a library fix, an integer column stayed `double`, and a
new column failed every patch job. The registry that reuses the first leaf now proposes its schema.

An unchanged successor reused 4 of 6 jobs in most runs, and 1ef9322 all 6. While a site's workers measured their environment, rebalancing moved
the shards whose inputs are all borders. A shard now stays until one of its inputs has reused nothing.

## Second review

Added exposures whose fluxes were whole numbers finished while the site with the reusable leaves was paused. They fixed `int64`, no leaf was reused, and
the four earlier patch jobs failed: the campaign was blocked. With the fix it completed, and reused all 6 earlier jobs.

| Option | Outcome |
| --- | --- |
| Seals list their environments, and equal software inherits at once | A new column that comes from the rows or an external input would fail every patch job |
| Propose any provisional schema that a source has | One narrow first leaf would fix the old type after a library fix |
| A schema that no source has waits until no site has an unmatched shard | Chosen. The wait ends after 10 minutes, because `max_unaccepted_jobs` can prevent the last matches |

A successor kept the old fluxes after `CALIB_GAIN` changed. The digest now has each variable that the covered software names. With only a new `SLURM_JOB_ID`, which
the job also read, 6 of 6 jobs were reused. Covering all variables would deny reuse after every login. The ignored names are a list, so a site's own variable that differs
by pilot costs reuse; the `environments` warning shows that. An audit hook was rejected again, since it sees no command, wrapper script or compiled library.

The comparisons of external inputs in `status`, publication and `verify` share one index and one reader. R18.3 needs the first two, and `verify` must not trust the cluster.

## Third review

These faults were forced on a cluster of real processes.

- The ignored pattern `*_TERM` matched `COLOR_TERM`, so a successor reused all 4,278 leaves after that variable had changed. The pattern is now `TERM`. Conversely, click, numba
  and rich name `LANG` or other settings of a login. Those now count only in a stage's own code or a script.
- A new environment added a column, and an added exposure failed. Its shards could not be matched, so the schema's wait held 4,040 of 4,132 done jobs unaccepted, and the state stayed
  `running` instead of `blocked`. Shards that read a failed block no longer count, and a supersession ends the wait.
- With `in_worker`, a library was upgraded under running workers. The successor recorded the new digest, but all 334 rows had the old library's value, because the worker's
  own process keeps its imports. `ImportTracker` now sends such a worker's jobs to children. Comparing change times with the process's start would miss a switched symbolic link.
  The first fix passed its unit test but not the cluster: a successor with an equal plan did not load the pipeline again. The loader now keys its cache by campaign.

Not fixed: a job without a match is compared with every source, and beyond `MAX_CACHED_SOURCES` each block decodes every source's plan again.
