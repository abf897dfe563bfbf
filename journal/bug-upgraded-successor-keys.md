# A repeated `submit` ignores two keys of an earlier build's successor

Found by an independent tester (a model) of operations, at 8314353. The command exits with 0 although `keep_exclusions` differs, and changes nothing.

**Cause.** Builds up to 8131c54 stored neither that key nor `ignore_reruns_of`, so there is nothing to compare.

**Open.** Refusing would break the documented repetition of `submit` for every such successor. Inferring the keys from the carried exclusions and rules was not attempted.

**Test.** `tests/known_bugs/operations/upgraded_successor_ignores_changed_keys.py`.
