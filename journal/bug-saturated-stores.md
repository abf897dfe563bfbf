# A saturated store finished none of the uploads that it had admitted (2.18, L4)

**Found by** the simulation's overload tests, one of which also flipped with unrelated changes (29 jobs against a limit of 33).

**Symptom.** With 300 workers and stores 400 times slower, two jobs finished in 80 s. One store had 500 uploads queued, and had completed none.

**Cause.** The 5 ms slice for workers' input counted only its decoding, and not the reads, replies and tasks that each input causes. One loop iteration then served every connection, and took seconds.
An upload needs dozens of iterations, and a heartbeat about ten. The leader named the store as down, its workers returned to short timeouts, and pings and handshakes took the rest of its time.

## Steps

Jobs done in 80 s, with seed 0. Each row includes those above. Nine workers finish 66 to 68 at a slowdown of 400.

| Change | 300 workers, 400 | 150 workers, 400 | 9 workers, 800 |
| --- | ---: | ---: | ---: |
| None | 2 | 29 to 64 in earlier builds | 5 |
| A saturated store's pong postpones the next ping (not kept) | 2 | | |
| An iteration of over 0.1 s halves the number of inputs | 33 | 126 | 8 |
| A saturated store's pong multiplies its callers' timeouts by 4 (by 8), instead of postponing one ping | 39 (44) | | 39 (43) |
| The limit is 0.25 s, with the factor 8. 0.5 s gave 47, and 1 s gave 22 | 51 | | |
| A front end's heartbeat interval follows the delay of its input too, and handshakes pause after a long iteration | 52 | | |
| A probe that finds the store busy multiplies the timeouts too | 71 | | |
| The factor is 4, and handshakes do not pause | 59 | 156 | |
| An upload needs fewer callbacks | 86 | | |

With 150 workers, three seeds gave 156 to 184 before the last step. With 300, seven seeds gave 58 to 86 after it. The limit of that test is about 60, so it remains an expected failure that usually passes.

**Wrong guesses.** I took pings for the cause, and suppressed them first, which changed nothing. Shorter iterations also hid the front end's load from its own measurement, so its workers polled more often.

**Cost.** A store that is paused or cut off within 30 s of reporting saturation is detected in four times the usual time, which is 8 s in a small fleet. Registry nodes are not affected.

**Tests.** `tests/net/test_worker_inputs.py`, and a second assertion in `test_saturated_stores_keep_their_throughput_with_more_workers`.

## Still open

**150 workers at a sudden slowdown of 800** finished at most two jobs in 200 s. A handshake then takes 1.2 s, so connections time out before any sign of saturation reaches their workers, and new handshakes keep the heartbeats late.
Pausing handshakes after a long iteration did not end that, and was not kept. The case has a strict expected failure.

**`tests/history/test_run.py` on two cores,** beside two busy processes, exceeded its 300 s with 91% of its jobs done (one run, before these changes). That is lack of CPU time, and not this collapse: the jobs' 560 child processes and their tracers used 325 s, the registry nodes 141 s and the stores 67 s.
The kernel's autogroups were on. They share CPU time among sessions, which may let those children delay the leaders whatever their niceness; I did not test that.
