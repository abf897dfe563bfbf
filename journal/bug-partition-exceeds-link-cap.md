# A partition inside a site exceeds a link cap (part of 2.22, open)

Listed as B4, from the design.

**Symptom.** With the first store cut off from its site's others, a simulated transfer that needs 40 s at the cap takes 32 s.

**Cause.** The stores that cannot reach the arbiter use the next one, and each arbiter grants the whole cap.

**Attempt.** Each process reserved at all three candidates, waited for the latest answer, and used its equal share without a majority. The test below and `tests/handoff/test_caps.py` passed.
It was not kept, because the rate can still exceed the cap: the majority gets all of it, and each store outside adds its share. It also triples the reservations, and halves the rate of a site with one of two stores down.

**What an exact fix costs.** The majority cannot tell a cut-off store from a stopped one. Either it leaves that store's share unused during every outage, or a store without a majority stops all transfers between sites.
Time ran out before either was built.

**Test.** `tests/known_bugs/test_network.py`.
