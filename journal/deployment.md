# Deployment with one command per machine

## Which registry nodes may start non-blank

R12.6 requires a wiped or replaced registry node to start blank. `cluster init` used to write the non-blank directories
into `data/` beside the cluster file. That is unsafe as soon as machines are provisioned by copying the directory: the
replacement receives the same copy and votes with an empty log.

| Option | Result |
| --- | --- |
| `cluster up` moves the directory, so that it is used once | Rejected unbuilt. It consumes only the local copy, and the next provisioning run restores it |
| A `--bootstrap` flag on the first start | Rejected unbuilt. It would stay in the script or the systemd unit |
| An expiry time on the directories | Rejected unbuilt. A wipe before the expiry is unsafe, and safety would depend on clocks |
| An operator command that initializes running nodes | Rejected unbuilt. It is safe, but adds an ordered step |
| The directory is a seed, installed only if no registry node has started | Built |

A node is `empty`, `prepared` (a durable marker) or `started` (it has Raft directories). An empty node becomes prepared
when all other registry nodes have answered and none has started; if one has, it starts blank. A prepared node installs
the seed when all are prepared or one has started.

**Safety.** Suppose a node is wiped at time t and later becomes prepared. Each peer answered after t that it had not
started. Unless that peer also lost its disk, it ran no Raft before t, so the wiped node's old incarnation gave it no
vote and no acknowledgement. A promise can thus be forgotten only if every node that ever started loses its disk, which
leaves nobody who relied on it. Asking all three sites matters: a site that loses all its disks must not return to the
ledger as a voter.

**Why two phases.** With one, the first node to see all peers would start, and every later one would see it and start
blank, which leaves no quorum.

**Price.** The first start waits for all registry nodes. `cluster check` and the logs name the missing ones. The testbed
renames the seeds into place, so the seeded simulation and the fault runs do not cover this protocol;
`tests/deploy/test_formation.py` does, with power losses and wipes.

## Finding the supervisor

A pid file can name a reused pid, and a lock file disappears with a wiped data directory or a cleaned `/dev/shm`. The
supervisor instead binds an abstract Unix socket, which exists exactly as long as the process. `cluster down` sends a
request to it and never signals a pid. The children belong to the watchdog process group that the testbed already used.

## Measurements

All are from a wheel installed by pip, on a 32-core machine that other work kept at a load average of 30 to 50.

| Case | Result |
| --- | --- |
| `cluster up` pinned to one core, 1,000 nodes in the file, one store and one worker | 0.63 s, one run |
| The idle supervisor | 38 MB, and 0.05 CPU-seconds in 20 s |
| `cluster check --samples 0`, 1,000 TLS listeners in three processes on loopback | 6.8, 7.0 and 7.2 s; handshakes take 3.7 s in a profile |
| The link measurements, with `--samples 1` | About 4.5 s more, one run |
| `status` | 0.36 to 0.40 s, five runs |

The first `cluster check` timed its calls while 256 handshakes were in progress, and reported median round trips of 64
to 143 ms on loopback. It now connects first and then sends one timed call every 2 ms, which gives 0.9 to 1.2 ms and
costs 0.5 s.

`status` took 1.06 s while it imported numpy in an environment without bytecode: uv compiles none by default, and
`PYTHONDONTWRITEBYTECODE` was set. The two causes were not timed separately. Of the remaining time, typer and the
pydantic that it loads take 0.17 s.

## Slurm pilots

The pool keeps no state file: `squeue` lists the pilots by job name. `sbatch --signal` drains a pilot even if the pool's
command has died.

One run used Slurm 22.05, a running campaign, two pilots with a 2-minute limit and `--drain-seconds 20`. All six pilots
of three generations ended as `COMPLETED` before the limit, and no job failed. Pilots with an unwritable log failed at
once, and the pool then submitted a single one after 10 s.

That run showed a wrong assumption. The pool counted a pilot as draining from the earliest time at which Slurm may
signal it, but the signal came 36 to 56 s later, and `--count 0` waited 48 s for it. The pool now signals every pilot
that it counts as draining.
