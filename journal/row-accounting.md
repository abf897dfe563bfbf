# Accounting for dropped rows

## Problem

Three verified releases were wrong without a message. Pointings 90 arcseconds off lost sources to patches that did not read their image.
Three patches without a WCS returned rows at (0, 0), and were published as empty. Two patches measured one star on both sides of their border, and both kept it.
Publication saw only [counts](dropped-rows.md), to which [four](bug-mostly-empty-release.md) [fixes](bug-positions-in-another-unit.md) [had](bug-target-list-in-radians.md)
[added](bug-excluded-patch-counts-as-lost-rows.md) a heuristic each. No count can show 5 lost rows among 200,000 that are rightly dropped.

## What to compare

All but the last were rejected on paper.

| Option | Verdict |
| --- | --- |
| A count and a hash for each pair of patches | A job returns a subset of its neighbour's rows, and sums cannot test for a subset |
| The worker compares dropped rows with its images' footprints | A row off the footprint is usually published anyway, and in a deep field a lost row lies on some other image |
| A random sample of the sky | Misses a loss of a few rows |
| All dropped positions, in a pack | Exact, but a hidden output in every path of sealing, reuse and retention, with up to 30 positions for each published row |
| Up to 4,096 dropped positions in the job's row, matched with the owners' leaves | Chosen |

Above that number, a job records one row of each other patch, and then those nearest to its own. A loss starts at the border of a patch that reads the image,
so a denser table needs a narrower strip. The other rows are reported as not checked.

## Which unmatched rows are lost

My first guess was all of them. But examples/swarp, whose catalog equals one mosaic's, has 141 unmatched rows among 11,919 dropped: stars that the edge of a stack cuts,
and noise in its shallower corners. That is 1.2%, and a pointing error of 90 arcseconds loses 0.3%, so no threshold separates them. Nor does requiring two jobs
to agree, because two stacks can end on the same pixel.

What separates them is the inputs. A pipeline that copies sources never disagrees with an owner that read the same images; one that measures soon does.

| Unmatched row | Verdict |
| --- | --- |
| The owner did not read the job's nearest image, or has no job | Lost |
| The owner read it, but not another image within 300 arcseconds | Lost, unless the table is *measured*: some row differs although no unread image is that near, or over 1 in 11 matches is inexact |
| The owner read every image near it | The owner's decision, and counted |
| One of over 8, and the job has no published row or the owner has none | Lost |

The second guess was that a row without an owner is always lost. A list of targets and a cone of reference stars both leave the survey, and with a single pointing,
a mispointed image gives every job the same positions, exactly like a list. Only distance tells them apart: a table with a row over 300 arcseconds beyond its images and margin does not come from them.
The guess at a unit remains for one case, a list of which under half is kept, and otherwise only words the message.

## Border objects

Jobs also record the rows that they keep within a cell of order 17 of their border. Two kept rows within 1 arcsecond are a duplicate, unless either job also returned a better match
for the other's row, which keeps close pairs and a star's several visits apart. Removing one would rewrite accepted leaves and their ids, and a refusal would stop every pipeline
that stacks on its own tangent plane, so they are reported.

## Results

In 240 random surveys of 1 to 40 images with errors of 0 to 200 arcseconds, the release was refused in all 76 that lacked a row, and in none of the other 164.
The pipelines returned whole images, overlapping patches, repeated visits of stars, and mean positions.

| One job, on a shared machine | Sample | Worker |
| --- | ---: | ---: |
| 100 rows, none dropped | 25 B | 0.1 ms |
| 22,000 rows, none dropped | 1.6 kB | 0.4 ms |
| 22,000 rows and 4,600 dropped | 17 kB | 4.5 ms |
| 22,000 rows and 330,000 dropped | 17 kB | 220 ms |

With 13,700 measured rows and 15,900 dropped for each patch, from 3,000 images, a store took 50 ms of CPU time for each patch. Extrapolated to 1.8M patches, that is 25 core-hours
and 31 GB of manifests for each table. It was not run at that size. A table without dropped rows needs no leaf, and no plan at the comparing stores.

## Corrections

Distance alone was wrong: three isolated images with an error of 400 arcseconds published 2,644 of 3,000 rows, as a list that leaves the survey.
The inputs tell them apart. A list is equal for different inputs, and a cone differs for equal ones; positions that do neither come from the images, as measured ones do.

A search for transients was refused, because a job that lacks one image of a neighbour's star reports it, and the owner rightly has no row.
A row on an image that only the owner read is therefore no evidence against either job.

Without the count of lost rows, a campaign that was open at the upgrade published one row of a whole survey. It is back for jobs without a sample.

A mispointed image whose jobs copy the rows near their patch looks exactly like a cone of reference stars, and the only pointing's placeholders like a list.
Both were published without those rows. They are now refused, and the operator of a real cone or list states it with `allow_rows_outside_survey`.

Counting was not enough: [bug-lost-rows-only-counted](bug-lost-rows-only-counted.md) replaces the sample's size, and the decisions to publish unconfirmed, unchecked and border rows.

## Not detected at first

- In a measured table, a row of an unread image that also lies on an image that the owner read. It is counted as unconfirmed.
- A single small loss beyond the sampled strip.
- Before rows version 5, a loss of fewer rows than are kept, except by a job of version 4 with no row in reach.

## Wrong on the way

The sample column was `large_binary`, which Parquet reads back as `binary`, so no block with reused rows could be sealed. Only the upgrade test showed it.
Seven of my first tests expected a refusal for errors that lost no row; the random surveys, which know the truth, showed that.
