# A reinstallation during a worker's load gave a wrong release

**Found by** an independent tester (a model) of the environment checks. `pip install --force-reinstall` overlapped a worker's measurement, and its jobs ran on half an installation.
The release verified with wrong fluxes, or was refused if the distribution had the package's name. 8131c54 has the first effect too.

**Cause.** A listed file had vanished, and `FileNotFoundError` counted as software that cannot be inspected. The stage then had no digest, and none of its files was watched.

**Fix** (`environment/digests.py`). That error is a change of software, also under a declared `environment`: the load's attempts are discarded, and the next load waits for the file.
An older dangling link is no change, or it would fail every load.

**Tests.** `test_removal_during_the_measurement_is_a_change` and the one after it.

**Cost.** If the file never returns, as after an upgrade, the worker waits 60 s.

**A load within a pause of pip** sees no file vanish. With pip stopped for 25 s after the load, a real cluster refused the release for mixed software.
pip keeps the old metadata as `~ame.dist-info` until it has finished, so a load now fails, and is repeated, while such a directory is under 60 s old. The same run then verified with the correct fluxes (`test_load_fails_while_pip_has_a_recent_backup`).
The cost is that pip's replacement of an unrelated distribution delays a load too, and an interrupted pip for 60 s. A worker that repeats a load ignores `in_worker` until it restarts.

**Open** (`tests/known_bugs/test_pipelines.py`). A load that falls entirely within a pause of another installer, or of pip after 60 s, measures the half installation. Its digest differs, so the release is refused.
Time ran out, and no fix was tried for those: packagers also remove files that a RECORD lists.
