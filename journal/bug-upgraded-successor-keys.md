# A repeated `submit` ignored two keys of an earlier build's successor

Found by an independent tester (a model) of operations, at 8314353. The command exited with 0 although `keep_exclusions` differed, and changed nothing.

**Cause.** Builds up to 8131c54 stored neither that key nor `ignore_reruns_of`, so there was nothing to compare.

**Fix.** They did store the keys' effects: the carried exclusions, and each source's rules. `submit` derives those from the file, as the earlier build did, and refuses if they differ.
A change without an effect is still accepted. Exclusions count as different only if another value of the key explains them, so that a later change to the matching refuses no unchanged file.

**Tests.** `tests/simulation/test_unstored_keys.py`. The tester's script, with a successor of 8131c54, got exit code 2.

**Cost.** Repeating such a submission, or updating its pipeline, reads the predecessors' plans.
