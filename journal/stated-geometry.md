# A stated footprint is covered or refused

**Problem.** With `[camera]` set, the planner read no footprint. A CD matrix that turned DECam's detectors by 90 degrees, or an
`s_region` at 45 degrees, gave a verified release without some stars or patches. Angles were refused only by a short list of names.

| Option | Verdict |
| --- | --- |
| Refuse more names | It would refuse every archive table, also where the camera is right, and the only remedy would be to ignore the column |
| Always take the rotation from the WCS | Wrong for a DECam campaign whose `detector_size_deg` is in sky axes: that plan was right, and would lose rows |
| A polygon for each image in the plan | Exact, but it changes the plan's format, projection and fingerprints |
| **Turn each statement into a distance beyond the planned footprint, and judge only that** | Chosen. A new spelling is one pattern, and a new kind one `measure_excess` |

**Tolerance.** Real corners differ from a nominal rectangle by distortion and overscan. Refusing those is a nuisance, and
tolerating them breaks the promise that an image is an input of every patch that it overlaps. So an excess of up to 30 arcseconds, the existing
limit for detector positions, becomes input margin. Padding the camera instead would change every image job's fingerprint.

**Whole mosaics.** Containment is the wrong test: a bounding box covers LSSTCam's empty corners, and its nominal circle of 1.75 degrees
omits detectors. Their reaches in 48 directions are compared instead.

**Wrong guesses.** The first version took the WCS's angle at `CRVAL`. A reference point 0.5 degrees east of a detector at a declination of
62 degrees already left its corners 11 arcseconds out, because meridians converge. The angle now comes from the projected corners.

**Limit.** For a footprint in the file's header, see [bug-footprint-in-header.md](bug-footprint-in-header.md). For other names, see [bug-guessed-plan-columns.md](bug-guessed-plan-columns.md).

**Corrections.** Without a rotation, single images are also refused if a kept column's values hold a WCS or a polygon, or a name such as `header` suggests one.
So are limits within three diagonals of a pole. In a grid of four shapes, ten declinations and seven angles, limits hid a rotation only within about one diagonal.
