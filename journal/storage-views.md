# One host's view of site storage

**Problem.** A store whose reads returned wrong bytes moved intact files to `quarantine/`, whose size limit then deleted them. A worker
that mounted an old copy of the storage found the marker there, and reported jobs whose packs the site did not have. Reading the code showed
two more cases of the kind: one store's not-found answers proved a loss, and a store on an old copy could seal blocks and give receipts.

## Wrong bytes

| Option | Result |
| --- | --- |
| Move the file after a second store agrees, and move it back if it reads well | Not built. It needs a scrub of the quarantine, and two faulty hosts could still hide a file from a good one |
| Write a note beside the file | Not built. Each check would cost a second request |
| **Never move it. Each store remembers the read that failed, and repeats it in each check** | A repair overwrites the file atomically. A search needs two hosts to report absence, and any store that reads the file wins. `move_blob` is gone |

A check reads only the header, so a store that never tried the corrupt range would keep counting the file. The finder therefore repeats the
read through the other stores, as an ordinary client. That also tells it whether its own host is at fault.

## Old copies

| Option | Result |
| --- | --- |
| A worker reads a store's latest probe once, or every few seconds | Not enough alone. It misses a switch to a copy made since the last probe, and the jobs of that interval are lost |
| A store writes a new probe after each worker's write | Not built. Exact, but it adds two fsyncs or a PUT |
| **A worker reads the probe before each write, and a store opens the files after it** | Two calls to a store. It makes one storage request per file plus one, where the marker checks made two per file |
| A worker with an old copy writes through the stores | Not built. The wrong mount would go unnoticed, and the stores' cores would bound that machine |

Stores have no authority to ask, so they vote. With a plain majority, two stores that restart on an old copy would expel the one that never stopped,
and two stores could only tie. A store that has passed a comparison and still finds its own probe therefore outweighs any number of others.
A store that runs alone is trusted, because one store must be able to serve a site.

| Fault in the first version | Found by | Fix |
| --- | --- | --- |
| A store's upload to a fresh copy was refused by its witness, but the retry found the file in the store's own view and gave a receipt | The simulation's check of R6 | An unconfirmed file is confirmed before a check counts it |
| Stores that were out of service stopped answering each other's comparisons, so a total disagreement would never have ended | Reading, after a change to the dispatcher | That call is answered regardless, with a test |

Every comparison relies on close-to-open consistency, and none has run on real NFS.

## Smaller decisions

| Case | Choice | Alternative |
| --- | --- | --- |
| A pruned campaign's intermediate packs that another site's block reuses | The site that wrote them reads the reusing manifests' footers, wherever those are | Copying the packs to the new owner would send intermediates across links |
| A versioned bucket | Stores delete the versions, and report it if they may not | Refusing the bucket would stop sites that already use one |
| A group's directory without setgid | New entries get their parent's group | A failing `cluster check` would also reject one user with mode 775 and umask 022 |
| Expired credentials | Any exception of boto3 is a storage error, and a refusal reloads the credentials | Listing exception types is what had missed `RuntimeError` |

## Independent review

**A store confirmed files after it had lost its mount.** A worker and its store may share a host. If the mount disappeared after the permit, or changed to a copy of any age,
the worker wrote there and the store found the files, so the job was done without a pack. The worker's second check of the marker had covered the first case.
The simulation missed it because each process has its own mount point. A store now reads its own probe after the files, which adds one request to each confirmation.

These held on real processes, with two stores on one host:

| Fault | Backend | Result |
| --- | --- | --- |
| Unaccepted input packs with one flipped bit at 5 MiB, truncated, or deleted | Filesystem; versioned SeaweedFS | Recomputed, published and verified |
| A published pack with one flipped bit at 6 MiB, also with the second store down | The same | Exported, and overwritten from another site |
| All of `files/` deleted, with the second store down | Filesystem | The published packs were restored |
| Eight pairs of exports to one directory, without `flock` | Filesystem | The directory always had the right bytes. In seven pairs one export failed |

## Races found by shifted timing

Three simulation tests failed after unrelated changes. Each had passed with its one seed.

| Failure | Cause | Fix |
| --- | --- | --- |
| One of three disagreeing stores stayed in service | Losing a comparison lowered a store's vote, so the last store to compare outweighed the other two | A vote does not depend on earlier losses. The cost: a store left running on a fresh copy keeps its vote, and stops the site if it ties with the remaining stores or outweighs them |
| A campaign with two stores and a worker on an old copy missed its deadline | The vote was right. The worker kept its finished jobs for ten heartbeats, as for an unexplained error, while the other worker was idle | Four failures suffice if the worker cannot see a store's probe |
| 400 queued writes took up to 56 s instead of 20, and over 22 s with 6 of 16 seeds | After 5 s in the queue, the reply was `OVERLOADED`. The retry waited for the retry budget, while its permit was unused | "Still queued" is an ordinary reply |

Reading found two more: a pair of outvoted stores returned to service as soon as the winner was down, and a witness that had left service in a tie counted as no witness.

**A store and a worker on one host confirmed each other** on a copy under 5 s old.

| Option | Result |
| --- | --- |
| Ask a witness only if the worker shares the store's host | Not built. Containers hide a shared host, and two hosts can share a wrong endpoint |
| **The store and a witness both open the files, and the witness reads its own probe** | One more request for each file, and one more call for each write |

Afterwards, the 22 tests of `test_site_storage_views.py` and `test_site_storage_overload.py` passed with each of the seeds 0 to 31.

## Confirming a write by listing its directory

fdd384c let a witness list the directory after a failed lookup, which the search for holders had probably cached. A stale
NFS listing could then confirm a deleted file, so it is reverted, with 5a8ec3e and c9a364f. Those commits also merge the
filesystem classes, bound throttled direct reads and make hedging deterministic, which is worth restoring after a review.
