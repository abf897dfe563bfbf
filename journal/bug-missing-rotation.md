# A table without a rotation was planned with 0 (4.1)

**Found by** an independent tester (a model) of known faults. Two LSSTCam exposures at 40 and 130 degrees, in a table without
that column, gave a verified release that lacked 841 of 896 image-patch pairs. Only a warning was logged.

**Cause.** The planner guessed from other columns' names whether a camera rotates. No list of names is complete: `boresight_pa` was not on it.

**Fix.** The guess is removed. A camera of several detectors needs a rotation column or `columns.rotation = ""`. Two cases need neither:
a table whose detector positions are checked against the camera, and bare pointings for the synthetic pipeline without `[camera]`,
which describe no real image. The first version of the fix refused before the other checks, and so hid their more specific messages.

**Test.** `tests/plan/test_columns.py::test_table_of_a_mosaic_camera_must_state_its_rotation`.

**Cost.** Campaigns for an equatorial mount need one more line.
