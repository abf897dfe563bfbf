# `site rebuild` and `site add` ended a site that was running

**Found by** two independent testers (models), of clients and of suspected bugs. With 150 ms links, one of them cut, `site rebuild` committed for a site that `status` showed as current.
`site add` of a paused founding site revoked its done jobs without a fence. Both sites' registry nodes exited for good.

**Cause.** The only evidence was that no registry node answered the operator within 2 s, which a relayed dial exceeds. The ledger has no record of a founding site, so it took one without accepted blocks for a new site.

**Fix.** The nodes get 10 s, and no other site may have heard the site for 10 s. A rebuild repeats that after its checks of the copies. `site add` refuses a site that the running nodes know as incarnation 0, since a new site's table has `incarnation = 1`.
A site that nobody hears may still be running. Its done jobs are then protected by the fence that a rebuild requires, and its files by the other holders' checks.

**Rejected.** Having the ledger refuse to add a site that owns blocks. That changes how stored entries apply, and a site that is yet to be added owns the jobs that only it can read.

**Also.** Other sites refused their reports to a remote operator, so a destroyed site's own operator could never rebuild it.

**Cost.** A rebuild waits up to 10 s directly after a stop, and as long for each probe of machines that drop packets. `test_site_that_is_rebuilt_before_a_takeover_runs_its_blocks_again` commits its entry without the command's checks, or the takeover would come first.

**Tests.** The last three of `tests/simulation/test_site_evidence.py`.
