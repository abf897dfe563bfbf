# A module that a root links to was never reused

**Found by** `test_no_stale_reuse_in_many_trials`, after its tree had got a `{home}` for the witness of `empty`.

**How it showed.** A record was stale with no change: "{home} now matches e".

**Cause.** The fact of the module `d/a` was named `{home}`, because the home directory `d/e` linked to it. Its evaluation then looked for the module `e`.

**Fix.** Such a fact is named by its directory and the module's name. It has no measured cost.

With that root, seed 375 also found [a stale reuse](bug-directory-above-root.md).

**Test.** `test_module_that_is_the_target_of_a_roots_link_is_reused`.
