# Review of relaxed tests and promises (6.2, 6.3)

A model that wrote none of these changes decided whether each old test was wrong, and whether its replacement is as strict.

| Change | Old test | Verdict |
| --- | --- | --- |
| f957693, the accepted count | Wrong | It ordered overlapping calls to two nodes. Calls to one node, and any call that starts after a reply, are still ordered. Kept |
| 636ed97, the overload's window | Right | Its limit on acceptance 10 to 40 s after the onset is restored beside the later ones. The old test passed 16 of 16 runs on today's source |
| 8df4812, load factor 3 | Wrong | That load leaves the stores unsaturated (45 of 45 jobs/s), so it is no overload. It passed 8 of 8 runs under the old test. Kept |
| e9ae527, the liveness deadline | Wrong | The fault itself outlasted the deadline. The extension is the fault's duration and one documented retry delay, only after that fault. Kept |
| 36d31b8, three checkers | Wrong | They blamed a reply's delay, a cause that had ended, and an exception whose waiter had not yet run. No limit grew. Kept |
| cc98446, excused attempts | Wrong | R20 refunds attempts on a machine that fails a probe. Since abf2f93 only that site, machine and stage are excused, until a success. Kept |
| 406b1c7, scattered `readable_at` | Right | The workload avoided bug 2.22, which is now [fixed](bug-scattered-readability.md) and has a test |
| 22a18d6, chains' workers | Wrong, replacement too weak | A site without a share keeps no blocks, so its jobs run again. That workload is back, and chains with several sites, which required no reuse, now require it of every job that stays at its site |
| 55e0981, `no_r2_copies` | Wrong | The leader repairs a missing copy, so one mutation no longer broke R2. `test_holdings.py` tests that repair. Kept |
| 55e0981, Slurm | Wrong | `COMPLETING` follows the pilot's exit. The test still refuses a running pilot, and then requires `COMPLETED`. Kept |
| 8314353, Lyra's published packs | Wrong, replacement too weak | Lyra may run no shard, and then nothing was checked. A second test gives only Lyra workers, and has the old assertion |
| 70e7cfe and 3cf1c37, the audit checker | Outdated, replacement too weak | Local pauses are now logged, but a retried one could be logged twice, and a refused one once. Each now has a unique reason and the common rules |
| 3cf1c37, a shortage across a failover | Wrong, replacement too weak | A stopped node is rightly a problem. All other problems must again end before the killed leaders restart |
| 01e4e19, the dashboard's `idle` snapshot | Right | Waiting until no problem remains could hide false problems of a new cluster, such as the one that 3cf1c37 fixed. Restored |
| 01e4e19, its other snapshots and the page | Wrong | No promise makes a link `down` in the instant in which a site is stale. The waits have a timeout, and the page's assertions are stricter. Kept |
| 3a0cc18, a signalled subprocess | Right | Its partial output counts again if the signal recurs. The case is a regular test again ([3.4](bug-preempted-success.md)) |
| 199d82f, a background writer | Wrong | Its `sleep` never wrote, so the output was whole. The new process does write, and the limits are the same. Kept |
| d441c82, a named `RangeIndex` | Wrong | Its file cannot be told from a sorted one with wrong ids. The refusal is tested, and the changelog has the upgrade step. Kept |

63c31fa added three exceptions to promises:

| Exception | Verdict |
| --- | --- |
| R15 assumes enough CPU time | Removed. The stores' collapse is the open bug 2.18. A batch of polls now runs inside a `BusyMarker`, and a simulated leader 400 times slower was not deposed; that was not repeated on real processes |
| A drain needs a worker | Removed. The revocation is [fixed](bug-drain-without-workers.md) |
| A refused `submit --supersede` pauses | Kept. The pause is documented, and saves done jobs. Exit code 2 follows only an acknowledged restoration of the campaign's state; otherwise the code is 1 |

The deleted tests of 6.1 are back: publication with a dead store is in `tests/end_to_end`, and the cached lookup passes since its fix.
For 6.5, `tests/end_to_end/test_tutorial.py` follows the tutorial, and `tests/simulation/test_backpressure.py` fills a registry's queues.

## Edits from 8314353 to cf2ef5d

An independent reader (a model) went through 107 edited test files. In 36 the old test was wrong or outdated and its replacement as strict, 51 edits were mechanical, 14 were stricter, and two were not checked.
Three edits had weakened four files, and 8dab6fb undid them:

| Edit | Verdict |
| --- | --- |
| 07e54c8 replaced the expected failure of 2.19 by a test with other timing | The old one still fails, and is an expected failure again |
| e44890c slowed the link of `test_slow_links.py` | It no longer checked the routes under load. Another test now does |
| 903faf3 exempted requests from the simulator's message limit | The real transport splits only replies. Restored |

Other testers (models) noted two more. The mutation `no_r13` also disables R12.9, which now stops the same fault, so it no longer shows that R13 alone is needed.
The test that replaced `h14_killed_supervisor_leaves_processes` waits for the supervisor's scan; the remaining second has an expected failure.

## Three later repairs

| Test | Repair |
| --- | --- |
| `list_conflicts` omitted every `env.*`, although those refuse a release | It omits only warnings. That changed 27 results, all of tests that vary a variable on purpose, so it had hidden no false refusal. `test_aliases.py` omits its one variable, and the other two tests expect theirs |
| `test_job_may_write_only_a_database_that_it_has_created_or_that_is_unchecked` | It asserts that neither result is reused once the second job has added a row. Before that, the creator's result can be reused, because a file that a job creates counts in its final state |
| The random trials had no root | They have `{home}` again |
