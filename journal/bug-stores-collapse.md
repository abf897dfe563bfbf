# 2.18: stores collapse at a twentieth of their sizing

Listed as H1, from [fleet-overload.md](fleet-overload.md).

**Wrong guess.** I expected workers' heartbeats to cause the collapse, so that a longer heartbeat interval on a slow front end would end it.
At the expected failure's slowdown of 800, nine workers collapse too. 150 workers keep 2.3 jobs/s at a slowdown of 200, and do none at 400.

**Cause.** The listener's thread is too slow to answer probes within 2 s, so callers take a busy store for a dead one. They close their connections and dial every store on every lane again,
faster than that thread can refuse them: 8,800 handshakes timed out in 160 s.

**Attempts**, as prototypes in the simulator, with one run each:

| Change | 9 workers at 800 | 150 workers at 400 or 800 |
| --- | --- | --- |
| None | 12 jobs in 160 s | No job |
| Back off unanswered probes | | No job at 400 |
| Also keep a silent connection to a store for 120 s, and only fail its calls | 23 jobs in 160 s | No job; no handshake times out |
| Also wait 64 s or more for a store that has once answered late | 89 jobs in 240 s | One job in 240 s at 400, none at 800 |

None is kept: the last delays the failover from a paused store by a minute, and still does not help a fleet.

Redialling was thus only the first cause. [The fix](waiting-workers.md) has its own entry.
