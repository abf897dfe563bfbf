# 5.6: the tutorial ends in a refusal

**Found by** an independent tester (a model) of the documentation: `release publish --wait` exited with code 3.

**Cause.** The tutorial excludes 189 of 945 images, which is over the default limit, and no test ran it. Its output of `verify` was outdated too.

**Fix.** The limit is right, so the tutorial now raises it, as an operator would.

**Test.** `tests/end_to_end/test_tutorial.py` runs the page's files and commands on free ports, and compares the stated output. It omits the installation, and the last section, which needs real images.

**Cost.** None.
