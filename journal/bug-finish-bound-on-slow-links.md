# The finish estimate's lower bound was false on slow links

**Found by** `test_finish_estimate_is_accurate_or_absent_on_slow_links`, which failed and passed with unrelated changes of schedule.
With four rates and four seeds, 2 of 16 runs had a false bound: "at least 52 s" with 24 s left, and 5.4 s with 0.5 s left.

**Cause.** The bound divided a link's reported backlog by its measured rate. A store counts only whole chunks of 32 KiB, each of which takes 2 s at 15 kB/s,
so the backlog was too large and the rate too low. The report was seconds old as well. A second copy was also charged to the link that it was offered to, although another link may deliver it.
The first guess, that this was the bound from a stage's first few durations, was wrong; that one is still open (`suspected/finish_bound_is_false.py`).

**Fix.** The bound allows one uncounted chunk for each receiving store, in both the backlog and the rate, and subtracts what the link can have carried since its report.
One link is charged only the bytes that its target reads. Using the same allowance for the *time* made a correct one absent, so the time keeps the measured figures.

**Cost.** Bounds are lower by a few seconds.

**Test.** `test_bound_omits_a_backlog_that_may_have_arrived`. Afterwards none of 32 runs, with seven combinations of rate and image size, had a false bound or time.
