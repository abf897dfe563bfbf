# The fence timer

## Problem

Silence was measured from the later of two times: the site's last report, and the moment when the third site last became
live. The second term kept a site that had been isolated from fencing others on its return. It also restarted the timer
after every 2 s stall between the survivors and after every failover. With one such event in each `fence_after_s` (six
hours by default), a destroyed site was never fenced.

## Options

Only the last was built; the others were rejected on paper.

| Option | Result |
| --- | --- |
| Use only the age of the last report | When a three-way partition heals, the first two sites to reconnect fence the third at once |
| Skip the timer once the ledger lists the site as silent | Fixes later takeovers, but not the first fence |
| Pause the timer, and let a new leader copy the other survivor's | Lost if both fail over together, as in a nightly restart |
| Commit a wall-clock time to the ledger | Counts the time of a total outage, and compares clocks of different machines |
| Pause the timer, and commit it to the site's log | Kept |

The leader commits one small entry per second of silence, and stops at `fence_after_s`. A failover loses about a second.
A geometric interval would write less, but after an hour it would exceed the time between frequent failovers.

A logged value can be out of date: the site may have returned while this registry was down. Each reply of the third site
has the age of its own latest report, which caps the timer.

## Measured

A real cluster at 150 ms with `fence_after_s = 40`, one site destroyed and a fault every 30 s. At a5ad806 the campaign
did not complete in 240 s. It now completes with 3 s link stalls, with stalls that begin after the fence, and with failovers.
