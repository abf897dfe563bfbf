# A program installed after the load gives a mixed release

An independent tester (a model) of the software checks submitted a campaign whose program was absent, installed it, retried the jobs and later upgraded it.
The release verified with results of both versions, in three runs of three.

**Cause** (from the code). `Environment.snapshot` watches only the files that the load found.

**Open** (`known/late_installation_mixes_release.py`). Time ran out before an attempt. Watching the unresolved program names too should fix it.
