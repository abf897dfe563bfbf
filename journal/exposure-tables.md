# Real exposure tables and raw image locations

## Restricting sites

Ownership is per block, so a block needs one set of sites that can run it. The alternative, giving a block the
intersection of its images' sets, is empty as soon as two sites hold different nights of one field. The set is
therefore part of a block's key, beside its readers. Patch inputs do not change.

The first split penalises images that their region's owner cannot read, and then moves image blocks from overloaded
sites. On the year's graph with half of every block hidden from the 25% site, it gives 40.8 / 35.7 / 23.5% in 2.2 s,
against 0.6 s without restrictions. A campaign of 28,350 images with three site sets ran on local processes with
one site cut off: 8,804 jobs were reassigned, no job ran at a site outside its set, and the release verified.

Keying the scan's counts by site set first slowed planning of the flood scenario by 4 to 15% on one core. With one
`bincount` it takes 1.57 to 2.10 s, against 1.60 to 2.16 s before site sets (five alternating runs).

## Independent counts

Each table was read with pandas or astropy, and points on its detectors were mapped to order 8 with cdshealpix. The
plan must contain those patches, and stay within the patches of detectors enlarged by an arcminute.

| Table | Image jobs | Sampled patches | Planned | Enlarged |
| --- | ---: | ---: | ---: | ---: |
| Rubin OpSim baseline v2.0, sampled with Rubin's corner table | 40,868,037 | 538,287 | 538,327 | 538,446 |
| Rubin Data Preview 1 CcdVisit sample | 6,791 | 109 | 109 | 114 |
| High Cadence Transient Survey, with DECam's corners | 95,587 | 3,942 | 3,947 | 4,063 |

An ObsCore table of ten plates was wrong twice. It first got the default camera, so 1,890 jobs. A square of side
`s_fov` gave ten jobs, but missed one of the 1,312 patches under the `s_region` polygons: that archive gives the plate's
side, not a diameter, and the plates are slightly rotated. A square that encloses the polygons misses none, and has 1,428.

## Re-saved files

235 re-saved forms of two exposure tables, a corner table, and campaign, scenario and cluster files showed two silent
misreads. An id saved as `1.001` in a semicolon file became text, and is now refused. A spreadsheet's date serial in
`date_obs` passed as a modified Julian date, so that column is used only if `columns.mjd` names it. A row of units
below the header was refused with a misleading message, and is now read.
