# A catalog that fills the links (T27)

The scenario has 3,994 patches of 16,000 rows at two sites, and a third site that only stores. Links have 60 Mbit/s. One of Lyra's has 8 for
the first 50 s, and one of Westhaven's from then on. b6e99315 took 139 to 211 s, and 673fd7c 126 to 143 s.
Every figure below is one run on ten reserved cores of a busy machine, unless it says otherwise.

## The roofline

Each leaf crosses one link. The four links that leave a site with workers carry 17 MB/s for 50 s, and 23.5 MB/s afterwards.

| Bytes per row | Total | Least time with full links from the start, and an ideal split of the work |
| --- | --- | --- |
| 28.9 (b6e99315) | 1,882 MB | 94 s |
| 21.2 (now) | 1,385 MB | 73 s |
| 8 (the testbed's bound, for any format) | 511 MB | 30 s, so its 63 s are the slots' time |

So 100 s was out of reach with b6e99315's bytes. The testbed's bound was true but loose. It ignored `limit_link`, and now counts timed ones; here it stays 63 s.

## Where the time went

| | Before, 195 s | After, 96.5 s |
| --- | --- | --- |
| Until shards are sealed fast enough to fill the links | 20 s | 17 s |
| All jobs done | 77 s | 82 s |
| Lyra's last block accepted | 98 s | 88 s |
| Westhaven's | 192 s. Its fast link was idle from 122 s | 94 s, with both links busy until 91 s |
| Publication | 3 s | 2.3 s, and about 1 MB on a link |

## The regression

I expected it in the link code, where the six commits since 673fd7c changed no policy. Counting bytes found it: a268ffa1 wrote leaves in
[plain encoding](parquet-encodings.md), which takes 28.9 bytes per row against 20.9. That is 38%, and the scenario was 37% slower. I ran no bisection.
The spread between runs came from routing, which 673fd7c had too: an offer went at once to the link with the fewest offered *bytes*. The slow link got as
large a queue as the fast one, and kept it.

## Each change

| Cumulative change | Makespan |
| --- | --- |
| None | 195 s |
| Route by queue and measured rate, defer the rest, hedge from a slow link | 146 s. Westhaven's links were full from 13 s to the end |
| Compact leaves, and rebalancing by the links | 100.5 and 99.5 s |
| Correct the queue from the reported backlog; assume that unmeasured links are no faster | 99.8 s |
| Hedge only after a pause in new offers | 96.5, 100.9 and 94.4 s |
| A margin against slow links, and hedges from a speedup of 1.5 | Not timed on ten cores |

The third row's two changes were not timed apart. By count, compact leaves alone give about 110 s: Westhaven's 760 MB at 8.25 MB/s, after 15 s and before publication.

**Compact leaves.** `BYTE_STREAM_SPLIT` for floats and the three added columns gives 21.2 bytes per row, and writes a leaf in 1.1 ms against 3.4 or more.
Delta packing would give 20.9, but fastparquet misreads it silently, whereas it refuses this one. zstd's level 3 with plain encoding gives 26.8, and level 19 23.1 in 130 ms.
No reader of an export sees the encoding: a leaf of 500 rows to 4 MiB is never a partition itself, and by default nearly all such leaves were merged already.
A table that a stage reads stays plain, since a command may use any reader.

**Routing.** A link counts as saturated if its reported backlog stayed above 1 s and 1 MiB for 3 s. Without one, offers go as before.

## Other shapes

One run each on six cores, which were stopped after publication and not verified. Both builds have compact leaves, so this is routing and rebalancing alone.

| Scenario | Before | After |
| --- | --- | --- |
| 2,127 patches at three equal sites; one site's links have 8 Mbit/s, and the other 40 | 142 s | 87 s |
| The same at four sites, of which two only store; two links fall from 24 to 3 Mbit/s | 105 s | 80 s |
| `edge.toml` | 143 s | 114 s |
| `outage-small.toml` | 196 s | 196 s |

`edge.toml` has almost no published bytes, and its two runs moved different jobs, so its difference is probably noise.

## What failed

- **Counting the queue as offered minus received bytes.** Repeated and input bytes made it drift by 10 MB, which hid the last slow handoff for 7 s.
- **Hedging whatever needed over 60 s on its link.** A block of 63 MB that went to an unmeasured link was sent twice, although it would have arrived in time.
  Its double count then moved work to the wrong site.
- **Comparing a site that its links limit with one whose links were unmeasured.** 5,651 jobs moved one way, and 9,700 back 7 s later.
- **Admitting one offer per 10 s behind stuck transfers.** In the unit test's model, that took 176 s for 29 s of bytes: the throttle lowered the rate that set the throttle.
- **The plain earliest finish.** Deferred offers are routed again every 0.4 s, so any noise in a rate commits one. A block of 22 MB on the slow link ended a run 7 s late.

## What stands in the way of 73 s

- The links are nearly idle for 13 s and full only from 17 to 20 s, because a block leaves when its last job has ended.
- Westhaven runs its jobs 150 MB ahead of its links, so little unstarted work is left to move when its link slows down. Lyra's slots could take about 4 s more.
- A transfer cannot be cancelled, so a hedged block crosses both links.
