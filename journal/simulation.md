# The whole-system simulation

## Problem

Unit tests cover each state machine alone. The promises depend on registries, stores and workers together, at
instants that a test with real processes rarely hits and cannot replay.

## Design

`python -m tests.simulation.run --seeds 0:1600 --processes 8` runs the real entry points of every node on virtual
time. A seed selects the cluster, the policy, a plan of about 20 blocks and 65 jobs, and the faults. Of 16 seeds,
14 have transient overlapping faults and at most one lost site, one has permanent faults, and one has only
minority crashes, which must not revoke anything. 40% of the faults wait for a chosen call, such as the reply to
an upload, and then hit one of its endpoints.

The checkers in `tests/simulation/invariants` keep their own record of fsyncs, outcomes and ledger states. They
run at every applied entry, Raft message, lease, acknowledgement, status and deletion.

Seeds 0 to 1599 pass. 759 of them fence a site, 72 recompute a lost block, 792 restore a registry snapshot,
1,337 relocate rows and 17 have a checkpoint refused. A seed identifies a schedule only for one version of the
code, so each bug has a scripted regression test instead of a pinned seed.

## Bugs

No seed violated a safety rule. The bugs were in repair, availability and the reasons for a refusal.

| Found by | Bug | Fix |
| --- | --- | --- |
| Seed | A store that started on an empty, full disk exited | It waits for free space |
| Seed | A site that missed the publication never fetched the release's documents, so losing one site left them at one | Every site fetches them |
| Seed | An image block whose readers were all donated had no rank, and polls raised `KeyError` | Every assigned block has a rank |
| Seed | The audit took a lost unaccepted block for settled. A checkpoint in flight then accepted it, at one site only | It stays in the audit until it is revoked or fetched |
| Review, then script | A copy lost between upload and report was never restored, because the audit had already ended | After a store changes, each newly sealed or received block is audited too |
| Review, then script | A cut-off site took its lost plan for gone from every site, and never fetched it again | A document is lost only if every site was asked |
| Review, then script | Losing the documents of an uncommitted release was a permanent refusal | It is transient, since the next attempt rebuilds them |
| Script | Two sites that fetched one lost file reported it to each other as in flight. In 13 of 16 schedules the first attempt did not give a permanent refusal that named both files as gone | The search is repeated while a copy is in flight: 0 of 16 |

The list of newly registered blocks to audit is in the leader's memory. A new leader at first audited only its own
unaccepted blocks again, and so missed a receipt, or a block accepted, in the second before the failover. It now audits
every block that the site holds.

## Cost

| Version | CPU-seconds per seed | Load average on 32 cores |
| --- | --- | --- |
| First, 2 to 10 faults (60 seeds) | 2.62 | 5 |
| Cached running loop (320 seeds) | 2.53 | not recorded |
| Plain handles, direct dispatch and a shared plan expander; 3 to 14 faults, some seven times longer, and fewer five-node seeds (1,000 seeds) | 2.18 | 27 |
| The same (1,600 seeds) | 2.43 | 88 |

The rows differ in seeds and load, so they do not isolate each change. The garbage collector does, on 8 seeds:
2.55 s by default, 2.07 s with a threshold of 20,000, and 1.86 s when it runs only between seeds. The remaining
profile is flat, and most messages are Raft's. Longer heartbeat intervals were not tried, since the simulation
would then no longer test the deployed timeouts.

## Wrong guesses

- The profiler charged about 20% to callers of `get_running_loop`, which checks the process id in Python 3.11.
  Caching the loop removed them from the profile, but the mean cost barely moved.
- A submission that hung for 600 s looked like a product bug. The simulated network sent no reply when a handler
  awaited a cancelled task, whereas the TLS transport answers UNAVAILABLE.
- The first regression test for the checkpoint in flight passed without the fix: it lost an image block, which a
  local reader then reported as unreadable. It now loses a patch block, which no job reads.
- Disabling R5's input check does not fail a campaign without faults. Only a model checker's counterexamples, replayed
  on the state machines by `tests/simulation/test_counterexamples.py`, test that clause.

## Found by the first run of 10,000 seeds

Seed 1289 never finished. A ledger follower was killed after storing the last entry but before storing its commit
index, and restarted warm. The leader saw nothing to send, and a follower commits only up to what the current leader has
confirmed to it, so that replica stayed behind for as long as the ledger was idle. Its node also led its site, which
owned the last blocks and waited for a current copy. The leader now probes a follower whose acknowledgement is below its
match index. The Raft simulator had missed it because its progress check commits a new entry.

Seed 4076 crashed the monitor, not the product. A fault corrupted a staged manifest just before its rename, and the
monitor took that first copy as its reference. A first fix ignored any copy with a wrong digest; an independent check
showed that this also hid a store that installs wrong bytes. The monitor now asserts the digest of every installed file
that no fault touched.

Seeds 0 to 9,999 all pass at `9bb8f81`, at about 2 CPU-seconds each.

## Replay in another checkout

Seed 2915 once failed and did not replay. Failure reports held tracebacks with absolute file names, and a message's size sets its virtual
time, so a seed depended on the length of the checkout's path.

| Source of variation | Options | Chosen |
| --- | --- | --- |
| Paths in tracebacks | Shorten them in the product, or in the simulation | The simulation: users need the full path. It drops line numbers too, so adding a log line keeps a seed |
| Order of a set of tasks | Fix each `asyncio.wait` and `TaskGroup`, or hash tasks by creation order | The hash, which covers future code too |
| `secrets`, `os.urandom`, `time.monotonic` | | Seeded, or virtual |

A test replays two seeds in a copy with another path, `TMPDIR`, hash seed, allocator and order of seeds.
At 36d31b8, seeds 1 to 59 gave equal traces in that way, and seeds 1 to 8 also on another machine.
