# Expected failures

## Problem

A real survey loses about 7% of its images. Each exhausted job stopped its block until an operator excluded it, so nearly every
shard waited for a person. In a trial, one failed detector that overlapped 11 patches held up 1,024 patch jobs.

## Who excludes

| Option | Verdict |
| --- | --- |
| The worker turns its last failed attempt into an exclusion | The least code. But a worker cannot see that every job is failing, and an exclusion is permanent |
| The leader commits an `ExcludeJobs` action | 29M jobs in a ledger that every registry node keeps in memory. A cut-off site could not continue, and a successor would inherit the exclusions instead of trying again |
| The leader grants an exclusion lease | Chosen. It needs no new entry, and R3 already decides its race with a retry |

## When to stop

These were compared on paper, except for the last.

| Rule | Fault |
| --- | --- |
| Only refuse the release above the limit | A broken pipeline excludes the whole survey first |
| Stop at the limit's share of all planned jobs | A broken pipeline still excludes 41M jobs, and the release then passes once it is repaired |
| One fraction over both stages | Patch jobs are 0.4% of a year, so the whole catalog could be excluded |
| Each site keeps its own fraction below the limit | Failures cluster on the sky, so a campaign within its limit would stop |
| The fraction of all sites' finished jobs, by stage, and a majority test for each site | Chosen |

The global fraction alone misses a site that breaks late, since the other sites' successes dilute its failures. The majority test
therefore looks only at the blocks that now have exhausted jobs.

Each site counts only its own exhausted jobs. If the final total is within the limit, no site is left suspended by it. Two sites can
pass the test at once and exceed the limit together, so publication checks it again.

The first test of recovery retried the jobs site by site, and 6 were excluded: the first site's successes lifted another's
suspension before its retry arrived. `jobs retry --all-failed` and `pipeline update` reach all sites in one entry. Otherwise, at
most 1,000 jobs of a site are exposed, unless their blocks mostly succeeded.

One run of `scenarios/flood-tenth.toml` with `max_attempts = 2` and `failure_rate = 0.2646` published and verified without an operator, with 79,457 of
1,146,188 jobs excluded (6.9%). In 4 of its 213 statuses a site was suspended, while few patch jobs had finished (8 of the first 55 had failed).

## Why a block still waits as a whole

In `scenarios/flood.toml`, an image is an input of 10.0 patches, while its block is read by 410 patch jobs on average. A patch has
1,701 inputs. Starting only the patches that do not read an exhausted image was not built:

- At a failure rate of 7%, a patch has no failed input with probability 0.93^1701, about 10^-54; at 0.1%, 18%. Finer tracking frees
  few patches in just the campaigns that have many failures, and the policy frees all of them.
- With rare failures, the slots run other shards meanwhile. The shard is accepted as a whole, so its acceptance would not come
  before the operator's action either; the gain is the run time of one shard's patch jobs after it.
- R4 binds a result to the sealed manifests that it read. Reading an unsealed block needs a second binding for each job, and a handoff
  of unsealed rows for border blocks.

The majority test for each site now tolerates 1,000 jobs, and only backs up the [confirmations](machine-health.md).
