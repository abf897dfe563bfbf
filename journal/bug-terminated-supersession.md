# SIGTERM during a supersession leaves the campaign paused

**Found by** an independent tester (a model) of operations. A refused repetition kept the pause too.

**Cause**, from reading. `save_done_work` handles no SIGTERM, and takes an earlier preparation for an operator's pause.

**Open.** No fix was attempted, because worse bugs came first.

**Test.** `tests/known_bugs/operations/terminated_supersession_keeps_pause.py`.
