# History checks on real clusters

The simulation reads the nodes' own state, and `verify` uses the system's own decoders. Neither shows that what
clients were told is what was released, on real sockets, disks and signals. `tests/history` records the clients' calls
and judges them with code that imports nothing from skyledger.

## Decisions

- **Size.** An image job's rows take 200 bytes, or 4 MB per 20,000 jobs. The recorder keeps a 64-bit fingerprint of
  each job's record instead, and the checker recomputes it from the manifest. Histories of 19,400 jobs took
  0.37 to 0.54 MB.
- **Order.** Per-process order alone bounds a status only by the final totals. Each event therefore appends one byte to
  a file that the machine's processes share, and takes the offset as its tick. No wall clock is recorded.
- **Inputs.** Recomputing `input_digest` needs the plan's geometry, which would be shared logic. Instead the test
  pipeline's catalog lists the SHA-256 of every input that the patch job read, and each image attempt gives random bytes.

## Results

Seeds 0 to 31 and 100 to 123, four at a time, on 32 shared cores at load averages up to 119. 55 passed at once, and
seed 100 passed after the emulator fix below. Makespans were 33 to 82 s (median 42 s), and the median run used
142 CPU-seconds. 402 faults fired, at least 11 of each action. 33 runs had five registry nodes, 7 killed all three
sites, and 11 destroyed a site, 4 of them at publication.

| Promise | Checked | Violations |
| --- | --- | --- |
| P1: an acknowledged result is released unless revoked | 1,126,481 first acknowledgements | 0 |
| P1: revoking done jobs needs more than a minority crash | 38 fences, which voided 45,645 jobs; 202 rebalances | 0 |
| P2: one accepted version, none from a revoked epoch | Every released row; 3,944 duplicates; 1,662 reports without a reply | 0 |
| P2: patch jobs read only accepted versions | 2,667,857 input reads | 0 |
| P3: no overcount, no forgotten job, accepted counts never fall | 31,846 statuses | 0 |
| P3: a cut-off site works, and is shown as stale and frozen | 28,220 jobs done while cut off; 3,195 stale statuses | 0 within one leader; see below |
| P4: one release, complete or absent | 3,434 refused attempts; 106 exports; 1,419 repeated submissions | 0 |

No run had a `stall` or `loss` reassignment: the faults are too short for the first, and the budget excludes the second.

## Findings

1. **The link emulator crashed on `reset_link` (seed 100).** A dialer disconnected in the loop iteration in which its
   tunnel connected. uvloop closed the new socket without `connection_lost`, so it stayed registered. Fixed;
   `tests/testbed/test_proxy.py` reproduces it.
2. **A file deleted from every site was refused as `unreachable`, not as gone.** The first guess, a contents token that
   changes between two searches, did not reproduce. Two sites were fetching the file from each other, and each took the
   other's fetch for a copy in flight. Fixed in `Locator.confirm_loss`; the regression test in
   `tests/handoff/test_hold.py` fails for 7 of its 12 delays without the fix.
3. **A failover at a cut-off site changed its frozen view.** With the leader killed during an isolation,
   `done_job_count` went from 5,303 to 4,198, and `accepted_job_count` stayed at 2,375. The new leader had no reports
   from the other sites. This is no overcount, but R9 says that the view is frozen. Fixed: the frozen counts are
   committed to the site's log, which `tests/simulation/test_outages.py` tests. The history checker still compares only
   the replies of one leader.
4. **The release check did not read contents.** With one byte flipped in every copy of a block's published
   packs, publication succeeded and the export failed. That is beyond the fault budget, but a refusal would be right.
   Fixed, at the cost of reading all published bytes at two sites inside the makespan; the regression test is in
   `tests/simulation/test_publication.py`.

## Does the checker detect faults?

`test_checker.py` plants at least one violation for each check. Three of these first failed: two checks were too weak
(a forgotten job in an epoch that is revoked later, and a stalled site with no recorded ledger copy), and the example
lacked a site's header. Four defects were also put into a copy of the real registry, with one run each. Every run still
published and passed `verify`:

| Defect | Reported by |
| --- | --- |
| The view counts done jobs of revoked epochs | `check_overcounts`: 5,939 shown, at most 5,595 possible |
| A stale view is not frozen | `check_frozen_views` |
| Duplicates are acknowledged as first results | `check_first_acknowledgements`, `check_acknowledged_results` |
| No leases without a ledger quorum | `check_isolated_progress` |

## Fifty runs at `017da8b`

Seeds 0 to 49 all published, verified and passed the checker: 366 faults, 1,010,299 acknowledged jobs, 42,778 of them
voided by revocations, 25,226 statuses and 2,946 refused publication attempts.
The same 50 seeds passed again at `9bb8f81`.
