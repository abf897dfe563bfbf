# After the upgrade, readers of an own file of mode 0640 were not reused

An independent tester (a model) of inputs found it. The unchanged file "differs from the submitted file".

**Cause.** b6e99315 recorded the file's plain digest, a new submission has a keyed one, and `find_changed_own_file` compared the two as text. A `chmod` between two campaigns has the same effect.

**Fix.** It keys all digests before it compares them. That alone would refuse a partly reused campaign, whose records have both forms. `verify` has no key, so `ConflictDetector` does not compare the two forms of an own file's digest if one result is reused: the leader has compared that one with the submission. Any other difference remains a conflict.

**Cost.** A reused record keeps its plain digest, so the successor's release exports it too.

**Tests.** `test_plain_and_keyed_digests_of_an_own_file_are_comparable` and `test_reused_result_may_have_the_other_form_of_an_own_digest`.
