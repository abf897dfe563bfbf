# X3: irreversible commands chose another campaign than the operator meant

Found by independent testers (models) of clients and of recorded suspicions.

**Symptoms.** With `main` open and a later trial published, `cancel --yes` ("the latest campaign") deleted the results of `main`.
With a published trial and a later `main`, `submit --supersede` of the trial's successor closed `main`.

**Cause.** The default was "the only open campaign" in the code and "the latest" in the manual. Only `--supersede` refused where they differ, and it ignored `reuse_from`.

**Fix.** `resolve_campaign(is_irreversible=True)` refuses where the two differ. `cancel`, `jobs exclude`, `campaign approve`, `campaign raise-limit` and `release publish` use it, and `jobs` lost its own copy of the rule.
`--supersede` with `reuse_from` closes an unnamed campaign only if both have an ancestor in common, in which case the ledger admits only one of them.

**Rejected.** The same refusal for `pause`, `resume`, `retry` and shares. They can be undone, and a closed campaign cannot be what they mean.

**Test.** `tests/cli/test_default_campaign.py`.

**Cost.** One more request for each of those commands without `--campaign`. A script that publishes the main campaign after a trial must name it.
