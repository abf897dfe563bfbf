# SIGTERM during a supersession leaves the campaign paused

**Found by** an independent tester (a model) of operations. A refused repetition kept the pause too.

**Cause**, from reading. `save_done_work` handles no SIGTERM, and takes an earlier preparation for an operator's pause.

**Fix.** SIGTERM cancels the submission as SIGINT does, which undoes the pause. Only an operator's `pause` counts as one, so the repetition of a killed command resumes the campaign too. No cost.

**Test.** `tests/cli/test_signals.py`.
