# Leads that have no test yet

Independent testers (models) and the authors of the fixes found these by reading, or saw them once. Reproduce one before fixing it, and delete it here.

## Possibly wrong results

- An excluded exposure whose id, pointing and time all change loses its exclusion, if no unique text identifies it.
- If `jobs exclude --exposure` in a cone trial meets one done image, the full successor's dry run schedules the exposure's other images without a refusal (seen once).
- Rows: a lost row within 1 arcsecond of another object counts as matched. `verify` does not repeat the comparison.
- Tables: a footprint after row 1,000 of an unrecognised column; a missing header above rows of only text; a first row such as `min,` that is taken for units.
- Signals: short writes on aarch64; shortened `readv` and `recvmsg`; an untraced function with its own handler.
- Reads: a probe through a link inside a FUSE or overlay image; a reverted overwrite with equal size and mtime during a new hard link; an ELF file on tmpfs that changes through `mmap`;
  the pipeline's absolute path in a parameter; a lock of mode 0600 without "lock" in its name; a directory that is swapped back and then gains an entry.
- A pipeline's file that both submissions omit, and that equals a private one at one site only, is not compared with a reused result's plain digest.
- A private file of the pipeline that `submit` omits, such as a log or one over 64 MiB, has a plain digest. So has a world-readable one in a private Python prefix's `lib` or `bin`.
- A successor that accepts earlier records publishes their plain digests of group-readable files again (seen once).
- Two ledger histories that both ended under an earlier release, one of them compacted there, have only their terms compared.
- A diverged site that does not vote may give receipts for 30 s after a peer's election.
- `cluster restore` looks only for manifests when it counts lost blocks.

## Stalls and wrong answers of commands

- A release's audit log can lack an action that another site committed just before `release publish`, probably because `publish_release` confirms its ledger copy only for an incomplete campaign (seen once, with `retire_site`).
- Kept intermediates that have lost every copy are not reported, and those that another site has lost still count as kept.
- `submit --dry-run` counts jobs as reused whose kept outputs a site's stores have lost.
- On site storage, a new leader drops kept outputs only once a probe write fails. A rebuilt site there may never prove the loss of over 100,000 intermediates.
- On one or two cores, `submit` directly after `cluster up` gave up while the cluster formed (four of four runs). A forming node also answered `status` with "method is not registered".
- After a fence ends, the site's leader can warn that a revoked block "lost every copy of some rows" (four times in a year on 260 machines).
- In the year on 260 machines, a killed leader's successor led after 2.6 s, in both runs. The promise is 2 s.
- A leader whose event loop is blocked keeps its term for up to 15 s while another of its threads computes (reproduced with the keepalive process alone). A killed keepalive process is not restarted.
- Seals and handoffs report a rejected request, but retry it for ever. A `Reassign` of about a million blocks would exceed a log entry's 32 MiB. Unsent replies escape a store's admission.
- A successor that adds a reader of a reused catalog passes it `BYTE_STREAM_SPLIT` leaves, which fastparquet refuses.
- A store whose slow fsyncs overlap counts as busy, not hung. `status` does not name slow registry disks.
- `verify_files` retries for ever if a file cannot be quarantined.
- Jobs that update a scratch database of their own import conflict, and need `unchecked_inputs`.
- Two logins with different `LANG` can refuse a release. HTCondor pilots lose exported shell functions. The table reader refuses `key,value` above `filter,g`.
- If the cluster's directory is also the pipeline's, `submit` records its certificates and seeds, so a repeated `submit` is refused once they change (seen in the golden generator).

## Tests that became weaker

`tests/golden/test_upgrade.py` publishes version 5 with `--allow-mixed-software`, because its records describe another machine.
