# 3.8: an exclusion vanished when its job's key changed

**Found by** independent testers (models) of successors and of operations.

**How it showed.** A successor published vetoed images without a warning: after detectors were renamed, or with an unchanged table whose
first-release plan had called an image `500/3`. Unit tests confirmed the leads: another `patch_order`, ids that become text, another id column,
and a real camera in place of `detector_size_deg`.

**Cause.** `carry_exclusions` took every job that `PlanMatcher` could not pair for removed.

**Fix.** `client/renamed_jobs.py` searches the new plan's unpaired jobs for a replacement. An exclusion is dropped only if there is no candidate.

| Evidence | Effect |
| --- | --- |
| Equal id and detector, ignoring letter case and number format; or an equal row that contains the old id | Carried over like a paired job |
| The whole exposure was excluded, or the new patch overlaps only excluded ones | Counts as changed, so `keep_exclusions` decides |
| Other new detectors of the exposure, a new id within 1 arcminute and 1 hour, or a larger patch | Refused, even with `true` |

**Wrong guesses.** Refusing every unpaired exclusion would refuse the documented veto, which also removes the row. Excluding by position alone would
lose a good exposure of the same field. A first version examined only unpaired jobs, so a camera with a detector `0` kept one exclusion per exposure.

**Limit.** An exposure whose id and pointing both change could not be told from a removal and an addition. See bug-successor-loses-exposure-exclusion.md.

**Test.** `tests/client/test_carried_exclusions.py`. **Cost.** Replacing an excluded exposure by another of the same field, in a table without times, needs `"unchanged"`.

**A gap in the first fix**, found by an independent tester (a model) of reuse: ids 1 to 6 became 0 to 5, and the excluded exposure 6 was published.
Only ids that the earlier plan lacked were candidates. Ids whose pointing moved by over 1 arcminute now are too, so `submit` refuses.
An excluded id that both plans have still counts as a changed job, so `keep_exclusions = true` follows the id and not the pointing.
