# The last of many equal jobs got speculative copies just before they finished

**Found by** `tests/end_to_end/test_long_jobs.py` under heavy load, with 195 starts instead of 189. With the whole cluster on one core, two runs of two failed like that (195 and 197).

**Cause.** Not the failovers or the cut: no slot time was `redone`, and the extra starts came about a second before the last jobs ended.
Starting 189 children took 22 s, so the slot times differed. With few jobs unfinished, the threshold for a copy fell to the 90th percentile itself, which a tenth of any jobs exceed.

**Fix.** A copy needs at least 1.25 times that percentile. If equal jobs start at a steady rate, the slowest stays below 1.12 times. The test is unchanged.

**Test.** `test_last_job_of_equal_ones_is_no_straggler_because_of_jitter`.

**Cost.** At the end of a stage, a real straggler's first copy starts up to a quarter of the percentile later.

On one core both runs then had 189 starts. They failed the test's next assertion, which needs all jobs to start within the 20 s before the first fault.
The last start came after 11.4 s at a load average of about 140 on 32 cores, and after 22.6 s, which failed, at about 250. The test's timing is unchanged.
