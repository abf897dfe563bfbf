# Counting dropped rows and exclusions

A pipeline that returned radians published an empty catalog that verified: every row lay outside its patch, and nothing
counted them. With five of six images excluded, `status` showed only 100%. `jobs exclude` of a done job exited with 0,
and the release's audit log claimed one excluded job. The options below were compared by reasoning, not by measurement.

## Where the count lives

| Option | Result |
| --- | --- |
| A field in the fixed-width patch record | A block can mix completions from before and after an upgrade, so merging would need two record types and a conversion |
| A total per completion | Wrong when a speculative copy wins only some of its jobs |
| A list appended to `Rows` | Chosen. Version 1 decodes to an empty list, which becomes nulls in the manifest. Image completions grow by one byte |

A seal keeps the known sum and whether it is complete. Users see null for an incomplete total, while the refusal still
works from the known part.

## When dropping is a fault

A job that returns every source of its images drops most of them, because an image overlaps 6 to 10 patches. In a
sparse catalog most patches then lose *all* their rows.

| Rule | Result |
| --- | --- |
| Fail a job that loses every row | Fails correct patches that have only border rows |
| Warn when most patches lose every row | True of any sparse catalog |
| Warn while no row has been kept | The first idea. But radians near ra = dec = 0 stay inside their patch, so one patch of a wide survey would end the warning |
| Warn when fewer than 1 row in 10,000 is kept, after 32 emptied patches | Chosen. A 0.22 degree detector overlaps about 1,000 patches at the largest order, 13 |

The ratio is an estimate, so it only warns. A catalog with no kept row is refused. Publication later judged [counts](bug-mostly-empty-release.md), and now [matches positions](row-accounting.md).

## What an exclusion did

An exclusion is a request that races with attempts (R3), so no count taken by the command can be final.

| Option | Result |
| --- | --- |
| Record only the jobs that are not done | Needed, but misses the race and a silent owner |
| Refuse results for excluded jobs | A cut-off owner does not know of the exclusion, and P1 protects what it acknowledged |
| Read the manifests at publication | Excluding one detector names every image block, and `audit` would need the same reads |
| The seal lists the jobs that operators excluded | Chosen. It is no larger than the requests, which the ledger has already |

A done but unaccepted job used to be recorded too, in case its result was revoked. That was given up: a command that
reports a failure should leave no effect that appears weeks later.
