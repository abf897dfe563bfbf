# Geometry against measured positions

`lsstcam` was mirrored. Its tests compared the planner with an oracle, and the camera with Rubin's corner table, and all three
assumed that +x points east. The outline is symmetric, so patch counts were right and releases verified: after the correction,
the year still has 1,805,692 patches and 36,922 blocks. Only the identity of 174 detectors was wrong.

| Camera | Measured positions | Largest error |
| --- | --- | ---: |
| `lsstcam`, +x east | 342 Data Preview 1 images | 1,693" |
| `lsstcam`, +x west | All 6,791 | 4.8" |
| Rubin's corner table, `x_west` | All 6,791 | 4.2" |
| DECam's corner table, `x_east` | S29 of exposure 845291 | 9.4" |

ComCam measures only the central raft, and only `skyRotation`. The outer rafts rest on the corner table, and `rotSkyPos` on its
definition in SMTN-019. A plan stores its corners, so the correction changes no stored plan.

## Defaults

- Requiring `camera.parity` would stop every campaign whose corner table follows the documented convention, and a guessed value
  is no safer. So it is required only for a recognisable Rubin layout, and otherwise its absence gives a warning. A mirrored table
  of an unknown camera, with no detector positions to compare, still plans wrongly.
- Taking the id name `visit` as proof of Rubin's camera was rejected, because other surveys use it too. Only a list with no column
  but `visit`, `ra`, `dec` and its sites keeps the default, with a warning.
- Position columns had priorities, by which `ra` won over `telra`. They are now one group. In a table of detectors, the column that
  varies within an exposure is the detector's centre, and the constant one the pointing.

## Detector names

Translating names only in commands would have left `detector = 1` in the provenance of `ccdnum` 2. The documentation's own
example took `job.detector` for DECam's number. So format 3 stores each detector's number, which jobs and releases show. The cost
is that a pipeline which adds 1 must stop doing so. A text name in provenance would need another manifest column; such detectors
keep a counter there, which commands refuse.
