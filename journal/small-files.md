# Small files and maintenance (R21)

**Problem.** With [one file for each job](files-per-job.md), one-slot workers still left a file per job and copy for ever. Each upload had its own thread, each election read every file's header, and an idle site listed every block of its storage each minute.

## Files

| Option | Verdict |
| --- | --- |
| Append small files to segments, with one fsync for each batch | Not built. It is the only way to fewer fsyncs than files, but it needs tombstones, compaction and a second directory format, and does nothing for site storage or transfers |
| One `syncfs` for each batch | Rejected by reading: before Linux 5.8 it reports no write error, and it waits for every other writer of the disk |
| **Concatenate at the seal** | Chosen. The manifest already has a pack and an offset for each output, so no format changes, and it works on all three backends |

The concatenation has `pack_copies` before the manifest is stored. The originals are then packs that the manifest omits, which R8 already deletes after the acceptance, so a power loss at any step leaves at worst an unnamed pack.
Any failure seals the block with its originals. A block whose packs have five jobs each is left alone, so workers with many slots pay nothing.
A store remembered every unnamed pack until its campaign ended, which would now have been one for each job. It keeps the latest 200,000.

**Cost.** Each small pack is read, written and deleted once more, and takes its space twice until the acceptance. A successor that reuses part of a block copies its part of a concatenation.

On real processes, one run: 240 one-slot workers finished 6,074 jobs, most with five outputs of 4 kB. After the acceptance their site had 1,878 files, or 0.15 for each job and copy.

## Uploads

One store's write path alone, with 64 concurrent files of 20 kB, one run each on a machine with a load average above 150:

| | CPU-ms for each file on tmpfs | On ext4 | Files/s on ext4 |
| --- | ---: | ---: | ---: |
| A thread for each upload | 0.51 | 1.75 | 311 |
| One thread for each batch | 0.29 | 0.62 | 237 |

I had expected the first fsync of a batch to make the others free. They still took about 4 ms each, so a batch now has a thread for every four files, up to eight.

The simulated overload of the stores then was none: they served all 75 offered jobs/s, so the mutation without backpressure passed. That scenario now makes them twice as slow.

## Maintenance

| Event | Work now | Rejected |
| --- | --- | --- |
| An election | The leader logs the accepted blocks that it has confirmed, with the stores' contents tokens, whenever 64 more are. Its successor checks the others, and all of them if a token differs or a site is drained | Skipping only closed campaigns: the year's campaign is the open one |
| Idle site storage | A block is listed when its facts change, and once more a minute or two later. The scrub finds later writes, and the search for purged files runs every ten minutes instead of every minute | |

**Not done.** A store's restart still changes its token, so the site checks every file, though merged blocks have few. A digest of each block's file names would not show a truncated file, nor a write after the last heartbeat that a rollback undid.
In the simulator an idle store on site storage still makes 3.5 calls a second for R16's marker, probes and generations. 673fd7c made 4.1, of which 0.4 were listings of a very small campaign.
