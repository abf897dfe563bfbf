# 4.8: the input margin adds distant inputs

Found by an independent tester (a model) of planning. With a margin of 1,200 arcseconds, 9 of 66 patches were up to 494 arcseconds beyond it. No input is missing.

**Cause.** `_pad_corners` in `plan/camera.py` moves each edge out, which puts a right-angled corner 1.41 margins away. Below a margin of 145 arcseconds, that stays within the promised arcminute.

**Open.** Expansion tests quadrilaterals, so rounded corners need a second geometry beside that of stored plans. No attempt was made, because worse bugs came first.

**Test.** `tests/known_bugs/planning/margin_adds_distant_inputs.py`.
