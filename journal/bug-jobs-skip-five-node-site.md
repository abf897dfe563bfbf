# `jobs failed` skipped a healthy site

**Found by** an independent tester (a model) of the core, at 9b0c7c3. 8131c54 has it too.

**Symptom.** With the first two of five registry nodes paused, the site was listed as silent, and its failed job was missing.

**Cause.** A site has 4 s to answer, and the client tried its nodes in turn, at 2 s for each silent one.

**Fix.** These queries ask the other nodes after 0.4 s, as `status` does. Other commands allow 10 s.

**Test.** `test_two_silent_registry_nodes_of_five_make_no_site_silent`.

**Cost.** While a query takes longer than 0.4 s, each follower gets up to 20 small calls a second.
