# A store's directory was full at 3.6M files

**Problem.** All of a store's files shared `files/`, so that one fsync committed a whole batch. Default ext4 refuses the 3,617,141st such name with `ENOSPC`, with free space and inodes.

| Option | Decision |
| --- | --- |
| Subdirectories by digest | No: one directory fsync for each file of a batch. Not timed |
| `files/CAMPAIGN/BLOCK/`, as on site storage | No: many stores have a few files of each block, and the empty directories would need deleting |
| Numbered directories, filled in turn | No: the best bound and one fsync, but a file's path is then known only from a listing, which R22 does not trust |
| 4,096 subdirectories by block, for all files | Written first, and dropped: every store would migrate, and scripts that list a small store's `files/` would silently find nothing |
| 50,000 files in `files/`, the others in 4,096 subdirectories by block | Yes: small stores keep their layout and their single fsync, and a file has two possible paths |

**Migration.** A start moves the files beyond the limit. Each subdirectory is durable before the first rename into it, and each rename is atomic, so every interruption leaves each file at one of its two paths.
A file that cannot move stays and is served: a full disk or a full directory refuses the `mkdir`, and a store that waited for space could never delete anything.

On a default 4 GiB ext4 image, with hard links for files and the store's own code, a flat directory was full at 3,547,597 names. The migration took 367 s, once, on a machine with a load average near 50.
600,000 more files then fitted, and the largest directory had 50,000. The store serves nothing during the migration.

**Shared filesystems** already had a directory for each block, but nothing bounded a block. Splitting those by digest would multiply the directories of every small block, and would need a migration under
running workers. A plan now has at most 1,000,000 jobs in a block, each of which adds at most two packs for each attempt that reaches the storage. The same limit bounds a store's subdirectory.
