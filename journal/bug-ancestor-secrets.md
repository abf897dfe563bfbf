# Beside 5.3: a successor publishes its ancestor's credential

**Found by** an independent tester (a model) of operations. A campaign of a5ad806 had a password in `parameters`. Its successor had none, but published it in `operations.json`.

**Cause.** `reuse.origins` copies every ancestor's pipeline, and a5ad806 did not check campaign files for credentials.

**Fix.** Publication replaces each such setting of an origin. A stage that has one cannot match the successor's, so the fingerprints that `verify` compares stay the same.
Redacting at submission would have missed successors that are already submitted. A campaign whose own pipeline has a credential still publishes it in its plan, as the changelog warns.

**Test.** `test_ancestors_credentials_are_redacted_and_its_other_stage_stays_reusable`.

**Cost.** None.
