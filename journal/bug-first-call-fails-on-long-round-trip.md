# The first call to another site failed at a round trip of 1.4 s

**Found by** an independent tester (a model) of flow control. `skyledger run` failed its export once at each site, with "no reachable store ... has manifest file".

**Cause.** A caller waited 2.75 s for a dial to another site, and TCP and TLS take two round trips, or 2.8 s. Nodes retry and find the connection open, but an export tries each store once.
The test of long round trips used the simulated network without sockets.

**Fix.** The caller waits 3 s.

**Test.** `test_first_call_to_another_site_succeeds_on_the_longest_round_trip`, on simulated sockets.

**Cost.** A call that has to dial a silent node of another site fails 0.25 s later.
