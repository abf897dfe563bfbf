# Shared filesystems and S3

**Problem.** The sizing guide asked a center for 10 PB of local disks for each output, although each already runs durable storage,
and every byte passed through a store's TLS connection and SHA-256.

## Where the interface goes

| Option | Result |
| --- | --- |
| Implement `Disk` on S3 | Not built. It has positional writes, renames and directory fsyncs |
| Keep each store's index, and refresh it by listing | Not built. Workers write without telling a store, and a few stores would each index tens of millions of files |
| **Six calls by key, and no index for site storage** | A check is a read. Each block has a directory, so deletion lists only the blocks whose facts changed |

Local disks keep their flat directory and group commit, as one extra method of their backend. boto3 was chosen because its credential
chain is what operators expect; blocking calls in threads match the filesystem backends. No other client was tried.

## What the documents and the server say

| Source | Fact | Consequence |
| --- | --- | --- |
| nfs(5) | A failed lookup is cached until the parent's attributes expire | A first not-found is `NOT_VISIBLE`. A miss reopens the parents, which should end the wait early; that is untested |
| rename(2) | On NFS, a rename that fails may have happened | A failed put is repeated, and never deletes its target |
| Lustre, LU-12125 | Renames inside one directory avoid the filesystem-wide lock | Temporary files are beside their targets |
| S3 GetObject | An absent key is 403 without ListBucket | Only the code `NoSuchKey` means absence |
| SeaweedFS 4.18, tested | It stored a PUT whose `x-amz-checksum-crc32` was wrong, and refused a wrong `Content-MD5` | Every PUT and part has an MD5. I had assumed that boto3's default checksum sufficed |

## Who may create the marker

An empty mount point looks like new storage, and a store with a wiped disk cannot tell them apart. So the registry records the URL and whether a marker
has existed. The same record refuses a changed setting. A migration was not built: a half-copied tree with a marker would prove false losses.

The simulation found three faults in the first version.

| Seed | Fault | Fix |
| --- | --- | --- |
| 55 | The leader chose one store to create the marker. Its filesystem was unmounted, and a block was accepted with a copy on the mount point | A store creates it only after seeing another host's probe. That also removed the leader's timer |
| 55, again | A writer's cache of durable directories outlived a restore of the filesystem, so a new parent was not fsynced | A flag file in each directory |
| 6 | The periodic listing was never started, so deletions that a power loss undid were not repeated | It is started |

A site whose stores all run on one host can still initialize a bare mount point, if the URL names the mount point itself.

## Cost

CPU milliseconds for one 20 MB file on ext4, three rounds of ten files, at a load average above 100 on 32 cores. One SHA-256 pass took 16 to 19.

| Pages after the fsync | Write | First read | Later reads |
| --- | --- | --- | --- |
| Dropped, as on a store's disk | 58, 44, 27 | 49, 42, 29 | 5, 5, 5 |
| **Kept** | 61, 68, 59 | 7, 6, 5 | 7, 6, 5 |

The sums differ by less than the noise. Keeping them saves a read from the device. Direct access adds no SHA-256 pass and no copy.

800 images of 20 MB with all sites on shared storage took 340 s in one run, at low priority under a load of 115 to 160, before pages were kept. Workers used
549 CPU-seconds, without an input cache, and stores 260, with 12 GB crossing links. The targets are 60 s and 400. A handoff into site storage is still written twice,
because pieces are assembled on the store's disk.

Later changes: [one host's view](storage-views.md) and [overload](storage-overload.md).

## Left

- A store's restart makes the registry read the header of every file at the site, because the store may have found damage just before it stopped.
- Nothing has run on real NFS, Lustre or Amazon S3.
