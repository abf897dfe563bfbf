# What a submission must declare

## Problem

Ordinary corrections gave wrong releases that verified. A library was fixed and `version` raised, and every result was reused. So were
results after a change to `{pipeline}/config/{band}.cfg`, or to the order of `parameters`. Rejected results returned through an older
`reuse_from`. `--supersede` silently discarded 1,701 done jobs, and a redelivered exposure stayed excluded.

## A new version

| Option | Result |
| --- | --- |
| Refuse in `submit` only | `pipeline update` of a successor would still reuse across its new version |
| Put `version` in the fingerprint only | Right, but a new label for a patch fix silently recomputes every image |
| Both (**chosen**) | The matcher enforces the rule, and the refusal only prevents the expense |

`submit` asks only about stages with accepted results that differ in nothing else, and about patch jobs only if the same source has reusable
images. Otherwise every fix of the image stage would raise a question about patch jobs that run anyway.

`verify` recomputes fingerprints, so stricter rules would have failed earlier releases. They apply from the successor's `code_digest_version` 3.
The first attempt compared stored version 2 pipelines under the rules of version 1, and so refused a repeated `submit` after an upgrade.
The golden files caught that.

## Paths and order

Expanding a path for each job would need the plan on every check, and would change the digest when a band is added. A placeholder is a wildcard
instead, and a job fails if its value could leave the matched files. The price: editing `g.cfg` also reruns the r band. An external input avoids that.

Sorting tables for jobs would have kept more results reusable, but would change what existing pipelines see, such as a table of ordered steps.
The order of `parameters`, `external_inputs` and a row's columns is compared instead. A plan stores sorted keys, so the comparison uses the ledger's
pipeline, which is also the one that workers get.

## Rejections

Copying the superseded campaign's rules fixed the reported case only. The results also returned after that campaign was published or cancelled,
and through a sibling that had reused them. A rule now applies to every earlier campaign with a common ancestor, which replaced inheritance.
One mistaken rule could then forbid a year's reuse for ever, hence `ignore_reruns_of`. The ledger compares the number of campaigns that
the submitter has read, because one that was created and cancelled meanwhile lost its rules.

A warning about an exclusion whose row changed came too late: the successor existed by then, and for the next one the row was unchanged. It is a refusal.

## Done work

The manual's advice, to pause first, saved no image block, because checkpoints aimed only at patch blocks. At first every paused campaign copied and accepted
every sealed block, which for real images is terabytes. Only the action `prepare_supersession` does that now. `submit` counts copied bytes as progress, since one
block can take longer than its timeout.

A block with one unfinished job still cannot be accepted. Excluding such jobs automatically would save it, but a refused submission would leave
permanent exclusions behind. `submit` counts the loss and names `jobs exclude`. The ledger has no done counts, so it cannot enforce the confirmed one.

## Cameras

The two remaining guesses are refused, which also removed the recognition of Rubin's layout. Bare pointings still mean `lsstcam` for the
synthetic pipeline, which has no real image to lose. A missing rotation is as harmful: ten exposures of
`lsstcam` at random rotations lose 13,560 of 18,581 image-patch pairs when planned with 0. But 0 is right for a camera on an equatorial mount, and
real tables such as the High Cadence Transient Survey's have no such column. It stays the default, now with a warning. A column that looks
like a rotation, or detector positions that contradict it, were already refused. So is now a table with Rubin's own columns. Refusing every
corner table was tried too, and refused DECam's real pointings under DECam's real corners, where 0 matches a measured position.

## Published text

Refusing a reason with a credential would turn an exclusion into a failure, so it is redacted. The detector for plans finds known names only, and a
job's message can quote any URL, so every query is removed. Earlier exports must keep their bytes; only the server can hide their reasons.

## The estimate of `--dry-run`

Sampling the real matcher was considered in place of `client/reuse_estimate.py`, and not built. The matcher needs the successor's image manifests
to match a patch job, runs on the owner's stores, and gives no reason for a job that runs. Only the image half of the estimate could have gone.

## Random edits

In `tests/successors`, each job returns all that it can observe. A model predicts those bytes, and a run from scratch at each end of a chain confirms
the model. Comparing only with such runs would miss a worker that keeps an old library for both.

100 seeds passed: 800 successors, of which 314 were first refused for their version; 1,776 jobs were reused and 5,726 ran.

| Mutation | Seeds of ten that failed at first | With more small edits and skipped successors |
| --- | ---: | ---: |
| The order of tables is ignored | 5 | 3 |
| Paths with placeholders are not covered | 1 | 0 |
| Rejections do not carry over | 0 | 2 |
| `version` is ignored by both `submit` and the matcher | not run | 4 |

Seven of the first 16 seeds recomputed unaffected jobs. Rebalancing had moved blocks to sites without a share, which a successor does not use.
The chains that require every possible reuse now have workers at one site.
