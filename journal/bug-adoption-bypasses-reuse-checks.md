# A repeated stage adopted rejected pixels, or reused other ones than its first instance

Two independent testers (models), of campaigns and of records, found three cases on real processes. Every release passed `verify`.

| Trigger | Effect |
| --- | --- |
| `[[rerun]]` names the second instance | The dry run said that 24 jobs run. None did: the block adopted the first instance's reused rows |
| `pipeline update` removes `reuse_versions` after the first instance is accepted | The second instance adopted the old version's pixels |
| Only the first instance runs again, here for a new `input_margin_arcsec` | The second was reused, so 32 of 32 images had two versions, and `rerun_job_counts` was 0 |

## Cause

A second instance had two independent sources. Reuse applied the rules and ignored the first instance, and adoption did the reverse. The dry run was a third implementation, which knew of neither adoption nor inherited exclusions.

## Options

| Option | Verdict |
| --- | --- |
| Apply the second instance's rules to the rows that it adopts | Its jobs would run again while the first instance publishes tables of the rejected pixels: two versions again |
| Never reuse a second instance, and always adopt | One source only, but every successor would copy all pixels, even if nothing changed |
| The first instance decides | Chosen |

## Fix

- A rule for any instance applies to all. Later relatives inherit it under the first instance's name too, and apply it to a campaign that had ignored it.
- A second instance reuses a row only if every output has the digest of the first instance's accepted row. The store has that manifest among the block's inputs.
- An update's waivers are checked for the stage that each unaccepted stage repeats.
- Found by reading: an adoption checks no software record, so an update could also remove `reuse_environments` or `unchecked_inputs` without effect. Reused rows are now adopted only while those keys are the same in all of the campaign's versions.
- The dry run derives a second instance's outcomes from the first one's, and counts adopted jobs. If a source ran the second instance again, it cannot compare the digests, and says "unverified".

## Cost

A rule for the second instance runs the first one again too, once for both. If a source's two instances differ, a successor runs the readers of those images again. A match reads one more manifest.

## Tests

`tests/simulation/test_repeated_reuse.py` and `tests/successors/test_repeats.py` compare the rows with the dry run. `tests/client/test_reuse_review.py` has the waiver.
The simulation's invariant for repeated stages took any attempt of the second instance for a job that ran again. It now requires the first instance's bytes of a reused one.
