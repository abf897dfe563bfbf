# Every run up to 63c20898

The manual has only the latest figures. These are the earlier runs, with their commands and machines.

## Benchmarks

Unless a section says otherwise, figures are from an idle 32-core machine: an AMD EPYC virtual machine with Python 3.11 and one ext4 disk,
which all nodes share. fsync, TLS and default replication are on. The machine's host has other tenants, which took
up to 25% of its CPU time in some runs. Its disk writes 1.5 GB/s for about 12 GB, and then 420 MB/s.

Figures that name no commit are from the source of `a401e85`, except for T11 and T17, whose builds are in the journal of
[the fleet](fleet-overload.md) and [the data path](overload-control.md).
The synthetic pipeline sets `in_worker`, and its libraries are inspected like those of any other pipeline.

The `benchmarks` modules need `pip install -e '.[benchmark]'`, and the comparisons need PostgreSQL's server programs
(version 15 here). Each module alternates its contenders and prints every run.

| Benchmark | Target | Result | Status |
| --- | --- | --- | --- |
| T1, efficiency through an outage | 0.93 | 0.913 at `37b503e`; 0.933 at `a401e85` | **Missed**, by 12 s |
| T1, on eight cores | | 0.897, 0.885 and 0.883 at `7245de5`; 0.911, 0.899 and 0.900 at `1ef9322`, one pair on each of three machines | **1.7% slower** |
| T1, with no fault | 0.95 | 0.955 | Met, by 3.0 s |
| T1, `storm.toml` | 0.90 | 0.908; 0.894 beside another campaign of that size | Met; **missed** under that load |
| T1, workers split evenly | 0.90 | 0.940 | Met |
| T2 and T10, the year on 1,000 machines | | See Scale | T2, T2a and T10 **missed** |
| T3, accepted jobs/s | 250,000 | 160,890, 164,546 and 211,101 at `fa2f739`, the first two on a contended host. The details below are of `4846caf`, whose median of four was 261,500 | **Missed** |
| T3, share of a bare pool's rate | 50% | 29% | **Missed** |
| T4, image stage against the better peer | 2x | 2.5x; 2.1x for the worst run against the peer's best | Met |
| T5, rows/s against PostgreSQL | 3x | 3.9x to 4.0x | Met |
| T5, bytes per row | 48 | 40.3 | Met |
| T5, memory per process | 1 GB | 329 MB | Met |
| T5, rate at 99% against 1% | Within 10% | -4%, -1% and +2% | Met |
| T6, share of a 1 Gbit/s link; with resets | 90%; 75% | Emulated 98%; 92%, one run each. Real delay 89.1%; 77.9%, medians of three at `1c3faa4` | **Missed** with real delay and no resets, where plain TCP reaches 90.0%; otherwise met |
| T6, extra bytes with resets | 5% | Emulated 1.8%. Real delay 3.7% on the wire, the median of the same runs | Met with CUBIC; **missed** in an earlier run with BBR |
| T7, `edge.toml` | 100 s, no fence, rising progress | 73.6 s, the median of three at `500b0d3`; 74.0 s in the worst run | Met |
| T8, gap after a leader is killed | 2 s, no restarts | 1.1 to 1.4 s and no restarts on one machine. 1.2 to 1.9 s on separate machines, with emulated workers and one slow follower | Met for the gap; the rate afterwards **misses** |
| T9, ledger writes per second | 10 | 2.9 to 3.5 on `flood.toml` and 1.05 on `edge.toml`, at `500b0d3` | Met |
| T11, utilization | 0.95 | 0.978 with 100,020 workers on 25 machines; about 1.0, 1.0 and 0.9 for `fleet.toml` on eight cores | Met on the cluster; **missed** in one run of three |
| T11, leader's CPU at 40,000 workers | 50% | 60 to 66%; 67 to 70% for 35,000 with churn | **Missed** |
| T11, `status`; workers back after a failover | 1 s; 30 s | Under 1 s, except for 1.07 s when a leader was paused; within about 20 s | **Missed** at a pause; met |
| T17, stores at three times their capacity | 90% of their peak | 101%, 88% and 89% at `1603df3`, on eight cores; no election, and 1.00 writes per copy | **Missed** in two of three runs |
| T17, a slow shared filesystem; a throttling S3 | 90% of its peak | 97 to 98% before `152bbb8`; 95%, 90% and 98% at `59bc230`. Both on eight cores, with emulated limits | Met, but S3's peak may be underestimated |
| T17, the leader at three times its capacity | 90% of its peak; no election | 108% over five minutes, and 92% in the worst; none | Met |
| T17, normal after a site's power loss | 30 s | Jobs of 15 s finish again within 30 s, and reach 90% of their rate within 60 s | **Missed** |
| T12, share of a bare pool on 24 slots | 95% | On six slots of a busy machine: function 89%, command 86% | **Missed**; not measured on 24 slots |
| T23, a worker's first job; its checks for each job | 2 bare imports; 10 ms | 4.7 to 6 imports; 18 to 24 ms | **Missed** ([runs](tracing-attempts.md#measurements)) |
| T13, `bytes.toml`: bytes read / written | 2.5 | 1.4 | Met |
| T13, makespan on local disks; on shared storage | 110 s; 60 s | 97 and 104 s; 44 and 61.5 s | Met; **missed** in one of two runs |
| T13, CPU-seconds of stores and workers | 400 | 536 and 551 on local disks; 206 and 242 on shared storage | **Missed** on local disks |
| T14, `late-outage.toml`: efficiency; done but unaccepted | 0.89; 20% | 0.903 and 0.904; 24.9% and 23.8%, at `1e1b646` | Met in two runs, of three required; **missed** |
| T15, p99 of cones on 1,000 columns | 1 s | 0.53 s on the catalog used for tuning; 0.94, 1.16 and 1.53 s on another | **Missed** on the second |
| T16, export of `flood.toml` | 6 s | 15.3 to 16.4 s at `500b0d3` | **Missed** |
| Overhead of a per-job `function` | 50 µs | 43 to 55 µs of slot time [with isolated attempts](attempt-isolation.md), on eight cores | **Missed** in some runs, and for a sleeping `async def` |

Storage has the method and every run of T6.

### T1: 100,000 slots

```sh
skyledger run scenarios/outage.toml --output output/outage
```

Efficiency is the ideal 596.5 s over the makespan of 14.3M jobs. Each row is one verified run.
[The journal](slot-utilisation.md) accounts for the lost time.

| Scenario | Makespan, s | Efficiency | Results refused | Jobs rebalanced | Other load on the machine |
| --- | --- | --- | --- | --- | --- |
| `outage.toml` at `37b503e` | 653.1 | 0.913 | 386,118 | | Tests, and a busy host |
| `outage.toml` | 639.0 | 0.933 | 334,520 | 3,209,889 | Tests and component benchmarks |
| Without its fault | 624.9 | 0.955 | 0 | 0 | Tests and component benchmarks |
| Without its fault, 7 workers of 4,762 slots at each site | 634.7 | 0.940 | 0 | 1,178,428 | The next row's campaign |
| `storm.toml` | 667.1 | **0.894** | 390,305 | 3,226,364 | The previous row's campaign |
| `storm.toml` | 656.8 | 0.908 | 378,706 | 3,224,362 | Tests |

### T3: a coordinator-bound campaign

```sh
skyledger run scenarios/flood.toml --output output/flood && python -m benchmarks.digest output/flood
python -m benchmarks.pool
```

The campaign has 11.4M jobs. The clock runs from planning to publication, and every release verified.
The first two rows ran alternately on one machine, and the last two on another.
In the run of 90.5 s, the virtual CPUs waited 1,240 s for the host; in those of 49 s, 37 and 153 s; otherwise under 6 s.

| System | Makespan, s | Jobs/s, median | Largest process, MB |
| --- | --- | --- | --- |
| skyledger at `4846caf` | 90.5, 49.2, 39.1, 39.1 | 261,500 | |
| skyledger at `1ef9322` | 49.1, 43.0, 43.4, 37.6 | 264,200 | |
| skyledger at `a401e85` | 38.3, 41.7, 33.7 | 298,103 | 587 |
| Bare pool of 32 processes | 12.9, 11.1, 10.0 | 1,029,367 | |

The target of 250,000 jobs/s means 45.6 s, which runs on a busier host have exceeded. The pool writes 4.3 GB once. Three sites
write about 23 GB to the same disk and use 750 to 920 CPU-seconds, while half of the pool's rate means 22 s. Export takes a
further 15 to 16 s, and `verify` 7 s. [The journal](flood-throughput.md) has each stage's limit.

### T4: one site's image stage

```sh
python -m benchmarks.image_stage --only skyledger
python -m benchmarks.image_stage --only parsl dask --scale 0.15
```

| System | Jobs | Jobs/s, every run |
| --- | --- | --- |
| skyledger, 24 workers | 11.3M | 286,438, 293,707 and 326,110 |
| Parsl with PostgreSQL, 189 jobs per task | 1.7M | 138,708, 117,997 and 112,045 |
| Dask with PostgreSQL, 189 jobs per task | 1.7M | 91,751, 114,301 and 99,200 |
| Parsl, 3,024 jobs per task (`--exposures-per-task 16 --scale 0.25`) | 2.8M | 80,712 |

The peers alternated with each other, directly after skyledger's runs. [The journal](peer-benchmarks.md) lists what each side does.

### T5: one registry

```sh
python -m benchmarks.registry --postgres-rows 12e6 --postgres-clients 8
python -m benchmarks.registry --only skyledger --rows 45e6 --batch-size 5000 --window 20
```

Each report and each COPY has 189 jobs, or 945 rows, and commits on two of three replicas.

| System | Rows | Rows/s | At 1% | At 99% | Bytes per row |
| --- | --- | --- | --- | --- | --- |
| skyledger | 200M | 2,216,643 | 2,156,689 | 2,064,460 | 40.3 |
| PostgreSQL | 12M | 567,837 | 415,007 | 564,399 | 122 |
| skyledger | 200M | 2,246,333 | 2,188,190 | 2,164,713 | 40.3 |
| PostgreSQL | 12M | 573,960 | 471,474 | 569,309 | 123 |
| skyledger | 200M | 2,462,496 | 2,322,239 | 2,379,829 | 40.3 |
| PostgreSQL | 12M | 613,591 | 508,150 | 627,492 | 123 |

Each line is one run, in order. The largest process took 329 MB. Stores seal every block meanwhile, at 35.8 bytes per row in each
manifest copy. No block is accepted, so the shared disk keeps 38 GB, and the last tenth of a run is 6 to 17% slower than the first.

| Jobs per report | M rows/s | Leader's CPU, ns per row | Of that, in its event loop | Follower's CPU |
| --- | --- | --- | --- | --- |
| 189 | 2.22 to 2.46 | 598 to 643 | 318 to 347 | 215 to 235 |
| 5,000 (the second command) | 4.03 to 4.21 | 338 to 348 | 126 to 130 | 154 to 158 |

[The journal](leader-cpu.md) has the profile, and a comparison with several Raft groups.

### T7: slow links

```sh
skyledger run scenarios/edge.toml --output output/edge
```

Every release verified, and no site was fenced.

| Makespan, s | Input, MB | Frontier, MB | Manifests, MB |
| --- | --- | --- | --- |
| 75.1, 73.8, 72.2 | 370 | 198 to 283 | 54 |
| 74.0, 73.6, 73.5 at `500b0d3` | | | |

Accepted progress rose in every 5 s interval, but only to 11 to 13% at about 65 s. The rest was accepted in the last 10 s.

### T8: failover at full load

```sh
python -m benchmarks.failover --observe-s 8
```

| Site's jobs/s before the kill | New leader answers, s | Gap in completions, s | Restarted jobs | Speculative copies |
| --- | --- | --- | --- | --- |
| 103,951 | 1.12 | 1.34 | 0 | 0 |
| 131,036 | 0.96 | 1.07 | 0 | 0 |
| 179,762 | 1.43 | 1.44 | 0 | 0 |

Large rows are outside the log, so a slow follower has little to catch up. With `python -m benchmarks.saturation` on eight machines,
three 8-core registry machines and one follower at half its CPU time, the gaps were 1.2, 1.7 and 1.9 s. The rate then stayed at about half
of the peak or less for the remaining 4 s. [The journal](row-replication.md#failover) has the details.

### T11: separate workers

```sh
skyledger run scenarios/fleet.toml --output output/fleet
```

On 8-core machines it published after 1,052 and 1,118 s; a third run was stopped after 1,162 s, with 99.4% accepted. A variant with two stores per site published after 1,082 s, and one with jobs a third as long, which saturates the machine, after 1,022 s. These releases were not verified.

The full fleet ran once at `70d0d60`, with four alternating schedules for batches of polls: five times the scenario, with its churn and both failovers, started as in
Load tests. Of 25 8-core machines, three ran the registries, eleven 66 stores, and eleven the 100,020 workers, with 150 ms between sites.
The steady rate was 2,258 of a possible 2,308 jobs/s, and all jobs were accepted after 1,004 s.

One leader with 40,000 emulated workers and empty outputs answered `status` within 0.45 s at each load, with no election:

| Offered jobs/s | 2,000 | 4,000 | 6,000 | 12,000 |
| --- | --- | --- | --- | --- |
| Accepted | 1,921 | 3,142 | 3,175 | 2,918 to 3,924 |

The journal has [the roofline](fleet-failover.md), [other runs](fleet-overload.md) and each change's gain.

### T12: CPU-bound jobs

```sh
python -m benchmarks.cpu_bound --slots 6 --jobs-per-slot 15
```

Each figure is one worker's rate over that of a bare pool that ran next, without start-up. Jobs spin for 1 s of CPU time.

| Job, on six slots and eight cores of a machine with a load average of 50 to 77 | Observed | `673fd7c`, which has no tracer |
| --- | --- | --- |
| Function | 0.88, 0.89, 0.92 | 0.92, 0.90, 0.96 |
| Command | 0.95, 0.82, 0.86 | 0.91, 0.93, 0.88 |

### T13: images of 20 MB

```sh
skyledger run scenarios/bytes.toml --output output/bytes
SLURM_MEM_PER_NODE=4096 skyledger run scenarios/edge-job.toml --output output/edge-job
```

Each row is one verified run at `65d8904`, except the first. For shared storage, set `testbed.storage` to `"shared"` for each site.
The target on separate machines has not been measured.

| Storage | Makespan, s | Bytes read / written | CPU-seconds: stores, workers, all | Largest worker, MiB |
| --- | --- | --- | --- | --- |
| Local disks, `a5ad806` | 176.3 | Not counted | 538, 331, 965 | 4,294 |
| Local disks | 97.2 | 1.44 | 367, 169, 609 | 729 |
| Local disks | 103.8 | 1.42 | 388, 163, 629 | 790 |
| Shared | 61.5 | 1.40 | 113, 129, 294 | 789 |
| Shared | 44.0 | 1.41 | 107, 99, 251 | 734 |

In `edge-job.toml`, one command reads 300 images from another site, 6 GB in all, on a worker that advertises 4 GB. It published in
108.7 s, and no worker process exceeded 273 MiB. No cgroup enforced the 4 GB.

### Overhead of a per-job function

```sh
python -m benchmarks.function_overhead
python -m benchmarks.function_overhead --workers 1 --slots 5000 --scale 0.005 --stages async_sleep
```

The `function` rows have `shares_module_state` and precede the tracer, which adds about 0.4 ms to each job. By default, a job's fork and its
observation take about 21 ms on a busy machine (`--stages forked_function --scale 0.0001`).
Three runs of 2.8M empty jobs with five outputs each, on four one-slot workers, beside the memory benchmark. In µs per job:

| Pipeline | Slot time | Workers' CPU | All nodes' CPU |
| --- | --- | --- | --- |
| `function` | 27.5, 27.0, 21.3 | 32.1, 32.4, 26.6 | 57.5, 57.9, 48.4 |
| `batch_function` | 17.8, 17.9, 18.3 | 21.6, 20.6, 21.7 | 47.3, 42.8, 46.2 |

An `async def` function that sleeps for 1 to 3 s in 5,000 slots misses the target, at 361 to 390 µs of worker CPU per job
(the second command, beside a T1 run).

### Successors

```sh
python -m benchmarks.successors scenarios/flood.toml --output output/successors
```

The program keeps the scenario's intermediates, and fails unless each successor runs exactly the affected jobs and the last
one's leaves equal those of a run from scratch. One run at `10288a5`, whose first campaign of 11,339,811 image jobs and 66,630 patch jobs took 71 s:

| Change | Image jobs run | Patch jobs run | Image pack bytes written | Accepted after, s |
| --- | ---: | ---: | ---: | ---: |
| Patch stage | 0 | 66,630 | 0% | 62 |
| One exposure vetoed | 0 | 879 | 2.52% | 48 |
| One late exposure | 189 | 867 | Under 0.01% | 47 |

The estimate of `submit --dry-run` took 35 to 40 s. The run was stopped before the verification and the comparison with a run from scratch,
which passed on `scenarios/flood-tenth.toml`.

### Growth

```sh
skyledger run scenarios/flood-tenth.toml --output output/flood-tenth
```

| Jobs | Makespan, s | Nodes' CPU, s | Peak disk, GB | Registry, store and worker RSS, MB |
| --- | --- | --- | --- | --- |
| 1.15M, one run | 10.8 | 190 | 2.3 | 195, 289, 198 |
| 11.4M, the median run of T3 | 38.3 | 874 | 16.8 | 254, 531, 362 |

Ten times the jobs take 3.5 times as long, and at most 1.8 times the memory.

The first year of Rubin's simulated baseline v2.0 survey (41.4M jobs, order 8 patches of 20 rows, with a 30 s outage)
published in 168.3 s in one verified run at `500b0d3`, with 41.5 GB of disk. [The journal](overload.md) has faster and slower runs.

## Scale

[`scenarios/year.toml`](../scenarios/year.toml) was published on 1,000 machines in **13 min 42 s**, planning and a site
outage included, and then verified in 95 s. This is one run, at commit e13666b.

![Accepted and done jobs of each site, with Northmoor's outage](../docs/images/year-progress.png)

| Count | |
| --- | ---: |
| Image jobs | 415,800,000 |
| Patch jobs | 1,805,692 |
| Inputs that patch jobs read | 4,252,858,973 |
| Checksummed output rows | 2,082,611,384 |
| Catalog rows | 40,126,087,624 |
| Jobs reassigned from Northmoor | 103,375,104 |
| Results refused on its return | 27,693,791 |
| Ledger writes | 2,040 |

### Targets

| | Target | Measured |
| --- | --- | --- |
| T2 | Published in 400 s, with about 100M jobs reassigned and 8M refused | **Missed:** 821.7 s. Northmoor did 20M jobs in its 30 s alone, so more were refused |
| T10 | First job within 20 s of `submit` | **Missed:** the first jobs were done after 45 s |
| T10 | `status`, `jobs why` and `trace` in 1 s at p99 | **Missed under full load**, except by `status`. After publication, only `trace --exposure` misses, by 0.03 s |

Seconds from process start to exit, as median / p99, with random keys, from all three sites:

| Command | Under full load (105 runs) | Published (125 runs) |
| --- | ---: | ---: |
| `status` | 0.49 / 0.80 | 0.38 / 0.57 |
| `jobs why --patch` | 0.82 / **1.70** | 0.48 / 0.72 |
| `jobs why --exposure --detector` | 0.80 / **1.41** | 0.47 / 0.75 |
| `jobs why --exposure` | 0.78 / **1.53** | 0.46 / 0.71 |
| `trace --object` | 0.63 / **1.28** | 0.61 / 0.92 |
| `trace --exposure` | 0.64 / **2.52** | 0.68 / **1.03** |

Under load, most traced jobs were not yet accepted. A machine's first command also downloads the 27 MB plan, and took
up to 4.8 s.

### Method

Each site had three 8-core registry machines. The other 991 machines (396, 347 and 248) had one core and 4 GB, and ran a
store and a one-slot worker, started by `cluster up`. Links had 150 ms of real packet delay and a cap of 10 Gbit/s in
each direction. TLS, fsync and replication were at their defaults. Northmoor was cut off at 8% of the jobs rather than
the scenario's 4%, because the partition took 13 s to take effect.

These were virtual machines. Their traffic passes through tunnels that use their own cores, their processors differ by
up to a factor of 2, and a few were unreachable from some peers late in the run.

| Resource | Measured |
| --- | --- |
| Store disk | Median 4.3 GB; from 2.8 to 6.6 GB |
| Registry disk | At most 6.6 GB |
| Memory of one process | Registry leader 1.8 GB, store 1.0 GB, worker 0.6 GB |
| Between sites | 875 GB: 793 of catalog, 69 of manifests, 7.6 of frontier, 2.1 of inputs and 2.4 repeated |
| Busiest link | 226 GB, from Westhaven to Lyra |

### Scaling

One run each, on a strip of the sky in proportion to the cluster. Cores include the registry machines'.

| Machines | Cores | Jobs | Catalog rows | Faults | Published | Verified | Jobs/s per core | Commit |
| ---: | ---: | ---: | ---: | --- | ---: | ---: | ---: | --- |
| 60 | 72 | 20.9M | 2.7B | None | 267 s | 49 s | 1,089 | 3b03e61, plus 7a2dab4 to d09dfe0 |
| 260 | 317 | 104.4M | 10.7B | The outage; then a leader and five workers killed, and two store machines destroyed | 320 s | 50 s | 1,031 | 929703f |
| 258 | 315 | 104.4M | 10.7B | None | 286 s | Not run | 1,161 | e13666b |
| 1,000 | 1,063 | 417.6M | 40.1B | The outage | 822 s | 95 s | 478 | e13666b |

Up to 260 machines the workers' cores are the limit. At 1,000 the limits are each site's registry leader, and
`max_unaccepted_jobs` while a checkpoint waited for its slowest transfer. [The journal](year-scale.md) has both.
These runs predate direct row replication and incremental checkpoint planning, which have not run on 1,000 machines.

### The year's jobs on 260 machines

T2a is the year with 100 catalog rows per patch, in 240 s, with the outage, a killed leader and two destroyed stores.
It is **missed**. Each column is one run on the same machines, laid out as above with 251 one-core machines and no cap on the links.
Both builds published without waiting for the repair of a dead store. The current one [waits](release.md#one-copy-per-site-lost), so it may take longer.

| | cfe0adf | ee18d6c |
| --- | --- | --- |
| Faults | The outage | Those of T2a. Two more store machines failed by themselves |
| Published | 294.6 s, although Lyra stalled from 120 s by a defect since fixed | **324.4 s** |
| Verified | In 56 s | **No:** stopped after about a minute, with no shard reported |
| First job done | 24.9 s | 30.8 s |
| Publication | 7 s | 15 s, with an unexplained election |
| Jobs/s of a site | About 800,000, except at Lyra | About 550,000 |
| Jobs rebalanced besides Northmoor's return | 84M | 96M |
| Images that crossed as inputs | 1.8% | 1.6% |
| Results refused | 27M | 22M |
| `status`, median / p99 | 0.52 / 0.85 s | 0.53 / 2.40 s |
| `jobs why` and `trace`, worst median / p99 | 0.89 / 2.30 s | 0.92 / 3.05 s |

`python -m benchmarks.deployment --help` describes how to record such a run on your own machines.

### Sizing a real campaign

These figures extrapolate the run on 1,000 machines and runs with 20 MB images to
a year in three weeks, or 229 image jobs per second, where patch jobs read
one 20 MB output of each. `skyledger plan` calculates bytes and border traffic for your own
[`[output_bytes]`](../docs/campaigns.md#keys).

| Resource | Calculation | Provide |
| --- | --- | --- |
| Link, for inputs | 2.9% of the images crossed a link in that run: 240 TB, or 0.3 Gbit/s on the busiest link | 1 Gbit/s at least |
| Link, for checkpoints | The frontier was 10.6% of the images, or 1.4 Gbit/s on the busiest link. A slower link gives rarer checkpoints, so a fence loses more work | 2 Gbit/s in all |
| Stores' cores | 0.47 CPU-seconds for each image on local disks, and 0.14 on shared storage | 110 busy cores over all sites, or 32 |
| Workers' own CPU | At most 0.21 CPU-seconds for each image | 50 cores over all sites |
| Reads by workers | 4.6 GB/s is written. One worker per site read 1.4 times that, and [six small ones](input-cache.md) 4.0 times | 7 to 19 GB/s over all sites |
| Worker's memory and `TMPDIR` | A worker of six slots peaked at 790 MiB. Its inputs are on disk | 1 GB besides its jobs, and two patch jobs' inputs per slot |
| Registry disk | 200 bytes for each unaccepted job: 4 GB at the default `max_unaccepted_jobs`. The log may be twice that, plus 1 GB. A cut-off site with a 40% share adds 1.6 GB a day | 20 GB of SSD and 4 GB of memory for each node |
| Stores, keeping intermediates | 60 MB for each job and 20 MB output, with three copies | 10 PB for each such output, at a site with a 40% share |
| Stores, with `keep_intermediates = false` | The same for `max_unaccepted_jobs` jobs. A cut-off site adds 475 TB a day, until its free space is low | 1.2 PB for each such output by default; 120 TB with a limit of 2M jobs |
| Stores, for the release | Six copies of 20 bytes per catalog row and 170 bytes per image job | 5.2 TB over all sites |
| Site storage, instead of stores' disks | One copy of each output; the storage adds its own redundancy | 3.3 PB for each such output that is kept; 400 TB otherwise |

## Component benchmarks

Figures for single features. Benchmarks has whole campaigns and their targets.
The machine and the source are the same. Except for cone search and memory, these ran beside a T1 campaign, which uses 13 cores.

### Planning

`python -m benchmarks.planning CAMPAIGN...` prints both tables, with the range of its runs.

| Campaign | Image jobs | Patch jobs | Shards | Blocks | Plan size | Planning time |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| `scenarios/edge.toml` | 283,500 | 9,889 | 107 | 531 | 33 kB | 0.10-0.15 s |
| High Cadence Transient Survey, 1,567 pointings | 296,163 | 5,760 | 99 | 466 | 38 kB | 0.18-0.24 s |
| `scenarios/flood.toml` | 11,340,000 | 66,630 | 236 | 1,184 | 0.7 MB | 0.8-1.2 s |
| `scenarios/outage.toml` | 14,175,000 | 81,584 | 295 | 1,475 | 0.9 MB | 1.2-1.3 s |
| Rubin OpSim baseline v2.0, first year, 216,233 visits | 40,868,037 | 538,327 | 659 | 3,431 | 3.5 MB | 8.1-9.4 s |
| `scenarios/year.toml` | 415,800,000 | 1,805,692 | 7,251 | 36,922 | 27 MB | 14.9-15.3 s |

The two survey tables are not in this repository; they were planned with `lsstcam`, `patch_order = 8` and no kept
columns. Keeping the OpSim table's 11 columns adds 12 MB.

Each worker and command decodes the plan and expands only what it needs. For `scenarios/year.toml`, without imports:

| Operation, including `decode_plan` | Typical sky | Deepest field |
| --- | ---: | ---: |
| Expand one shard in a new process | 0.21-0.23 s | 0.47-0.61 s |
| Peak memory of that process | 161 MB | 190 MB |
| Find an exposure's blocks | 0.13-0.31 s | 0.11-0.21 s |
| Find one detector's job | 0.14-0.34 s | 0.30-0.48 s |
| Find all 189 jobs of an exposure | 0.26-0.40 s | 0.75-0.88 s |

### Pipeline overhead and memory

These are from one worker at `a401e85`, where plain functions ran in threads; [the journal](forked-children.md) compares child processes. Times are ranges of three runs, and memory is from one. The `function`'s time
meets its target of 50 µs in longer runs with less load, but not in these.

| Measure | `function` | With `timeout_s` | `command` |
| --- | --- | --- | --- |
| Slot time of an empty job | 52 to 65 µs | 12 to 13 ms | 59 to 68 ms |
| Worker's peak RSS: 4 slots write 60 outputs of 100 MB, and one patch reads those 6 GB | 904 MB | 515 MB, and 278 MB per child | 514 MB |
| Worker's peak RSS: one patch reads 100,000 inputs of 10 kB | 1,678 MB | 635 MB | 733 MB |

```sh
python -m benchmarks.function_overhead --workers 1 --scale 0.03 --stages function
python -m benchmarks.function_overhead --workers 1 --scale 0.00005 --stages timeout_s command
python -m benchmarks.worker_memory
python -m benchmarks.worker_memory --images 100000 --image-bytes 10000 --patch-only
```

### Link caps

`python benchmarks/link_caps.py sender --cap-mbit-s 100 --duration-s 15` measures a cap with three store processes per site
and an emulated link of 1 Gbit/s and 150 ms. These are single runs, in Mbit/s. Means include
slow start and the final fsync, and peaks are over 2 s. The relay's figure is file bytes over loopback, with the direct link cut.

| Cap | Sender's cap: mean, peak | Receiver's cap: mean, peak | Relay's cap: mean |
| --- | --- | --- | --- |
| 5 | 4.96, 5.14 | 4.96, 5.21 | 4.33 |
| 100 | 96.8, 101.4 | 97.8, 100.8 | 93.4 |
| 100, `--block-count 1` (one busy store) | 95.9, 101.0 | 96.2, 100.5 | 94.0 |
| 500, `--duration-s 10` | 465, 512 | 468, 501 | 433 |

### Cone search

`python -m benchmarks.cone_search` sends 30,000 cones of 10 arcseconds from 200 concurrent readers, and compares every
reply with brute force. The catalog has 1,567 leaves of 22,222 rows, about 11 times the cache, and each case starts
with a new server of four processes. Links are emulated, with 150 ms round trips and 1 Gbit/s. The cluster and the
readers ran on one otherwise idle machine. Each row is one run, and the target is 1 s at p99.

| Source | Start, s | Cones/s | Median, s | p99, s | Maximum, s |
| --- | --- | --- | --- | --- | --- |
| Export | 1.0 | 611 | 0.32 | 0.54 | 0.74 |
| Stores | 1.2 | 882 | 0.15 | 0.67 | 1.11 |
| Stores, another site down | 2.6 | 811 | 0.17 | 0.70 | 1.23 |
| Stores, own site down | 3.1 | 485 | 0.39 | 0.72 | 1.23 |
| Stores, own site fails under load | 1.2 | 534 | 0.37 | 0.66 | 1.13 |

With `--cones 10000`, where a new server's first requests are a larger share, the p99 was 0.42, 0.72, 0.68, 0.84 and 0.66 s,
in the table's order. These runs served a release of format 1. With format 2 and `--cones 8000`, at a load average of 20 to 50, the first
three rows had a p99 of 0.76, 1.17 and 1.01 s.

Each process used 200 to 230 MB. The server reads the index of leaves at its start, 7.5 MB for a year, and the plan or a manifest only on
first use. Its connections to 1,200 stores would add an estimated 50 MB.
Latency with hundreds of stores per site is not measured.

With 1,000 columns, `python -m benchmarks.wide_catalog EXPORT` on the export of `benchmarks/wide/scenario.toml` gave a p99 of 0.53 s for all columns and
0.33 s for three, with 220 MB per process. A denser catalog with nulls, text and lists gave 0.9 to 1.5 s for all. Both had a full
row cache, on 32 cores at a load average of about 60. While it fills from the stores, p99 was 4 to 24 s.

### Commands on a survey year's plan

Times are of a new process with a cached plan, on a local cluster with 150 ms round trips and 1.5M jobs done.
Scale has them on 1,000 machines.

| Command | Cost |
| --- | --- |
| `trace` | A median of 0.4 s, mostly on unaccepted jobs; the slowest of 30 took 0.45 s |
| `jobs why` | A median of 0.5 s; the slowest of 30 took 0.59 s. After exclusions in the deepest field, **1.1 s** there, against a target of 1 s |
| `jobs exclude` | 1.5 s for one exposure of the deepest field; 7.2 s for 50 scattered exposures |
| `jobs retry` | 1.6 s for those 50, with no failed job |
| `release publish` | 1.8 s of CPU time and 512 MB on the operator's machine, without imports and with the stores stubbed |
| `release verify` | 1.0 s of a store's CPU time per shard, besides reading its 124 MB: the mean of `python -m benchmarks.verification scenarios/year.toml --shards 10` |
| `dashboard` | One poller serves all clients and fetches only changed ledger records. The leader encodes the first delta (4.8 MB) in 15 ms, and one of 122 records in 0.06 ms |

## Stores and handoffs

One virtual machine with 32 cores and one ext4 disk, as in Benchmarks. A campaign ran beside the last three handoffs.
Three store processes per site,
TLS, fsync, two copies, and the link emulator at 150 ms. The emulator hides TCP's window limit.

| `python benchmarks/handoff.py`, one run each | Time | Share of the cap | Extra bytes on the link |
| --- | --- | --- | --- |
| 300 x 20 MB at 1 Gbit/s (the default) | 49.1 s | 97.8% | 0.1% |
| `--reset-every-s 10` | 52.0 s | 92.3% | 1.8% |
| `--mbit-s 16 --file-count 1200 --file-bytes 50000` | 30.7 s | 97.8% | 1.1% |
| the same with `--reset-every-s 7` | 33.3 s | 90.1% | 4.9% |
| `--file-count 6000 --file-bytes 20000` | 14.0 s | 6.8% | 0.3% |

The same 300 x 20 MB between six virtual machines with 150 ms of real packet delay, a 1 Gbit/s cap and MTU 9,000, with
`benchmarks/handoff.py --cluster FILE --step upload` at the sending site and `--step transfer` at the receiving one.
Each machine has 4 or 6 cores, which also run its network tunnels, and speeds vary between runs. Each row has three runs at `1c3faa4`,
with CUBIC. The last three columns are bytes beyond the payload: the receiving stores' `repeated_bytes`; what the sending stores
wrote, TLS included; and what their interfaces sent, with packet headers and TCP's retransmissions.

| Transfer | Time, s | Share of the cap, % | Received twice, % | Extra written, % | Extra on the wire, % |
| --- | --- | --- | --- | --- | --- |
| Handoff | 52.9, 53.8, 57.4 | 90.8, 89.1, 83.6 | 0, 0, 0.02 | 0.14, 0.14, 0.16 | 1.64, 1.83, 1.73 |
| Handoff, all connections reset every 10 s | 60.9, 61.6, 63.6 | 78.8, 77.9, 75.5 | 0.02, 0.06, 0.07 | 1.45, 1.86, 1.78 | 3.95, 3.73, 3.62 |
| Plain TCP on 18 streams, without TLS, disks or resets | 53.9, 53.4, 52.9 | 89.1, 90.0, 90.7 | | | 1.12, 1.40, 1.34 |

BBR was last measured at `d310eba`, once each: 89.1% of the cap with 3.2% extra on the wire, and with resets 75.9% with 9.8%.

| `python benchmarks/store.py` (one client, one run) | Rate |
| --- | --- |
| Write 20 kB files, one per call | 1,227 files/s |
| Write 20 MB files | 359 MB/s |
| Read 20 MB files | 653 MB/s |
| Read 256-byte ranges | 215,000 ranges/s |
| Confirm held files | 14,500 files/s |

## Consensus

```sh
pytest tests/raft                                  # includes 55 simulator seeds
python -m tests.raft.simulator --seed-count 2000   # per topology: 3, 5 and 3x3 nodes
python benchmarks/raft.py                          # three processes, TLS and fsync
```

A simulator failure prints its topology and seed. `--first-seed N --seed-count 1` replays it.

These are three runs each on the machine and source of Benchmarks. The three nodes share one disk.

| Benchmark options | Committed | Leader killed to next commit | Peak memory |
| --- | --- | --- | --- |
| `--entry-bytes 1000000 --concurrency 32` | 367-394 MB/s | 0.81-1.06 s | 164 MiB |
| `--entry-bytes 4000000 --concurrency 16` | 315-340 MB/s | 1.30-1.62 s | 180 MiB |

## Overloaded site storage

`python -m benchmarks.overload --phases 0.5x30 1x60 3x300 0.5x30 0.5x30` gave these figures on eight cores, with emulated limits.
No run had an election or over 1.01 writes per file. The rate was normal again after 30 s. The filesystem runs had no second store's confirmation. [The journal](storage-overload.md) has each mechanism's gain.

| Options | Accepted jobs/s near the capacity | At three times the capacity |
| --- | --- | --- |
| `--bottleneck filesystem --capacity 50 --workers 600` | 48.6 | 47.5, 47.3, 47.3 |
| `--bottleneck s3 --capacity 40 --workers 150` | 28.8, 28.1, 28.2 | 27.4, 25.3, 27.5 |


## Histories on separate machines

Tested on 15 virtual machines with 150 ms of real packet delay between sites. Three campaigns of 0.4 to 1 million jobs
covered power losses that drop unsynced writes (of a minority with its leaders, of one site and of all three),
partitions with up to 183,308 refused results, clock skew of 14 hours, clock jumps of up to 13 hours in both directions,
and 2 to 5% packet loss with jitter and reordering. Each resumed once its processes were restarted, published, verified
and passed the checker. So did campaigns of about 86,000 jobs in which operators' commands, including a cancellation and
campaign-wide pauses, raced with power losses, a wiped disk, partitions and 3% packet loss.

In a campaign of 171,475 jobs, a registry leader's machine was cut off and replaced with
`cluster replace-node`. It then returned, at first only to a peer that also had the old
cluster file. It never led again, and the campaign published, verified and passed the checker.
The [journal](separate-machines.md) has the commits, schedules and figures.

To record such a run, use these commands from a checkout. `$HISTORY` is a new local directory on each machine, on a disk that the faults spare:
history files survive SIGKILL but are not fsynced. They take about 0.5 MB per 20,000 jobs.

```sh
# Instead of `skyledger node worker`, also after each restart:
python -m tests.history.worker $HISTORY node worker --cluster cluster.toml --site lyra --slots 100
# Instead of `skyledger node registry`. On a machine with a worker, it dates that worker's leases exactly:
python -m tests.history.registry $HISTORY skyledger node registry --cluster cluster.toml --name lyra-registry-0
# At each site, on a machine with a worker. It waits for `skyledger submit`, and exits after its first export.
# With --operator-seed N, for at most one observer per site, it also issues random commands:
python -m tests.history.observer $HISTORY campaign.toml --cluster cluster.toml --site lyra
# On every machine with a worker or an observer, for each fault:
python -m tests.history.mark $HISTORY cut-1 begin --action isolate_site --site lyra   # before injecting it
python -m tests.history.mark $HISTORY cut-1 active                                    # once it is in effect
python -m tests.history.mark $HISTORY cut-1 end                                       # before undoing it
# Optional: any operator's command, with options written as --name=value and a unique --reason:
python -m tests.history.command $HISTORY cluster.toml lyra cancel --campaign=first --reason=cancel-1
# After a cancellation, at the end, on each store's machine:
python -m tests.history.inventory $HISTORY data/lyra-store-0
# With the export, and one copy of each machine's $HISTORY in its own subdirectory of gathered/:
python -m tests.history.check gathered release
```

Any campaign works. `tests/history/campaign.toml` also lets the checker compare the bytes that each patch job read; it
needs `allowed_pipelines = ["tests.history.pipeline"]` at each site.

The checker uses no wall clock. A counter file orders the events of one machine, and events of different machines are
unordered, so a count is bounded by another machine's total reports instead of its reports so far.
