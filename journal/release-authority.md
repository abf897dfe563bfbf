# Who computes the root digest

The operator's process built the release's documents, and the ledger committed the digest that it sent. A fenced site's
key published 32 zero bytes, which left the campaign neither exportable nor cancellable.

| Option | Result |
| --- | --- |
| The leader recomputes the digest from the request | Accepts a consistent digest over missing or wrong documents |
| The leader also rebuilds the documents | The partition list needs every patch manifest, and the schema needs pyarrow, which registries avoid |
| A store rebuilds them, and the leader compares | Sound, but reads every patch manifest twice, and must tolerate an audit log that grew in between |
| The request has no digest; a store builds the release from the leader's records | Chosen. The work moves instead of doubling, and there is nothing to compare |

A store already builds every manifest, so this trusts no new role.

The only new cost is sending the records to a store instead of to the operator. With generated records of a year's size
(60,000 blocks, 1.8M leaves), three runs on a shared 32-core machine:

| Step | Where | Seconds |
| --- | --- | --- |
| Encode 7.4 MB of records | Leader | 0.020 to 0.024 |
| Decode them | Store | 0.43 to 0.56 |
| Ownership and operations | Store, in a thread | 0.02 to 0.03 |
| Partition list | Store, in a thread | 0.77 to 0.80 |
| Root digest | Store, in a thread | 0.26 to 0.36 |

A whole year's publication was not timed again.

## Exports without a shared lock

Exports shared one staging directory under `flock` on a directory, which NFS keeps local to each client. Locking a
regular file fixes the usual mount, but not `nolock` or Lustre's `localflock`. So safety no longer depends on the lock:
each export has its own directory, a leftover is renamed before it is deleted, and a writer never recreates its root.
