# A grown registry lost the ledger whenever an added node led it

**Found by** two independent testers (models), of sites and of backups.

**Symptom.** With every node running, the site stayed stale and was fenced, which revoked its done jobs. Separately, two grown sites stayed stale after
the third, which led the ledger, was destroyed. A restored grown site also needed all three of its initial nodes to rejoin.

**Cause.** The code for leaders without a replica was written for sites that do not vote.

- `CONFIRM_POSITION` and `READ_CHANGES` allowed only callers of other sites. `LeaderClient` does not leave a node that answers FORBIDDEN.
- `suggest_member` made another site's node the client's permanent `fallback`, even after that site had died.
- `claim_formation` left out its own site's members, one of which may lead the ledger.

**Fix.** Both methods allow any registry node. `suggest_member` is deleted. Every caller has all members, in an order that alternates between the sites, so that the attempt after
a failure goes to another site. A node with a replica still asks that first, since it cannot be down. Plain rotation for those too was rejected by reading: with one site switched off, a third of the retries during an election would wait for a dead address.

**Cost.** A leader without a replica may try one more dead node before it finds the ledger's leader.

**Tests.** `tests/simulation/test_nodes_without_replicas.py` runs the commands under an initial and an added leader, at a site that votes and at one that does not.
