# A successor lost the exclusion of an exposure

Two independent testers (models), of campaigns and of suspected bugs, had a successor publish an exposure that the operator had excluded. `submit` printed no warning.

| Case | Cause |
| --- | --- |
| `jobs exclude --exposure 1` in a trial whose cone had one of its four detectors. The successor has no cone, and excluded only that one | An exclusion stores jobs. All of them had a job with the same key, so nothing looked for further images |
| The table renumbers the exposure, and corrects its pointing by 2 arcminutes. `mjd` and `path` stay | Only a pointing within 1 arcminute made an added exposure a candidate. This was a recorded limit |

## Fix

If all earlier jobs of an exposure are excluded, by any number of commands, its further images count as changed jobs. `submit` then refuses until `keep_exclusions` decides.
That includes a table with a row for each image, which was exempt. Extending the exclusion silently would be wrong for an operator who meant the one detector in the cone, and it cannot be undone.

An excluded exposure whose id is gone is refused as ambiguous if an added exposure

- has its time within a minute;
- alone has one of its row's texts, such as a path; or
- matches no earlier exposure, while another added one has exactly the pointing and time of a removed one, which shows a renumbering.

Refusing whenever an excluded row is removed and any row is added would cover everything, but that is the ordinary successor, which vetoes some exposures and adds others.
Numbers other than the time are no evidence, since a seeing or an airmass repeats by chance.

Found by reading: the search for replacements took images outside the new plan's cone for jobs. It also skipped each block whose images all had a job, which hid that an exposure across two blocks was wholly excluded.

## Tables without times

Nothing identified an exposure whose id and pointing both change, in a table without times or a text of its own. `submit` cannot know there, so any added exposure is now a candidate if its time or the excluded one's is unknown.
Such a successor, if it also removes an excluded row, needs `keep_exclusions = "unchanged"`. `test_removed_image_needs_no_decision` had exactly those rows, so that case now expects the refusal.

The first version broke `test_renumbered_exposure_outside_an_intermediate_cone_is_refused`: a trial on another cone now had an ambiguity too, which passed for a decision about the exposure. For a plan with a cone, only one with evidence does.

An exposure whose time also changes by over a minute still counts as another one.

## Cost

A successor that drops an excluded exposure and adds the one taken within a minute of it needs `keep_exclusions = "unchanged"`. If an excluded row is removed and others are added, `submit` decodes the new table once more.

## Test

`tests/client/test_carried_exclusions.py`.
