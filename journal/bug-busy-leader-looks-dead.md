# A busy leader looks dead

The seven-stage year on 260 machines had nine elections without a fault (L1). Samples of the deposed leaders showed `BlockGraph.readers` (0.3 to 0.7 s),
`BlockGraph.barrier_inputs` (0.9 to 1.2 s) and `collect_garbage_on_growth` (1.25 s). The election timeout is 0.5 s.

**Cause.** An independent reviewer (a model) found two. The keepalive thread sent during one long callback only if its caller held `busy_marker`, and the graph's edges are lazy,
so any of their readers could be that caller. And the thread needs the interpreter lock, which a collection or one `msgspec` call holds to its end, marked or not.

**Options.**

| Option | Result |
| --- | --- |
| Mark the three further callers | Rejected: the next lazy property is the next election |
| Busy while the thread's CPU time advances at all | Rejected: the test's hung leader polls an event every millisecond, and would keep its term for 15 s |
| Busy above a share of the elapsed time | Depends on the machine's load, unless time in the run queue is subtracted. Chosen with that subtraction, and a share of 20% |
| `gc.freeze()` after a campaign is built | Not built. It covers no decode, sort or deallocation, needs a call at each site again, and leaks every frozen cycle, such as a term's services |
| A longer election timeout | Rejected: completions must resume within 2 s of a kill |
| Announce a pause to the followers first | Rejected: a leader that is killed in the pause is replaced late, and a decode's duration is unknown beforehand |
| A child process that sends the keepalives | Chosen |

**Fix.** The markers are deleted. `LoopProbe` also reads the loop thread's `schedstat`. Each registry node forks a child at its start, and passes it every renewal of its keepalives.
When a renewal is overdue, the child repeats them while any thread of the node computes. A suspended or blocked node uses no CPU time, and the kernel kills the child with its parent.
The thread stays, for stores and for a loop whose callbacks are short but block.

**Measured.** `year-release.toml` on six cores of a busy machine, one run each. b6e99315 lost Lyra's leader as `submit` returned, and had no other election in 80 s.
With the fix, no term changed in 174 s, until I deleted the running cluster's data by mistake, nor in a later run of 75 s on five cores. The year on 260 machines then had no election without a fault.

On an idle site of real processes, a leader kept its term twice through one call that held the interpreter lock for 6 s. It was replaced 0.57 s after it blocked with that lock,
0.68 s after SIGSTOP and 0.53 s after SIGKILL (one run each). The gap in completions under load was not measured: on three busy cores, `benchmarks/failover.py` did not finish in five minutes.

**What I missed.** The simulation charges a callback's time at its start, so its probe saw no progress during one, and had relied on the markers.
`test_leader_that_applies_entries_slowly_is_not_deposed` then had nine elections. The simulated probe now models the thread's CPU time.

**Tests.** `test_a_computation_causes_an_election_only_after_its_limit` in `tests/raft/test_keepalives.py`, and `tests/net/test_keepalive_process.py`.

**Cost.** A leader in an infinite loop that computes is replaced after 15 s instead of 0.75 s. One that blocks or polls is replaced as before.
Each registry node has a second process, with about 20 MB of its own memory and 0.5 to 0.8% of a core, and one more connection to each peer.
