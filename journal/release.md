# Publishing, exporting and verifying

## Comparing schemas without reading the leaves

Leaves with different schemas must refuse the release, but publication counts towards the makespan and the leaves are
at three sites. Each patch job therefore records a 63-bit hash of its leaf's Arrow schema. Stores read the patch
manifests, which the partition list needs anyway, and one leaf per distinct hash.
Publication compares those Parquet schemas and not the hashes, because `string` and `large_string` hash differently and are one
Parquet type.

## One syncfs, not one fsync per file

An export of Rubin's first year has 540,000 leaves. Seconds to write 5,000 files of 3 kB durably, two runs each:

| Method | Run 1 | Run 2 |
| --- | --- | --- |
| `fsync` each, 1 thread | 3.95 | 11.16 |
| `fsync` each, 16 threads | 4.94 | 6.13 |
| One `syncfs`, 1 thread | 0.37 | 0.46 |
| One `syncfs`, 2 threads (chosen) | 0.34 | 0.38 |

I expected concurrent fsyncs to share journal commits; they gave no consistent gain. The cost of `syncfs` is that it
also waits for other programs' writes to that file system.

## Every byte derives from the root digest

The ownership history is a committed document, and not something that an export writes from the ledger: otherwise it
could be edited without detection. For the same reason `release.json` has no publication time, and `verify` rebuilds
the exclusion list, the partition list and the counts and compares their bytes.

`verify` hashes every file before it parses any Parquet. That reads the manifests twice, but the parser only sees
manifests that match the root digest. Hashing is 9% of the time.

## Measured

1.89M image jobs, 31,880 leaves of 20 rows and 555 blocks, from stores in memory. One run on a machine with a load
average of 13 to 21 on 32 cores:

| Step | Seconds |
| --- | --- |
| Publish, without network | 0.06 |
| Export | 4.7 |
| Verify, 1 process | 9.6 |
| Verify, 4 processes | 4.1 |

Verification spends 30% expanding the plan, 29% on the leaves' footers and 15% on input digests.

On real processes with 150 ms round trips (296,163 image jobs, 5,760 leaves, one run on the same busy machine),
publication took 1.27 s, the export 2.5 s and verification 2.9 s.

## A store that fails during publication

The year took 105 s to publish when a store's machine was lost, against 27 s in an earlier run. That run was not repeated, so the cause
comes from reading: after rereading a file, the check also asked for its second copy at that site, and restored it if its store was silent.
Publication thus included the repair of the whole store, about 4 GB. R10 needs one copy per site, so a store that has read its own copy
now answers at once, and the ordinary repair restores the other. Blocks are also checked while the documents are built, and
documents wait for two sites instead of three. These three changes were not timed separately.

Rereading during the campaign was rejected: R10 wants each file found "during this attempt". The floor is then 2 x 0.9 TB over 1,000 stores,
or 1.8 GB each: 20 s needs 90 MB/s from every store.

`tests/end_to_end/test_publication.py` kills, stops or hangs one of two stores at each of two sites, and allows 20 s. Calls are not hedged. A caller
still waits 2 s or more to find a store silent, successive callers add up, and a hung disk is detected after 10 s.

## One copy per site lost

All three changes above (739cee3) are reverted by 846fb0b, with their test. That test passed, but seeds 322, 366, 480, 501, 732,
733, 802 and 1281, of 1,000, committed a plan or a release that had a single copy at one of its two sites. After the loss of the
other site, one disk would then have held the only copy. Publication therefore waits for the repair of a failed store again.
A faster design must still count two full sites, for example by asking the third site while the second one repairs.
