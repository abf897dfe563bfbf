# A leader without routes kept leading (2.1)

**Found by** two independent testers (models), on the core and on histories.

**Symptom.** A site's leader lost its routes to the other sites, or to its own stores, while its followers reached everything. The site was
fenced, or gave up its blocks for a stall, and 400 to 1,203 done jobs were revoked. With another site down, nothing was accepted.

**Cause.** Leadership depended only on the site's Raft quorum.

**Fix.** The [handover rule](../docs/consensus.md#handover), in `node/leadership.py`. It also fixes
[2.3](bug-restoring-node-is-elected.md), [2.5](bug-idle-leader-with-full-disk.md) and [2.6](bug-link-between-two-leaders.md).

**Designs that were rejected.**

- Judging the leader by its services' view (silent stores, a stale ledger) and its followers by probes. Two measurements can each favour the other
  node for ever, and the leader's view also worsens under load.
- Stepping down without a successor. Another unfit node can win, and a cut-off site would hold elections without end.
- A plain ping. It misses a firewall that blocks only the connections to the leader, so the target dials back.

**Tests.** `tests/simulation/test_handover.py` cuts five sets of links in four ways. Without the rule, 18 of the 20 cases fail; in the
other two the transport's relay suffices. Other tests there require unchanged terms under shared faults and overload. Half of the transient
simulation seeds now also cut links of single processes, in one direction or both, drawn from a random stream of their own.

**Under CPU load** no run had a handover. Three runs of a whole cluster on one contended core had 6 elections after the first ones, against 4 at 8131c54.
24 simulations with processes slowed 10 to 300 times had 10, against 8. These samples are too small to show whether the probes' CPU time matters.

**Cost.** Every 2 s, a site's leader probes the other registry nodes and at most 32 stores, and the ledger's leader probes the registry nodes. While a target is down,
their peers do so every 10 s. A handover refuses proposals for about one election timeout, and is otherwise a failover. There are four new methods and no new format.
A site with over 32 stores hands over only for the sampled ones. Routes from workers and operators are not measured.
