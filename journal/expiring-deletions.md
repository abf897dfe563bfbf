# Deletions on S3 expire at the server

**Problem.** S3 has no rename, so [a deletion could not be staged](store-evidence.md). A store that was suspended after its confirmation deleted up to 64 files of a restored bucket.
No check in the store helps, because the suspension can follow the check. Either the request names nothing that was restored, or the server refuses it.

| Option | Decision, by reasoning |
| --- | --- |
| A key prefix that `cluster restore` advances | No. The restore copies the whole bucket and needs twice its space, every reader needs the current prefix, and a bucket that is restored by other means keeps its prefix |
| A record of each batch in the bucket, at which the restore refuses | No. A full bucket refuses the record, a crashed store's record needs an operator's statement, and a rollback removes it |
| `If-Match` with a nonce in each object | No. The restore would rewrite every object, and servers that ignore the header delete anyway |
| Copy, delete, confirm, delete the copy | No. It is also unsound: another store's listing removes the copy before the delayed deletion arrives |
| **A presigned request whose expiry is fixed before the confirmation** | Yes. No key or format changes, and it also covers a request that a proxy delays, and a key that the new history writes again |

The store reads the server's `Date` header, confirms the history, and signs each deletion as of that date, valid for 10 s. Its own clock takes no part, so stopping or skewing it changes nothing.
`cluster restore` takes a deadline in the same way, and deletes an unused key with it, at once and again after 15 s. The first shows that it has the permission, which a second reader (a model) found unchecked. The server's refusal is the evidence that every earlier deadline has passed.
A server without authentication accepts that deletion, so the restore refuses and names the cause. Its stores still delete, as before.

boto3's `generate_presigned_url` was not used: it signs with the local clock, so a store that is 10 s ahead could never delete. A subclass of its signer takes the time instead.

**Cost.** One listing of one key and one more confirmation for each 64 files, and 15 s for each restore. Deletions have their own threads, because one that waited for uploads would expire.
An expired deletion is repeated like any failed one.

**Limits.** The gateways of one endpoint must agree on the time within 5 s. A bucket that is restored by other means needs the same 15 s after the site has stopped. Only SeaweedFS 4.18 was tested.

**Tests.** The simulated test now models the server's deadline and the restore's wait, and suspends the store after either confirmation. `tests/blobs` checks the signature on SeaweedFS, with and without versioning.
On real processes with SeaweedFS, one run: the stores deleted a pruned campaign's inputs, the restore took 17 s and put back 47 files, and the release verified. No store was suspended in that run.
