# External inputs

## Problem

Provenance ended at the exposure table. Its checksums were never compared with a file, and nothing recorded which flat a job had read.

## Options

They were compared on paper; the cost of hashing was not measured on a parallel filesystem.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Who declares a file | A call such as `job.declare(path)`: commands and batches would each need another mechanism, and each child process would hash a shared flat again | Path templates in the stage's table. They are part of its fingerprint |
| When it is hashed | With the lease: a job may start minutes later, and no slot would account for the time | In the job's slot, just before the call, which also leaves the file in the page cache. It is examined again afterwards |
| Where it is recorded | A file table in the manifest's header: every raw file is distinct, so the footer would grow with the jobs | Three columns for each name. A reused row carries them unchanged |
| How readers are found | An index from files to jobs, with 415M entries to keep consistent with revocations | Stores read the one column of each accepted manifest |

A hard link changes a file's `ctime`, and pipelines do link their inputs. So `ctime` invalidates a cached digest, but does not fail a running job.

A fingerprint covers the path and the table's checksum, but not a file's present contents. Checking those would read every raw file again to reuse its result.
