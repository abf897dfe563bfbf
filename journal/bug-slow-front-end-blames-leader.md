# A slow front end briefly blamed its leader

**Found by** CI. In one run of `tests/history/test_overload.py`, `status` called Lyra's leader overloaded for 2 s before it named the slow stores.

**Cause**, from reading. A front end recorded its loop's delay only when the late timer ran, so a batch could report a long queue with the old, short delay.

**Fix.** A batch also counts the time by which that timer is overdue. That test is the only one, and it failed only now and then.

**Cost.** None.
