# Excluding a gathering job hid a band table's rows

**Found by** an independent tester (a model) of clients' records. After `jobs exclude --stage coadd_tables`, accepted `coadd` jobs had returned more rows than the release published or counted.

**Cause.** The account of a patch-band table began at the gathering jobs, and an excluded one has no counts. A detector's table already compared the two stages' totals.

**Fix.** The seals' total for the band stage, less the rows that the gathering jobs published or dropped, is added to `dropped_count` and `excluded_count`. `verify` recounts it from release format 6.
Refusing the exclusion was the other option, but a gathering job that fails on one patch's schemas would then block the campaign.

**Cost.** None: the seals had both totals.

**Test.** `test_band_rows_of_an_excluded_gathering_job_are_counted`.
