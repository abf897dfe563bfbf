# A speculative copy took one of a site's two slots (open)

**Found by** an independent tester (a model) of the promises, at c5327d4. A job of 300 s and its copy held both slots, and 8 of the 59 other jobs had ended after 90 s. The promise is 5% of the slots.

**Cause.** `_limit_copies` always admits one copy, so that a small site can replace a hung job.

**Not attempted.** Time ran out. Keeping the site's last slot for waiting jobs would end the stall, but changes the scheduler.

**Test.** `tests/known_bugs/known/speculative_copy_starves_small_site.py`.
