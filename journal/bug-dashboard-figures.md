# False figures on the dashboard and in `status` (5.15)

Found by an independent tester (a model) of the pages, in Chromium on real clusters.

| How it showed | Cause | Fix |
| --- | --- | --- |
| "0 s" for minutes on slow links; 21 s with a site cut off for hours | The estimate modeled only slots | None while a link's backlog, a site out of service or a stop of all jobs decides the end |
| The checklist disagreed with `release publish` | One store counted as enough, and copies that publication makes as missing | It has publication's conditions; the next step follows them |
| 104 jobs/s after the work stopped | The window grew with the uptime | A window of 30 s |
| A cancelled campaign had jobs left and waiting shards | Its revoked blocks looked new | No remaining jobs, and a shard state of its own |
| A page that could not refresh looked current | Only the panels turned grey | The state, the nodes and the next step are cleared |
| Shard positions off the map, a lost selection, an unmarked cut in a traceback, old errors, a "live" site without stores | One each | The middle patch, a recursive DOM update, a mark, a filter, `has_enough_stores` |

Predicting the links' share was rejected: the size of a block's outputs is unknown until it is sealed, and a backlog omits blocks that
wait to be offered. For the same reason, an estimate before the first shard is sealed cannot include the transfer of its outputs.
A blocked campaign's `state` is still `running` while a site with unaccepted jobs is silent, because `blocked` ends `run`; the page says "needs action".

Tests: `tests/simulation/test_status_predictions.py`, `tests/registry/test_finish_estimate.py` and `tests/dashboard`.
Cost: the estimate is absent more often, and the rate is noisier with few long jobs.

`tests/dashboard` was flaky because its snapshots took the first view that met a weaker condition than the one asserted, such as
"three problems", which nodes that have just started also give. They now wait for the asserted condition.

**Open.** At c5327d4 the script for W14 failed in one run of three, on a saturated machine: an estimate under 1 s, 61 s before the last acceptance. That run kept no status, so the gap above is only the likely cause.
[The finish estimate](finish-estimate.md) has since closed that gap.
