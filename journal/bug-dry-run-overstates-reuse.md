# `submit --dry-run` overstated reuse (5.17)

**Found by** reading (W11), and shown on a simulated cluster.

**Symptom.** A `[[rerun]]` rule for a version that ran a minority of a block was missing from the estimate.

**Cause.** The estimate gave each block its most common version, and its owner as the site.

**Fix.** It classifies each origin that the seal allows. If they disagree, it reads that manifest. An unreadable one counts with its least reusable origin.

**Test.** `test_dry_run_applies_a_rerun_rule_to_a_minority_of_a_block`.

**Cost.** With such blocks, the estimate runs twice and reads their manifests.
