# A renumbered exposure lost its exclusion after a cone trial

An independent tester (a model) of reuse found it. dr1 excluded an exposure, a trial on another cone reused from dr1, and dr2 reused from the trial with new ids. The verified dr2 had the exposure.

**Cause.** `carry_exclusions` dropped every ambiguity of a distant predecessor, even if no later plan had the exposure, so that nobody had decided.

**Options.** Keeping every ambiguity would refuse each later successor of a campaign that was renumbered once.

**Fix.** An ambiguity is dropped only if a later plan had the excluded job, or had the same ambiguity, for which its `submit` required a decision.

**Cost.** One more comparison with each later plan, only for an ambiguous exclusion.

**Tests.** `test_renumbered_exposure_outside_an_intermediate_cone_is_refused`, and the test after it.
