# 5.1: a command used another campaign than the latest at its start

Found by an independent tester (a model) of releases.

**Symptom.** `release publish --wait` published the campaign that superseded its own. At a cut-off site, it reported the previous release as its success. A second tester found that `jobs get` returned the previous campaign's output there.

**Cause.** Each request resolved "the latest campaign" again, from the site's copy of the ledger.

**Fix.** `ledger.confirm_copy` makes a linearizable read and waits for the site's copy. `resolve_campaign` calls it once, and later requests have the name.
Commands that may succeed without a write call it too: a repeated `submit` or `pipeline update`, `jobs retry`, `jobs exclude`, and the dry runs of `submit` and `site fence`.
The lead on `pipeline update` was real, for the 2 s before a cut-off site calls itself stale, and for a cancelled campaign.

If `--wait` starts without a quorum, it refuses when the confirmed name differs from the one that it first saw. If its site does not answer at all, the first answer decides.
`status`, `audit`, `campaign list`, `trace` and the diagnostic `jobs` commands must work at a cut-off site, so they still use its copy, and say so.

**Tests.** `tests/simulation/test_command_outcomes.py`. Two tests of publishers with a stale copy now name their campaign.

**Cost.** One ledger read for each command, which is two round trips between sites. Without a quorum, the `release` commands and `jobs get` need `--campaign`.
