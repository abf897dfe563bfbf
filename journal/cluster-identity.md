# Cluster identity

## Problem

One registry node of nine started on its backup from a rehearsal of the same cluster. Its certificates were valid and its term
was higher, so it won the ledger's election, and its snapshot made all three sites delete a published release. Nothing stored the
Raft membership either, and two processes could share a directory.

## Where the id is checked

| Option | Result |
| --- | --- |
| In Raft messages only | Not built. Foreign stores and workers of an earlier cluster would still be served |
| Once per connection, closing on a mismatch | Not built. Empty nodes and workers learn the id over connections that are already open, and a foreign node must still be able to ask who is right |
| A `HELLO` frame when the sender's id changes, compared at each request | Chosen. It shares a TLS record with the next frame, so it adds no round trip. The simulated network runs the same `Admission` |

CPU time of both ends together, in three alternating runs on a heavily loaded machine, shows no difference beyond the noise:

| Build | Connection and first call | Later call |
| --- | --- | --- |
| a5ad806 | 12.0 to 13.1 ms | 28 to 38 µs |
| With `HELLO` | 12.4 to 13.4 ms | 34 to 37 µs |

A refusal is `UNREACHABLE`, because every caller already routes around a node that is down. Reading that code showed an older
stall: a node that listened but had not started answered `UNAVAILABLE`, on which `LeaderClient` keeps its target.

A worker cannot adopt the first id that it sees, since the first node that it dials may be the foreign one. It adopts the id of
the first leader that serves it. It has no lease before that, so it has written nothing.

## Who exits

Learning an id needs f+1 nodes of one site. The same evidence is too little for exiting: two foreign directories at a site of
three would stop the healthy third node and all stores. Exiting therefore needs such majorities at two sites. Safety does not
depend on the exit.

A membership check against the node's own stamp is not enough. Added and wiped nodes have no stamp, so they also compare the
cluster file with the stamps from which they learn the id.

## The stamp

The `corrupt_disk` fault inverts a byte of every file, and a node must recover unaided. Peers cannot repair a stamp, since only
the stamp says who the peers are. So it has four checksummed copies, and a running node rewrites it.

## Stamping the first release's directories

Each stopped machine must compute the same id alone.

| Source | Result |
| --- | --- |
| An argument | One typing error splits the cluster |
| The first ledger entry | Compaction removes it, and stores never had it |
| The three CAs' public keys | Chosen |

Two clusters of the first release that share their CAs get the same id, so stamping an old rehearsal's backup would bring the
fault back. `cluster upgrade` leaves a marker beside each directory, and refuses a second unstamped one there. A foreign
directory that is already in place at the first upgrade is detected [by its ledger](bug-foreign-directory-at-upgrade.md).

## A restored site

Peers ordered a site's reports by its leader's term, which a restore lowers. Ordering them by arrival would let a deposed leader
replace its successor's report. Versions now order only reports that were heard within 2 s of each other.
