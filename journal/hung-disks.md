# Hung and failing disks

**Problem.** With fsync blocked on one store of nine, a 30 s campaign did not publish, and `status` showed no problem.
The store's event loop answered keepalives and sent heartbeats, so callers waited for their own timeouts: 24 hours for a
replication request. Separately, one `EIO` on a read deleted the file.

| Option | Result |
| --- | --- |
| Shorter timeouts at each caller | Not built. A replication request legitimately lasts as long as its transfer, so no value separates slow from hung |
| The store exits | Not built. A thread in uninterruptible sleep can prevent the exit, and a restart hangs again without saying why |
| Only the registry stops using the store | Not built. Workers, other sites and exports choose stores themselves, and running calls would still wait |
| **The store fails its own calls** | Every caller already handles `UNREACHABLE`, so none changed. Heartbeats continue and carry the cause |

With the fault starting 2 s into the campaign, it published 25 s later (one run, on a shared machine).

**Busy is not hung.** A timeout on the probe alone would fail a store whose probe waits behind large fsyncs. The monitor therefore
counts completed calls. The first version counted them for each method, which was wrong: only one directory fsync runs at a time, so
a slow one looked like a hang although file fsyncs were completing. Now any fsync is progress. Durations advance by one interval at each
check instead of by the clock, so a process that was stopped does not fail its disk when it resumes.

**Unreadable files.** Clearing the mark after any successful read would alternate on a file with one bad sector, and each change
makes the registry check the whole site. The store keeps the range that failed, and clears the mark only when that range is read.

**In the simulation** a hung disk defers all of a host's executor calls, since a simulated disk call cannot block. That is the worst real
case, in which every thread of the pool waits. Disk calls made directly on the event loop block only in the testbed.

**Cost.** Reading a cached 20 kB file takes five disk calls. Each figure is the best of five timings, from three alternating runs on a heavily loaded machine.

| Tracking | Without the monitor, µs | With it, µs |
| --- | --- | --- |
| A generic proxy, and one record for each call | 20.7, 21.2, 22.3 | 39.0, 38.5, 42.0 |
| **Bound file methods, and records only for calls that a check finds running** | 22.0, 46.3, 19.8 | 32.7, 28.6, 25.4 |
