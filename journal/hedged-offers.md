# A checkpoint that waits for its slowest transfer

In the [year's run](year-scale.md), single slow transfers held two sites at `max_unaccepted_jobs`. The largest acceptable subset
was already proposed, but interior images do not cross a link, so one missing receipt blocks a whole connected target.

## Simulation

These figures are for `IDLE_TIMEOUT_S = 5`. The product uses 60, for the reason under [Real processes](#real-processes).

954 jobs in 179 blocks; one seed. In the fault rows, each site has 6 stores and `max_unaccepted_jobs` is 300. Lyra does all work,
except in the last three rows. Cells are virtual seconds until all is accepted, with Lyra's seconds above the limit or the MB on links.

| Case | Before | Smaller target | Hedge after 10 s | **Hedge if idle or overtaken** |
| --- | --- | --- | --- | --- |
| No fault | 81 (0) | | | 81 (0) |
| One store delays each fetch by 60 s | 321 (199) | 142 (11) | 81 (0) | 87 (0) |
| One store never fetches | over 400 (372) | over 400 (12) | 88 (0) | 87 (0) |
| One site delays each fetch by 15 s | 167 (76) | 115 (13) | 89 (0) | 92 (6) |
| 4% of manifests take 60 s, at both sites | 186 (113) | 115 (5) | 84 (0) | 89 (9) |
| One slow store at each of both sites | over 400 (344) | | | 292 (157) |
| One slow store, with borders | 156 (0) | 156 (0) | 62 (0) | 62 (0) |
| All links at 400 kB/s, one with resets | 62, 105 MB | 86, 143 MB | 75, 117 MB | 62, 105 MB |
| Only that link at 400 kB/s | 15, 75 MB | 20, 88 MB | 15, 80 MB | 15, 75 MB |

- **A smaller target** omits the shards whose offers are 10 s old. Their frontier costs bytes, and a stuck block still never
  finishes. It was a prototype and is not committed.
- **A fixed delay** copies blocks that are only queued. `IDLE_TIMEOUT_S = -1` reproduces it.
- **A delay from measured throughput** was my first guess: the commit "Hedge overdue offers by the third site's throughput".
  Slow transfers lower the estimate that should detect them. With a second seed of the 4% case it took 200 s, against 234 s before
  and 127 s with the chosen rule. It also hedged 10 offers on one saturated link. Using the slower of both links' throughputs
  prevented that, but the slow site then took 153 s.
- **The chosen rule** found no overdue offer on the saturated links. In the 4% case, its idle condition alone took 103 s and its
  delivery condition alone 210 s. The latter is for large sites, whose links are never idle.

## Real processes

`edge.toml` ran once with each planner, with its 38 nodes on four cores of a loaded machine, and both releases verified.
It took 260 s before and 377 s with hedging, against 74 s on an idle machine. Inputs were 581 and 1,374 MB, and the frontier, which
includes hedges, 441 and 463 MB. I did not establish why the inputs differed. In a second run with hedging, stopped at 228 s,
sites at times appeared silent, 175 offers became overdue (172 on an idle link), and 6 with 37 MB were hedged.

A late report then counted as an idle link. Idleness is now measured up to the report's time. All figures above precede that change.

That did not suffice. With a tenth of the exposures, eight times the image size and five workers, one run took 119 s without
hedging. One with it was stopped at about 160 s with 96.6% accepted: 20 offers were overdue, all on an idle link, and 6 with 58 MB
were hedged. I did not establish why the link reported no traffic. `IDLE_TIMEOUT_S` is therefore 60, which was not timed.

## Limits

- Unless later offers overtake it, a transfer that stalls for less than 60 s is not hedged, so most gains in the table do not apply.
- A block that is slow at both receivers, or at its source, still blocks its target.
- A site whose stores all receive steadily but slowly looks like a saturated link, and is not hedged.
- The first transfer is not cancelled, so a hedged block may end up at all three sites.
