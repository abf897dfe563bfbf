# A relayed report looked newer than it was

Leaders relay each other's reports with an age. A suspension stops the relay's monotonic clock, so after 4.7 s of one it passed on a destroyed
site's last report as under 1 s old, and a third site showed that site as live for another second (seed 3,020,002). It could also have offered it blocks.

| Option | Result |
| --- | --- |
| Wall-clock times in reports | Needs synchronised clocks, which nothing else does. Not built |
| Count only direct reports as fresh | A site that only a third one hears would be stale, though it works. Not built |
| Echo the observer's report version through the relay | Sound, but four polls and two round trips exceed the 2 s limit. Not built |
| Trust a version that the relay's previous reply lacked | The report may have waited in the relay's socket during the suspension. Not built |
| Read the relay's clock in every reply | Chosen |

A stopped clock only loses time. So a reading from before the relay asked for the report, with the local time at which that poll was sent, bounds the
report's age from above. Without such a reading, as in a term's first poll, a relayed report that claims to be fresh is ignored until the next one.
The fence timer keeps the stated age, which errs towards waiting.
