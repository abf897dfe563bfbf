# 5.7: a verified row is labelled unverified, and `inf` becomes null

**Found by** an independent tester (a model) of releases.

| Bug | Cause | Fix | Test |
| --- | --- | --- | --- |
| A reused image's row was "not verified" under a new `version`, and could be "verified" under an equal one | `trace` looked the version up among the successor's pipelines | It uses the pipeline of `reused_from`. The server's pages now have those too | `test_reused_row_is_verified_if_its_own_campaign_compared_it` |
| `operations.json` had null for `inf`, `-inf` and `nan` | JSON lacks them | They are strings. `verify` also accepts the nulls of earlier releases | `test_non_finite_parameters_are_recorded` |

**The same mistake elsewhere.** A command's `{job_file}` had null for those parameters, and now has the same strings.

**Cost.** Such a parameter cannot be told from the string that spells it.
