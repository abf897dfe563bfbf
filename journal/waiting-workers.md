# A waiting worker costs its stores nothing (2.18, R15.2)

**Problem.** 2,000 one-slot workers offered 100 jobs/s to two stores that shared a fifth of a core with their front ends. The site finished no job, where about 50 a second were possible.
[Three earlier prototypes](bug-stores-collapse.md) failed. A load tester (a model) then found two loops. Each waiting worker pings, probes and redials, which grows as the store slows. And the store's heartbeat waits behind those, so its admission ends and every upload is retried.

## Options

| Option | Verdict |
| --- | --- |
| TCP keepalive instead of pings, polls held for 60 s, and unbounded queues | The tester's prototype: 29 jobs/s. Not kept. It never detects a paused store or a hung loop, a proxy answers the keepalives, and every small site loses its 2 s failover |
| A permit from the front end before each dial and transfer | Not built. It adds two calls to each job at the process that is already short of CPU time, and the permits' holders would still ping |
| Timeouts that depend only on the leader's word | Rejected by reasoning: the leader does not see a partition between one worker and one store |
| **Multiply a worker's timeouts by its heartbeat interval, except for stores that the leader names** | Chosen. That interval already grows with the fleet, so the rate of pings is bounded. Up to 250 workers for each healthy front end, nothing changes |

## The parts

| Part | Why |
| --- | --- |
| The timeout factor, halved for front ends | Ends the first loop. A worker must still reach another front end within three intervals |
| The interval grows with the front end's loop delay | 250 heartbeats a second were over a quarter of the starved processes' CPU time |
| Workers' input gets 5 ms of an iteration, and fewer handshakes start after a long one | A heartbeat needs several iterations |
| A late heartbeat reply still admits the store | The call's timeout was 3 s, and the admission lasts 20 s |
| The keepalive thread tells the leader that the store is busy | Otherwise the leader names a slow store, and its workers return to short timeouts. Only a heartbeat extends the admission |
| Front ends answer polls when the leader's list changes | A worker with a 40 s timeout leaves a paused store after about 6 s, or after its next poll if it has just got a lease |
| A poll that expires at a busy front end selects the longest timeouts | See below |

## Figures

The same 2,000 workers on idle cores, with 60 s of overload, alternately. The build had all parts but the smaller batches of handshakes and the last, and a weaker rule for the interval.

| | Jobs/s in each 30 s | Dials/s |
| --- | --- | --- |
| 673fd7c | 11.9, 0; 6.5, 0; 3.6, 0 | 324 to 843 |
| Changed | 83.5, 21.5; 37.2, 46.3; 28.9, 88.0 | 3 to 10 |

In the simulator, with 150 workers on three stores, one run each: 8.4 jobs/s at a slowdown of 200, against 2.3, and 0.9 at 400, against none.
The expected failure used 800, at which the stores' fixed work exceeds their cores: nine workers then finish four jobs in 80 s. Its replacement makes the same comparison at 400, where nine workers and 150 each finish 70.

**Still open.** That is half the old test's workers for each core. With 300 workers, two builds finished 27 and 52 jobs, so an expected failure remains. A profile shows the stores mostly reading and answering small frames.
The probable cause is that a refused worker returns within 20 s, however long the queue is. Multiplying workers' call timeouts too, and queueing a call for half of its timeout, gave 77 jobs instead of 52 with one seed, and 6 and 86 with two others. That shows no gain, so it was not kept.
With 150 workers, three seeds gave 64, 59 and 59.

## Wrong guesses

- I took those frames for pings, and had the leader name busy stores, for which workers used the longest timeout. That finished 54 jobs instead of 52, and was not kept.
- I expected the front end to announce its longer interval in time. After a sudden 400-fold slowdown in the simulator every reply took longer than the poll's timeout, so no worker learned it, and no job finished in 80 s. With the last part, 70 did.
- The first version announced a paused store by answering the open polls once. A worker that has just got a lease has none, and ignores the reply to a call that it has replaced, so it waited 31 s.
