# Lost and repeated rows were only counted

**Found by** an independent tester (a model) of suspected bugs, from the limits that [row-accounting](row-accounting.md) lists. Three verified releases were wrong:

- A mispointed image's source was missing from a measured table, and counted as `unconfirmed`.
- With 12,000 exact sources, the same row lay beyond the 4,096 that a job recorded, and was `unchecked`.
- One border star was published twice, and another never.

**Cause.** Publication took every doubt in favour of the release. The full-size synthetic run showed the opposite fault: 89 chance pairs were called duplicates.

## Unconfirmed rows

A marginal detection and a mispointed image's source both lie on an image that the owner read. examples/swarp had 141 such rows among 11,919 dropped, and an exact catalog.

| Option | Verdict |
| --- | --- |
| Refuse only within 300 arcseconds of an image that the owner did not read | My first choice. It still refuses the example, for 1 of its 141 rows, and misses a larger pointing error |
| Refuse unless the table has unconfirmed rows elsewhere too | Passes the example and the tester's case, but one faint source would hide the loss again. Rejected on paper |
| Refuse every unpublished row | Chosen |

The example now returns only the rows within 4 pixels of its patch. All of them match, and its catalog still equals the mosaic's.
`--allow-unconfirmed-rows` is separate from `--allow-lost-rows`, so a pipeline that always needs it is still refused for a row off all of the owner's images.

Two more kinds were uncounted. A table of visits matched a lost visit to the published row of another; now a job's rows may not outnumber the owner's around them.
And a dependent table recorded no positions for its sources without an object; now it does.

## Unchecked rows

A job records 65,535 dropped positions, and any beyond them refuse the release. Without a limit, the 1,024 patches of a shard could exceed the 2 GiB of a manifest's column; with it they take about 240 MB at most.
Keeping 4,096 and only refusing would have stopped a job with an ordinary overlap.

## Border objects

If either job returned rows beyond its patch, it would have returned both of two objects, so a pair without a better match is a duplicate.
Jobs that trim their own tables, as the synthetic one does, give no such evidence, and positions cannot decide for one pair. Their pairs are therefore counted within eight radii, from 1 arcsecond down,
and refuse the release if a count has a Poisson probability under 0.0001. The expectation comes from each patch's density, and from the close pairs inside the recorded strips, which covers double stars.
A pair is ignored if either leaf has another at most twice as wide, because a star's visits straddle a border in correlated numbers.
With 10,168 random rows in each of 34 patches, 135 pairs had been called duplicates, and now none is.

I had missed that a third job also returns an object which two patches exchange. Its row was unconfirmed, so the border waiver alone did not suffice; the existing test of noisy positions showed it.

## Cost

CPU time on one core of a shared machine, as the median of five runs for a job and of three for a store. A job has 22,000 rows.

| Dropped rows of a job | Sample before | After | Worker before | After |
| ---: | ---: | ---: | ---: | ---: |
| 0 | 1.1 kB | 1.1 kB | 0.3 ms | 0.2 ms |
| 4,000 | 17 kB | 17 kB | 0.6 ms | 0.5 ms |
| 12,000 | 17 kB | 45 kB | 6.5 ms | 1.3 ms |
| 65,000 | 17 kB | 233 kB | 28 ms | 7 ms |
| 330,000 | 17 kB | 233 kB | 173 ms | 154 ms |

| A store, for each of 34 patches | Before | After |
| --- | ---: | ---: |
| 10,168 rows, none dropped, and chance pairs on the borders | 2 ms | 35 ms |
| 10,169 measured rows and 14,295 dropped | 21 ms | 81 ms |
| 2,647 copied rows and 23,823 dropped | 4 ms | 15 ms |

Extrapolated to 1.8M patches, the second is 40 core-hours and about 95 GB of manifests, against 10 and 31. It was not run at that size. A comparing store holds its neighbouring shards' manifests, which are up to 14 times larger.
A pipeline that returns marginal detections from its overlap, or measures on its own tangent plane, now needs an option to publish.

## Not detected

- Among jobs that return no row outside their patch: an object that both omit, and fewer duplicates than chance explains. `tests/known_bugs/test_row_accounting.py` has both.
  A correct pipeline returns the same rows for a sky without that object, or with two, so no check of rows can refuse only the wrong one. Refusing all such jobs would refuse the synthetic pipeline.
- A lost row within 1 arcsecond of another object that its job did not return, or a lost visit where the owner has as many rows within about 5 arcseconds.
- Duplicates beyond the recorded border rows, or of jobs before rows version 5. `unchecked_patch_count` counts those patches.

**Tests.** `tests/release/test_row_accounting.py`, `test_chance_pairs.py`, `test_stage_row_accounting.py` and `examples/swarp/test_catalog.py`.
