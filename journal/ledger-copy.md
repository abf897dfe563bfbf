# How a site follows the ledger, and who proposes moves

## Copying state, not commands

A site works from a copy of the ledger in its own log. The obvious way is to copy each ledger entry and apply the same
rules again. That needs a second path for a site that was cut off for longer than the ledger keeps its log.

Instead each block record carries the sequence of its last change, and the leader commits "all records changed since
my sequence". A snapshot is the same delta from sequence 0, and stores get their deletion facts from the same index.
A site that returns after any time catches up with one entry, and never acts on an intermediate state.

Data comes from the node's own ledger replica, half a round trip after the commit. Whether that is *current* comes
from a separate linearizable read. Contact with the ledger's leader was considered for this and is wrong: a returning
site has contact before it has applied its own fence, and would show revoked jobs as fresh progress.

## Who decides

| Option | Verdict |
| --- | --- |
| A balancer on the ledger's leader | Rejected. It would need every site's lease state to know that a shard is untouched, and that is stale on arrival |
| The idle site steals | Rejected for connected sites: a job can finish between its decision and the commit, and would be voided |
| The owner donates, after committing to refuse outcomes for those blocks | Chosen. One extra local entry, and no done job is ever voided |

Fencing is proposed by either survivor; the expected epochs make the second proposal void.

## Silence

Each leader polls every registry node of the other sites, not only the known leader. Following redirections costs a
2 s timeout for each paused node, which would let one paused leader exceed a `fence_after_s` of 4 s.
Silence is counted only while the third site has been heard without a gap, so a leader that was itself paused or
cut off does not fence anyone when it resumes.
