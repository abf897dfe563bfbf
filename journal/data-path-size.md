# Merging the data path's mechanisms

**Problem.** The data path has more lines than at `1ef9322` ([count](overload-control.md#size)). The aim was 500 fewer lines, and it was missed:
`store/` has 3,460 lines, `handoff/` 1,052 and `blobs/` 432, about as many in total as before.

| Candidate | Result |
| --- | --- |
| Three filesystem blob stores | Merged. A store's own disk needs no blob store |
| Grouping by store in the reader, the writer and the client | One function, which saves no lines. Failover stays separate: reads and writes proceed in rounds, but a replication must not wait for another store's long transfer |
| `retry_failed_reads` in both inventories | Removed, because a check repeats failed reads. The tables stay separate: on site storage, a failure is reported only after a cross-check |
| Unbounded repeats of a throttled direct read | They use the retry budget and the time limit of calls to stores |
| Two hedges | Kept. One follows site health and spends retry tokens, and the other polls a leader's candidates. The first now picks among finished attempts deterministically |
| Two disk probes | Kept. A full disk fails the receiver's probe, and must pass the monitor's |
| One search for the locator and the reader; one cache for `PackLists` and `LocationServer`; two parts for site storage's service; the nested attempts of `Replicator` | Not tried |
