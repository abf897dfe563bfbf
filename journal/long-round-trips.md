# Long round trips

At a round trip of 900 ms, the testbed often never saw all sites connected. One run of the old build did publish, after 35.7 s.

The first guess was split votes, because the ledger retries a pre-vote after 0.2 to 0.5 s. Numbered pre-vote rounds and an
election backoff were designed. Measuring the unchanged election first, with nine simulated nodes, showed that neither was needed:

| Round trip | Seeds | First leader: median, maximum | Failover: median, maximum |
| --- | --- | --- | --- |
| 150 ms | 100 | 0.85 s, 0.95 s | 1.61 s, 1.87 s |
| 500 ms | 20 | 2.51 s, 4.37 s | 3.23 s, 3.59 s |
| 900 ms | 20 | 4.02 s, 6.35 s | 4.71 s, 7.03 s |
| 1,400 ms | 20 | 6.14 s, 8.99 s | 6.74 s, 12.43 s |

The cause was two freshness limits of 2 s, both counted from the start of a sequential call.

| Call | Age when the next one returns | Change |
| --- | --- | --- |
| A peer's report | 2 round trips + 0.25 s | Polls overlap, one per 0.4 s. At 150 ms, their rate and the age are as before |
| A linearizable ledger read | 4 round trips + 0.25 s | The limit is twice the fastest of the last four reads plus 1 s, if that exceeds 2 s. At 150 ms it does not |

Larger constants would have delayed the detection of an outage at 150 ms. Using the fastest read keeps one slow read, as in an
election, from doing so. Reports still become stale at about 1.6 s, so the stated limit is the 1.4 s that is tested.
