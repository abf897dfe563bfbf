# `site add` by the new site's operator missed the nodes with the old cluster file

**Found by** an independent tester (a model) of the operator's tools. The command committed and named no node. The outdated site then reported the new one as silent.

**Cause.** A node that did not answer counted as stopped. Exactly the outdated nodes lack the new site's CA, and refuse its operator.

**Fix.** For that operator, every other site's node must answer. The error names the others, and says that another site's operator can add the site while nodes are stopped.

**Rejected.** Recognizing the refusal: in TLS 1.3 it arrives after the handshake, and looks like a reset.

**Test.** `test_new_sites_own_operator_names_the_nodes_that_refuse_it`.
