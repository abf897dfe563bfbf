# The promise check for concurrent campaigns

This continues [the check for stages and sites](promise-check-stages.md), whose table lists the promises. A model that wrote no product code ran it, and read each change to consensus, ownership, repair, deletion and reuse as it landed.

## Method

- **Seeds from 5,000,000.** A quarter have one or two campaigns beside the main one, each of which is published, pruned, cancelled, or paused until the main one is accepted.
  One in four of those has the main campaign's plan, so that only the name separates their blocks. Each job's token contains a parameter of its campaign.
  Operators also change readable sites and priorities, ancestors read other outputs than their successor, and some clusters of two have a site that only votes.
- **Not drawn:** a second campaign beside `on_exhausted = "exclude"` or `readable_at`, and the growth of a registry.
- **Histories from 5,000,000.** Every fifth has a second campaign, which operators pause at random. The checker splits each poll into its campaigns' parts and runs every check twice.
  A command that leaked would then be an entry that no operator sent.
- Until now, no random successor had `code_digest_version = 5`, so the seeds had tested only the reuse of an earlier build's plans. Four in five have it now.

## Findings in the product

No random seed or history found one. All came from reading a change and forcing the case, except the first.

| Finding | How it was forced | Outcome |
| --- | --- | --- |
| A worker on conda-forge's Python ended at its first input, because `os.memfd_create` is missing there | By accident, while timing seeds on that interpreter | Fixed |
| A function that loads a C library through `numpy.ctypeslib` counted as stateless, so its jobs shared that library's state | A real worker, with libc's `rand` | Fixed |
| A flag file that was filled during an attempt went unnoticed | Reading | Fixed. That fix discarded every attempt with a rotating log, as a real worker showed; fixed too |
| A lone voting site that had grown to five nodes lost its ledger with two disks | Simulation | The growth is refused |
| With three storing sites and one that only votes, a lost voter was never fenced, and a drain ended although the ledger needed that site | Simulation | That cluster is refused |
| The oldest campaign's `fence_after_s` held for all, even if it was a trial | Reading | The largest campaign's holds |
| A restore took any refusal of a deletion for its expiry | Reading | It first checks the permission |
| On overlayfs, `sync_file_range` did nothing, so a write through a mapping could go unnoticed | Reading | Fixed |
| An empty stop flag looks like a marker, so a release only warns if it appears during a campaign | Reading | Open; see the README |
| A record check that hangs in one campaign delays the reuse of all at that site | Reading | Open; it costs only time |

Reading found nothing in the end of a leader's term, the classification of blocks across barriers, joined packs, batched rereads, the shared input cache, merged packs or the record of confirmed blocks.
One suspicion was a Python 3.11 defect: a `TaskGroup` whose child fails leaves its parent's `cancelling()` raised, which would end a leader's step for good. No step uses one.
The lookup of images by key gave the plan's job numbers on eight plans with string ids, single images and cones.

## Defects in the checks

Three earlier exceptions were wider than their causes, and are narrower now.

- After a failed write, R22 allowed any truncation. It now allows none below the size that was synced before that write.
- One excluded patch let R24 miss the rows of every patch. My first correction assumed a detector stage, and failed seed 5,300,208, whose table was of a patch-band stage.
- A pending approval hid every other blocking problem from P4.

The exceptions in R9 and R17.7 are as narrow as their causes. The `readable_at` check accepts any set of sites that was ever in force, because a move may wait for any time.

## Cost

The host withheld 30 to 60% of the CPU time, and the load average was above 100. A seed then took 9 to 40 CPU-seconds (10th to 90th percentile), and a chain of successors up to 243. A history took 730 to 870.
The profile is still flat: the event loop has 12%, the simulated network 13%, and no other file over 4%.

| Variant | CPU-seconds for two seeds, in each run |
| --- | --- |
| Before | 17.3, 17.6 |
| No closure or route search for each frame; equal traces. Kept | 18.5, 14.6 |
| The same, with glibc's allocator and huge pages | 15.2, 17.6 |
| The same, with mimalloc | 17.4 |
| Debian's Python, built with profile feedback, against 16.9 | 16.0 |

I expected a quarter from the optimized interpreter. No variant differs by more than the noise.

## Runs

Each seed ran once, on the newest commit at the time. The goals of 3,000 seeds and 30 histories on one commit were not met.

| Seeds | Count | Commits | Failures |
| --- | ---: | --- | --- |
| 4,000,000 to 4,000,397 | 398 | 9, from f41ce6f5 to 4b24cf72 | None |
| 5,300,000 to 5,300,746 | 747 | 22, from 4b24cf72 to 0380ba4c | 5,300,208, a defect of the R24 check; it passes since 3098fc9d |
| 6,000,000 to 6,000,002, and 6,010,000 to 6,010,107 | 111 | b9072e8f and 47cbe1da | None |

| History | Commit | Besides a fault at the barrier | Result |
| --- | --- | --- | --- |
| 4,000,000 | f41ce6f5 | | Passed |
| 5,000,010 | 3f962b0f | A concurrent campaign, and a rebuilt site | Passed |
| 5,000,013 | 0ad3c4aa | A supersession and a cancellation, but no reused job | Passed |
| 5,000,049 | 0380ba4c | A supersession, with 10,792 reused jobs | Passed |
| 6,010,006 | 47cbe1da | `--mixed-storage`, with three S3 faults | Passed |
