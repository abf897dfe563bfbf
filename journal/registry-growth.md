# Growing a registry from three nodes to five

A site that began with three registry nodes could reach five only by a rebuild. Raft's online changes conflict with R12: grow ABC to ABCDE
while C lags, commit on A, D and E, and restore A and B from old disks; A, B and C are then a quorum of the old membership without that entry.

| Option | Result |
| --- | --- |
| Joint consensus | Fails that schedule. Not built |
| A command stamps each stopped directory, and no node starts until all are stamped | The first plan. It needs a step on every machine, a barrier and a new stamp field, and a disk that dies midway leaves three blank nodes with no way back |
| A generation in each connection's greeting | Peers that omit it, as stores and earlier builds do, need a special case. Not built |
| The cluster file states the membership, and the Raft method's name has its generation | Chosen. The command only edits the file, and no directory changes |

The new nodes start blank, so the existing quorum rule already needs all three old ones for the first election and the first commits:
three voters, or all five. Nodes of different generations drop each other's messages, so no node counts in both. A kill at any step leaves each node in one of them.

Going back is safe while no new node has joined, because every commit then included all three old nodes. The entry that makes a new node a voter is on all three too,
so "the log has a nonce of a non-member" refuses exactly the unsafe returns. A disk that is rolled back past that entry is no voter, and its old generation has no quorum.

The ledger's members stay the first three. Changing them would restart every voting site at once. A leader among the new nodes follows the ledger by RPC, as a site that does not vote does.
The first build let a lone voting site grow too. Its second reader wiped two old nodes, within the budget of five, and the ledger never recovered; that is now refused.
Rows that were spooled before the change stayed on two nodes, which [lost done jobs](bug-grown-registry-loses-done-jobs.md).
