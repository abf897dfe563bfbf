# 3.8: four routes bypassed a successor's guards

**Found by** an independent tester (a model) of successors. Each release verified.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `--supersede` reused a command that gets the whole `{pipeline}` directory | The check counted accepted blocks, and the supersession then accepted more | It counts every result that the open source may still accept |
| `pipeline update --pipeline-only` kept a removed `reuse_versions` | Waivers are stored at submission | `check_update_reuse` refuses while the waiver would take effect. It also refuses an update that returns to a source's version with the whole directory |
| Rejected results returned through a campaign with `ignore_reruns_of` | Rules applied to sources by age | For such a source, a rule matches the campaign that ran each job (`RerunRule.campaigns`) |
| A repeated `submit` ignored another `keep_exclusions` or `ignore_reruns_of` | Neither was stored | `CampaignSpec.succession_keys` |

**Wrong guesses.** Repeating the directory check after the wait leaves a race with the commit. Giving every later source the restricted rules was correct, but
made `--dry-run` understate reuse, since it assumes one origin for each block.

**Tests.** `tests/client/test_reuse_review.py`, `test_changes.py`, and `test_rejected_result_returns_through_no_earlier_relative`.

**Cost.** Two stored fields in cluster version 4. Withdrawing a waiver takes a successor. Earlier builds' campaigns have no stored keys to compare.

**A fifth route**, found by an independent tester (a model) of reuse: an update removed `row.path` from `unchecked_inputs`, and stale images were still reused,
because only `submit` adds the implied rerun rule. `check_update_reuse` now refuses the removal of a column or path while images can be reused,
even if the entry had no effect. `test_reuse_review.py` covers it.
