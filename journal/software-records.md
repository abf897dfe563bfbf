# Storing and comparing software records

Each result names the record of what its attempt read. A record has about 9,000 facts in 90 KiB for an astropy job, most jobs of a
stage share one, and a pipeline that reads an undeclared file for each job has one for each job. The options below were compared by reasoning, not by measurement.

## Where a record lives

| Option | Outcome |
| --- | --- |
| In each completion's rows | 90 KiB in the Raft log for each job of a one-slot worker. Rejected without a trial |
| In a pack of its block | Retention works unchanged, but every block stores every record again, and reuse would copy them |
| In the ledger | Any site can read it, but 10,000 records for each site and stage are a gigabyte of snapshot |
| **A document, listed in the completion and in the manifest's footer** | One copy for each site. Receipts, repair and the release check already expand a manifest into files, so each gained one more kind |

Documents are never deleted, so a pruned campaign's records stay. That costs up to the limit on records, and removes any way for a
reused row to outlive its record.

Nobody repairs a record between its upload and the first completion that names it. A worker therefore remembers an upload only for
one store generation, the same condition under which the leader trusts a pack.

The release lists records in `software.json` and not in its ledger entry, because that entry is in every delta.

## Who confirms a record before reuse

Workers used to report one digest, and the leader compared strings. A record must be evaluated, which reads files.

- One worker, as for external inputs: during a partial upgrade, an outdated one confirms everything, and the fix is silently not applied.
- One worker for each machine: two containers or two `PATH`s on one machine differ, and the leader cannot know it.
- **Every worker**, with one answer cached for 60 s. Hashes are shared within a machine. A worker that hangs stops reuse at its site,
  and `status` names it. Ignoring it after a timeout would be a guess, and rerunning would let one mount discard a survey's results.

Workers alone are not enough. If all of them still have the old copy of a helper module, they confirm the old results of a campaign
whose submitter has edited it. The leader therefore compares each record with the two submissions first.

A wrong first design let `reuse_environments` waive a whole record. Helper modules used to be in the code digest, and are now facts,
so that would have turned an existing campaign file into a waiver for edited code. The two keys now waive disjoint facts.

`submit` asks for a decision if `version` is a stage's only change. Without parsers, an edited helper looked like no change, so `submit`
now reads the source's records when the version and the submitted files both differ.

## Conflicts in `status`

The comparison of external inputs reads accepted manifests, which can be hours late. Here the registry keeps each done block's records in its
state, and a store compares new ones every second. Revoked blocks drop out, so a conflict that a reassignment has removed does not block anything.

## Too many records

The planned limit replaced every further record by one opaque fact. An ordinary pipeline that opens `row.path` would then have published
all but its first 10,000 jobs with no comparison at all. Further results keep their programs, libraries and modules instead.
