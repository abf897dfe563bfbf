# A rejected store's copy of the site storage became the recorded one

**Found by** `test_stores_that_all_disagree_stay_out_of_service_until_they_agree[3]`, after other changes had shifted its timing. Before them, 2 of 12 seeds failed.

**Symptom.** Each store saw a copy of its own. Once all saw the real storage again, the site waited for an operator to adopt it.

**Cause.** A store was rejected while it wrote a generation. Its witnesses were rejected too, and such witnesses approve any change.

**Fix.** A store that disagrees with its witnesses reports no written generation, and forgets an unreported one.

**Second fix.** A second reader (a model) found that a store could still report its generation in the up to 5 s between its witnesses' rejection and its own (1 of 80 schedules).
A rejected witness now abstains, and the writer then compares probes before it reports. That costs one more comparison for each generation while a store is rejected.
The test is `test_private_copy_is_not_recorded_before_its_store_has_compared_probes`.

**Wrong guess.** Witnesses that were still starting had not approved by their silence.
