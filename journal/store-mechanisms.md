# Merging the stores' mechanisms

**Problem.** A review of the design found several mechanisms for each of peer health, hedging, relaying and flow control, and eight classes between a checkpoint and a link.

The counts cover `store/`, `handoff/` and `release/`, before and after `6d43631`.

| Count | Before | After |
| --- | --- | --- |
| Implementations of a failed store's backoff | 3 | 1, `RetryTimer` |
| Tables that hold such timers | 3 | 3 |
| Owners of "this site does not answer" | 2 | 1, `SiteHealth` |
| Implementations of the choice of a connection | 2 | 1 |
| Constants that infer a rerouted link from latency | 4 | 0: the transport reports it |
| Policies that choose a relay | 2 | 2 |
| Hedging mechanisms | 3 | 3 |
| Flow controls above TCP | 3 | 3 |
| Classes in a store between the request and the link | 4 | 2, `Replicator` and `InboundLink` |
| Uses of `StoreClient.peers` outside `store/` | 11 | 0 |
| `handoff/`: files, classes, lines | 11, 16, 1,137 | 9, 13, 1,065 |

## Not merged

- **Hedging.** Chunks of a transfer, tasks of minutes and reads of milliseconds share only the comparison of an age with a threshold.
- **The timers' tables.** A handoff also penalizes a replica that is merely slow. In the shared table, reads would skip that store as down.
- **Relaying.** The transport relays when the link is cut, and the detour when it is slow. Both use one relay.
- **Flow control.** The window reacts to congestion, the budget enforces an operator's cap, and the registry's limit bounds its offers.
- **`FileRef.home` stays in manifests** where workers have home stores. It keeps each worker on a few connections, and a reader learns a pack's home only from the
  manifest: without it, each read would search up to 400 stores. A separate file of homes for each block would add a replicated file kind. Packs written to site storage have no home.

## Speed

The machine's load average was 50 to 150 on 32 cores, and these runs had low priority. They do not show whether the targets hold. One run each:

| Run | Before | After |
| --- | --- | --- |
| 300 x 20 MB at 1 Gbit/s | 53.0 s, from load 64 | 56.9 s, from load 135 |
| The same, with a reset every 10 s | Not run | 72.8 s |
| `scenarios/edge.toml` | 167.7 s, from load 68 | 190.8 s from load 146; 134.7 s from load 75 |

Virtual time does not depend on load. For 15 x 20 MB between real stores on simulated 100 Mbit/s links:

| Direct link | Before, s | After, s |
| --- | --- | --- |
| Working | 20.35 | 20.40 |
| Reset every 10 s | 20.98 | 20.95 |
| Cut | 27.50 | 26.77 |

## Sites that prevented each other's proof of a loss

A store fetched a file before it searched for it, and a fetch makes the file `IN_FLIGHT`. Three sites that retried a lost file therefore rarely saw two clean searches.
Marking a fetch only from its first byte would miss a reply in transit. Instead, after a search without a holder, the next attempt searches first.
