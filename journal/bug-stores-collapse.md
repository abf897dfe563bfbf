# 2.18 and 2.19: stores collapse at a twentieth of their sizing, and overload can fill disks

Listed as H1 and H15, from [fleet-overload.md](fleet-overload.md) and [overload.md](overload.md).

**Wrong guess.** I expected workers' heartbeats to cause the collapse, so that a longer heartbeat interval on a slow front end would end it.
At the expected failure's slowdown, nine workers collapse too: 4 jobs were done in the first 80 s and none in the next, with 118 and 142 handshakes.
A handshake then takes over a second of the store's time, so connections time out and are dialled again. That is a store with an 800th of a core, whatever its number of workers.

**Open.** A fix needs admission of connections by the store's measured capacity. Time ran out. The bound on unaccepted work counts jobs and not bytes, and no attempt was made to change that.

**Test.** `tests/known_bugs/test_overload.py`.
