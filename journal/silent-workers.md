# Rebalancing and silent workers

## Problem

A job that held the interpreter lock for 10 s silenced its worker. After 5 s the leader dropped the worker and its lease.
The block then had no done or leased job and the site no slots, so an idle site got it, and the late result was refused.
The same happened there, for ever.

## Decision

Four paths turned a late worker into lost work.

| Path | Rule |
| --- | --- |
| The block looks unstarted | A lease of a worker that timed out keeps its block started for 30 s, doubled for each earlier epoch |
| The site looks slow | It gives nothing away while over 10% of its slots timed out in the last 30 s. Slots that join offset them |
| A silence longer than the stall timeout moves everything | That timeout doubles each time that one of the site's blocks has moved for a stall |
| Each timeout counts as a lost worker, and the fourth uses an attempt | A worker that returns with its lease lowers the count to two |

A fixed grace period only moves the threshold of the livelock. Doubling exceeds any finite silence after a logarithmic
number of moves. Keeping such a block started for ever was rejected: a site whose workers were stopped could then not be
drained for twelve hours. Ignoring arrivals was rejected too, since a large fleet always has a recent timeout.

The cost is that a site that really loses workers starts to rebalance 30 s later.

## Measured

Twelve `async def` image jobs each hold the lock for 10 s on the worker's event loop; one run each, on a loaded machine.
a5ad806 did not finish in 180 s. Now the campaign takes 56.5 s, with no job rebalanced and no result refused.
