# A move for memory or cores revoked done jobs (1.17, partly fixed)

**Found by** two independent testers (models), on known limits and on operations.

**Symptom.** An operator paused a campaign, stopped a site's pilot and restarted its registry nodes one at a time. A one-core worker remained.
After 30 s the site gave away its blocks, and its done jobs fell from 34 to 15. Without any fault, 12 to 14 done jobs were revoked 30 s after other
jobs of their blocks had outgrown the site's memory.

**Cause.** The move ignored pauses. Its timeout was 30 s if the leader had seen no fitting worker, which a new leader cannot know. It was also
proposed without `PendingReassignment`, so a job could be done while the proposal was in flight.

**Fix.** A started block now waits as long as at a site without workers: twice `fence_after_s`, 12 hours by default, during which `status` has a critical
problem. A pause or a failover restarts that timeout. Only unstarted blocks move sooner, after the site has committed to refusing their outcomes.

A first version also doubled the timeout for each unstarted border block that left, because its readers, which stay, counted as moved.

**Tests.** The three tests of oversized jobs in `tests/registry/test_reassignment.py`. `test_time_limits.py` had required a block with 99 done jobs
to move after one `fence_after_s`; it now waits for two.

**Cost.** If a started block has a job that no worker of its site will ever fit, an unattended campaign waits 12 hours instead of 30 s.

## What remains open

If nobody acts before the timeout, those done jobs still run again. These designs were traced through the code:

| Design | Obstacle |
| --- | --- |
| Copy the done rows and packs to the new owner | The release would have results of a revoked epoch, which P2 forbids. Relabelling them was tried (below) |
| Move only the remaining jobs | The plan fixes the blocks, and each has one owner, epoch and manifest |
| Let another site's workers run them under the owner's epoch | It keeps every promise, but needs leases, reports and pack writes across sites, a site for each row, and a new release format |
| Let the new owner reuse the done results, as a successor does | Reuse reads accepted manifests with a receipt, and a partly done block has neither |
| Report no job as done until its whole block is | It only hides the count: the same jobs run again |
| Never move a started block | An unattended campaign never ends, and the only way to move the block, a fence, revokes all of the site's unaccepted jobs |

Two cheaper designs were later run on the bug's script, with real processes, and neither was kept:

| Design | Result |
| --- | --- |
| Never move a started block (the move was removed) | No job was revoked, but the campaign stopped with 37 of 92 jobs accepted. That breaks the promise that such a job moves |
| Start a block only where `max_memory_gb` fits (emulated with `memory_gb = max_memory_gb`) | No job was revoked and the campaign completed, but the small site ran none of the 92 jobs. It would idle even if no job outgrew it, and jobs that outgrow a time limit would still move |

Copying was then prototyped in the simulator, where the unchanged move revoked 14 done jobs. The old owner's leader read their packs, stored them at the new owner under the next epoch,
and committed the relabelled completions there after the move. The prototype called the other leader directly, without a protocol.

| Case | Result |
| --- | --- |
| No fault | All 14 results were kept, and the release verified. But the done count still fell by 11 to 13 between the move and the commits, and 14 jobs counted as refused |
| Provenance | The manifest named the new site and epoch for rows that a worker of the old site had computed |
| The old owner's leader loses power just after the move | No result was kept: the move closes the block's progress, so its successor has nothing to send |

A correct version needs the new owner to commit the rows before the move, a state in which a started block refuses outcomes, and a site and epoch for each row in the manifest.
That changes the registry's entries, the release format and P2. Time ran out for building and testing it, and the prototype was discarded.

## A design that keeps P2 and R7 (not built)

The earlier attempts moved rows. Moving a *manifest* reuses the handoff and R17, and needs no commit at the new owner before the move.

1. The owner commits `PendingReassignment` for the started block, with its done jobs fixed. From then on it refuses the block's outcomes, so a new leader can resume here.
2. A store builds a partial manifest of those jobs. The owner offers it like a sealed block, with every pack that a reader or the release needs, and gets the recipient's receipt.
3. `Move` carries that manifest and receipt. The ledger raises the epoch as always, and records the manifest as *carried*. The move is void without the recipient's receipt.
4. Before it leases a job, the new owner adopts the carried rows as completions of the new epoch, as a successor does. A patch job also needs equal input digests, because R7 may have revoked its inputs.
5. R8 keeps a carried manifest's packs until the block is accepted, and afterwards those that its accepted manifest names. R9 counts the carried jobs until the new owner reports its own count.

No outcome of the old epoch is committed after the move, and each job still has one accepted result. A fence carries nothing, as today.

| What it needs | Why it is not small |
| --- | --- |
| Partial manifests | Reuse indexes a source's table by job, and sealing requires every job |
| A site for each row | `ManifestHeader.site` labels all rows. The prototype's wrong provenance would return, and software is compared within a site, so another site's rows would refuse the release |
| Retention by name below the current epoch | A store deletes by `Retention.epoch` alone until the block has a seal. A file that was once deletable must never be needed again (R17.8), so the exception must arrive in the same update |
| New checks | The simulation's and the history checker's P2 require each released row to have been reported under the accepted epoch |

It was not built, because it changes the manifest, retention and reuse at once, and a mistake there deletes accepted data, while this bug only repeats work.
Adoption by a repeated stage needs steps 4 and 5 too, so it should follow that.

## A design without changes to retention (not built)

The recipient's stores copy the done jobs' packs under the next epoch, which no rule deletes, and its log *stages* the relabelled completions. Only then does the owner propose the move.
The recipient reports the staged jobs under that epoch in advance, so the done count never falls, and commits them as ordinary completions once it owns the block and can read its inputs.

The ledger and R8 stay as they are. But staged rows need compaction, spooling and repair, and each row and software use needs its own site and epoch.
Without those, two sites' software in one block would refuse the release, which is worse than repeating the jobs. P2 and both of its checkers change too. The estimate was 400 lines.

## Schema conflicts

Patch jobs that were done with a catalog schema that did not become the campaign's also still run again. Carrying cannot help: their leaves cannot be in the release.
Filling a missing column with nulls would keep them, but would publish a pipeline's mistake silently. Holding patch jobs until the ledger has a schema breaks P3 ([options](catalog-schemas.md)).

A drained site without workers had the same cause, and now [keeps its partly done blocks](bug-drain-without-workers.md).
