# Cores and memory

**Problem.** Patch jobs of 16 GB used all five attempts on small workers while a large worker was present.
These choices were made by reasoning and checked by tests; the alternatives were not built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| What is counted | Slots, cores and memory, with one type on both sides | One dominant share per job: 16 patch jobs on 128 cores and 512 GB would leave room for 64 image jobs of 2 GB instead of 112 |
| Where raised memory is kept | In the leader's memory and in held leases. A failover can cost one more kill | Doubling with the attempt number: an ordinary failure would raise it too, and 2 to 16 GB would use three of five attempts |
| How a large job gets room | It is leased in place of the next small one, and waits at the worker | Leasing nothing until it fits: every worker would drain for one job |
| Who enforces a limit | The job's supervisor samples its descendants every 50 ms | `RLIMIT_AS` counts mappings and only one process. A pilot may not create cgroups |

Summed resident sizes count a forked pool's shared pages repeatedly, so a kill also needs the proportional sizes to exceed the limit.

The run queue is indexed by demand, and idle workers by size. Otherwise a small worker would scan every large block at each poll,
and would not count as idle while any job was queued.

On a running cluster, two jobs of 600 MB with `memory_gb = 0.25` were killed at 256 and 512 MiB, and succeeded in their first attempt.
