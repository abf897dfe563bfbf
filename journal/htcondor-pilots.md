# HTCondor pilots

`PilotPool` needs three calls of a batch system: list, submit and stop. HTCondor's states are translated to Slurm's, so the backoff exists once.

| Draining a pilot | Result |
| --- | --- |
| `condor_rm` with a graceful removal | The machine caps the wait, by default at 10 minutes, which would kill longer jobs. Kept only for a person's `condor_rm` and for evictions |
| A periodic expression for the time limit | The same cap. Not built |
| The pilot's script watches its own clock and a marker file | Chosen. The log directory is shared already, and Slurm's pool had the markers |

An ended job leaves the queue at once, so a pilot that failed between two polls would have counted as not yet listed, for an hour. `leave_in_queue` keeps it for 10 minutes; `condor_history` would read the whole file at each poll.
The worker's arguments are in a script, because a submit file expands `$(...)` and has its own quoting.

Debian 12 has no HTCondor, and conda-forge's has no daemons. The test ran on Debian 13's 23.9.6, unpacked beside the system, in a user namespace because HTCondor runs no job as root. It skips elsewhere.
