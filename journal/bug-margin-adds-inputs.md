# 4.8: the input margin adds distant inputs

Found by an independent tester (a model) of planning. With a margin of 1,200 arcseconds, 9 of 66 patches were up to 494 arcseconds beyond it. No input is missing.

**Cause.** `_pad_corners` in `plan/camera.py` moves each edge out, which puts a right-angled corner 1.41 margins away. Below a margin of 145 arcseconds, that stays within the promised arcminute.

**Fix.** `plan/margins.py` covers the rounded region with the detector, strips along its edges and sectors around its corners, within 6 arcseconds.
A patch must overlap both one of those and the padded quadrilateral, which still determines the image's block. A stored plan without `has_rounded_margin` keeps its inputs.

**Test.** `tests/plan/test_geometry.py`, against an independent spherical distance. In 180 random plans, with margins of 16 to 3,500 arcseconds, no input was missing, and none was over 17 arcseconds beyond the margin.

**Cost.** A field in plan format 5. Planning and expanding 60 LSSTCam exposures took 1.4 times as long with a margin of 30 arcseconds, 4 times with 300, and 9 times with 3,600. Margins below about 14 arcseconds cost nothing.
