# A firewall that rejects connections prevented relaying (part of 2.22)

**Found by** a review of the design (H17).

**Cause.** A TCP refusal counted as proof that the target is stopped, and cancelled the relayed dial.

**Fix.** A direct refusal still fails the waiting callers, so a stopped node is detected as quickly. The relayed dial continues, and once it has succeeded, later callers wait for it.

**Test.** `test_traffic_is_relayed_if_a_firewall_rejects_connections`.

**Cost.** While a stopped node of another site is being called, each lane to it makes a relay's handshake about once a second. The first calls through such a firewall fail.

**Open: the link cap in a partition inside a site (B4).** An arbiter cannot tell a stopped candidate from one that grants the cap to others.
Granting only the share of the stores that it reaches would cost a third or half of the link whenever one store is down, so that was not tried.
