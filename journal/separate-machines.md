# Separate machines

One machine cannot test a real loss of unsynced writes, separate clocks, or TCP itself: the link emulator terminates
each connection on loopback. These runs used virtual machines with 150 ms of real packet delay between sites. Their
traffic goes through tunnels that use the machines' own cores, and processor speeds differ by up to a factor of 2.

## Campaigns under faults

15 machines, MTU 1,500. Each site had three 1-core machines with a registry node and a store, and two 2-core worker
machines, one with an observer. Each site ran `cluster init --site`, and each machine had only its roles' keys.
A power loss killed the processes, dropped their unsynced writes and emptied the runtime directory. The only
recovery step was to start the processes again. `fence_after_s` was 20.

| Run | Commit | Jobs | Faults, in order | Published after | Results refused |
| --- | --- | ---: | --- | ---: | ---: |
| Power | 571ccf9 | 383,217 | Power loss of one machine per site for 28 s: two registry leaders, the ledger leader and three stores. Of Northmoor for 43 s. Of all 15 machines | 235 s | 4,047 |
| Network | 571ccf9 | 383,217 | Clocks from -7 to +7 h, with jumps of 9, 13 and 4 h in both directions. The ledger leader's site cut off for about a minute. Then 2-5% packet loss, 30 ms of jitter, 5% reordering and 1% duplication between sites, and later 2-5% loss inside two sites | 211 s | 46,797 |
| Combined | 2f6725c | 965,864 | That skew and packet loss throughout. One link cut in one direction. Northmoor cut off for 80 s, with a power loss of both other registry leaders and then of all machines. Three more power losses of all machines: under load, 7 s into that recovery, and between completion and publication. Two clock jumps of 11 h | 288 s | 183,308 |

Each ran once, published, exported, passed `skyledger verify` and passed the history checker. The first two used the
history pipeline on 1,200 slots, and the third used the synthetic pipeline on 6,000. No node logged a warning or error.

- The minority power loss left the ledger without a leader for about 3 s.
- After the first power loss of all machines, the ledger had a quorum 9 s after the start commands, and completions
  resumed after 13 to 14 s.
- Clock jumps and packet loss caused no election and no fence.
- With one registry machine kept down after a site's reboot, `status` named it: `waits for lyra-registry-2`.
- Under packet loss, acceptance lagged: 10% accepted at 30% done. The handoff measurements below show a likely cause.

## Operators' commands under faults

Two runs at `1c3faa4`, on the same layout with BBR, each with 86,210 jobs of the history pipeline on 600 slots. `fence_after_s`
was 15. Throughout, an operator at each site paused, drained, fenced, excluded, retried and updated the pipeline at random.

| Seconds | Fault |
| --- | --- |
| 14 to 38 | Power loss of one server per site, one of them with its disk wiped |
| 65 to 97 | Power loss of all of Northmoor |
| 125 to 165 | Lyra cut off |
| 180 to 232 | 3% packet loss and 30 ms of jitter on all three links |

| Seed | Published after | Jobs acknowledged | Results refused | Statuses (stale) | Drains | Operators' fences | Exclusions | Retries | Updates | Pauses; local pauses |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 1 | 241 s | 101,842 | 15,632 | 6,719 (377) | 3 | 5 | 46 | 30 | 17 | 2; 4 |
| 2 | 242 s | 102,526 | 16,316 | 7,557 (389) | 2 | 5 | 56 | 26 | 16 | 2; 6 |

Both passed `release verify`, `skyledger verify` of the export, and the history checker, with no violation. In each, two commands
got no answer and took no effect. Only the wiped node logged warnings, which said that it was starting blank. Neither history
has a poll that provably fell inside a campaign-wide pause, so these runs did not test that such a pause stops leases.

## Cancellation and pauses under faults

The same layout, BBR and random operators, with about 86,400 jobs. The campaigns also had `readable_at`, jobs that exhaust
their attempts, and a 4 Mbit/s cap on one link.

| Seconds | Event |
| --- | --- |
| 0 | A first campaign is submitted |
| 12 to 27 | Northmoor cut off. Westhaven cancels the first campaign, and at 21 submits the one that is published |
| 34 to 58 | Power loss of one server per site, Westhaven's with its disk wiped |
| 68 to 80 | Campaign-wide pause from Lyra, ended from Northmoor |
| 85 to 117 | Power loss of all of Northmoor |
| 113 to 136 | Campaign-wide pause from Westhaven, during which Northmoor restarts |
| 145 to 185 | Lyra cut off |

Packet loss was 3%, with 30 ms of jitter, on all three links. Seed 1 published just as its packet loss began, so only its
exports and later reads were exposed. The later runs start it earlier and keep it until the end.

| Seed | Commit | Packet loss | Published after | Jobs acknowledged | Results refused | Statuses (stale) | Polls inside pauses | Drains | Operators' fences | Exclusions | Retries | Updates |
| --- | --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 1 | `4e46ad4` | 200 to 254 s | 179 s | 114,563 | 28,196 | 5,053 (387) | 175 | 3 | 5 | 42 | 54 | 24 |
| 2 | `75091fe` | From 45 s | 208 s | 109,938 | 23,559 | 5,577 (397) | 174 | 5 | 7 | 52 | 58 | 10 |
| 4 | `a401e85` | Throughout | 178 s | 102,999 | 16,621 | 4,910 (431) | 205 | 4 | 7 | 39 | 52 | 12 |

Each ran once and passed `release verify`, `skyledger verify` of the export, and the history checker (at `75091fe` for seed 1,
and `a401e85` for the others). Four commands in each run got no answer; one of them, in seed 4, took effect.
No store kept a block file of the cancelled campaign. Only the wiped node logged warnings, about its blank start.

## Replacing a machine under load

One run at `a401e85`, seed 3, with 171,475 jobs, a 16th machine as the spare, and the same random operators and packet loss
throughout. The old machine had Westhaven's registry leader and a store, and kept running with its disk, keys and old cluster
file. One *stale peer* also kept the old file, so that by that file the two were a majority of the site.

| Seconds | Event | Result |
| --- | --- | --- |
| 20 | `cluster replace-node` while the node answers | Refused with exit code 1 |
| 21 | The old machine is cut off, and both of its nodes are replaced in one copy of the file | Another node leads. Each command takes 2 to 3 s |
| 79 | All machines but those two get the file, and the spare runs `cluster up` | Its registry node starts blank. `cluster check` names only the stale peer's two nodes |
| 97 to 122 | The old machine and the stale peer reach each other, and no other machine | The old registry node exits with code 1 within a second and after each restart. Neither node leads. The leader and the replacement form a quorum: the site's done count rises by 6,057 in 17 s |
| 122 | The partition ends | The old store exits with code 1 within a second |
| 137 | The stale peer gets the file | It applies both addresses without a restart |
| 147 | Power loss and restart of the old machine | Its registry node runs without effect, because no peer sends to it. Its store exits after each start. `cluster check` passes |
| 228 | Publication | |

It passed both verifications and the history checker, with 178,812 acknowledged jobs. None of the 7,337 refused results was
Westhaven's. Only the old machine's supervisor and the blank node logged warnings. That supervisor keeps restarting a replaced
node, with a delay of up to 30 s. A replacement at the same address was not run on separate machines.

## Handoff

300 x 20 MB from three 4-core machines to three 6-core machines, one store each, MTU 9,000. The 1 Gbit/s cap is shared
equally by the busy senders, and each has its own finite queue. *Extra* is the senders' interface bytes beyond the
payload, so it includes TCP's retransmissions and about 1% of headers. Each figure is one run.

The first run reached 86.2% of the cap with 9.7% extra, nearly all retransmissions. The emulator gave 97.7% and 0.2%.
Tracing one receiving store showed three causes:

1. The window used the minimum of four latencies, which assumes one FIFO queue. Replies from an idle sender overtake
   the queue, so the window grew to 30-60 MB where 6 MB fills the path, on up to 96 connections.
2. Files were fetched one at a time from their two holders, so each sender's load kept rising and falling.
3. A second connection opened only above 1 MiB in flight. Packet loss can keep the window below that.

| Variant, with BBR | Share of the cap | Extra |
| --- | ---: | ---: |
| Original | 86.2% | 9.7% |
| Window from the delivery rate, two requests per connection, target latency lowered from 0.36 to 0.28 s | 84.8% | 4.4% |
| The same, with 4 files interleaved | 88.7% | 3.2% |
| The same, with the original target latency | 87.6% | 9.0% |
| Interleaving and two requests per connection, with the original window | 89.8% | 14.8% |
| Chosen (d310eba): the third row, with the original growth until a queue appears | 89.1% | 3.2% |

On 120 files the original took 25.0 s. A median filter, 2 or 3 MiB per connection and a fixed 10 MiB window took
23.8 to 24.5 s. I expected the oversized window to explain the missing rate, but it mostly cost bytes and latency.
Plain TCP, on 18 streams without TLS or disks, reaches only 91.4% here. Its extra bytes are 1.3% with CUBIC, and 12%
with BBR (measured on 2.4 GB).

| Condition | Original | Chosen |
| --- | --- | --- |
| CUBIC | 89.1%, 4.4% extra | 88.4% and 90.6%, 1.5% and 1.6% extra |
| CUBIC, reset every 10 s | Not measured | 77.3%, 5.7% extra |
| BBR | 86.2%, 9.7% extra | 89.1%, 3.2% extra |
| BBR, reset every 10 s | 76.3%, 25.9% extra | 75.9%, 9.8% extra |
| CUBIC, 2% packet loss, 9 files | Unfinished at a 70 s timeout that included start-up | 19.8 s |
| Median request latency with CUBIC | 0.6 to 1.3 s | 0.25 to 0.33 s |

Resets were `ss -K` on all connections to the sending stores. With resets, the extra bytes miss the 5% target if TCP's
retransmissions and the bytes in flight at a reset count. Without resets, the rate is at the 90% target, not reliably above it.

The floor for a rerouted link now applies only after 16 consecutive replies about as slow as the detour. A permanent
floor would restore the long queue whenever a third site is up. These runs had no third site, so only the link model
and the single-machine tests cover it.

On one 8-core machine with the emulator, the chosen variant gave 97.4%, and 92.2% with resets. At 16 Mbit/s it gave
98.1% and 91.0%. `scenarios/edge.toml` took 85.3 s, against 89.1 and 80.9 s for the original. The three campaigns above
predate this change.

### At `1c3faa4`

The window's target latency changed in `0720f84`, so the CUBIC runs were repeated on new AMD EPYC machines of the same sizes,
alternately without and with resets. Registries ran too, so that `transfers` could report the stores' counters.
[Storage](measurements.md#stores-and-handoffs) has every run.

- Without resets the median is 89.1% of the cap, which misses the 90% target. Plain TCP's median on the same link was 90.0%.
  The worst run, 83.6%, had no more retransmissions than the others; its cause was not found.
- With resets all three runs meet both targets, the worst with 75.5% of the cap. Their extra bytes are under 4%, against 5.7%
  in the one earlier run. The machines differ, so that does not show a gain from the change.
- The stores' `repeated_bytes` is under 0.1%, because it counts only complete replies. A reset also discards replies in flight
  and in socket buffers, so the bytes that the senders wrote are the better measure of what was sent twice.
- TCP retransmitted 5,800 to 7,000 segments per run without resets, 13,300 to 17,200 with them, and 3,400 to 5,300 for plain TCP.

BBR was not measured again.

## Other findings

- `skyledger run` failed once with `address already in use`. The machine's ephemeral ports were 16384 to 32767, which
  overlaps the testbed's range. The testbed now reads the configured range.
- `benchmarks/handoff.py --cluster` would have uploaded or read back all 6 GB across the measured link. It now has a
  step for each site.
- `transfers` counts from each store's last start, so its totals fall after a restart. It can list one block twice, once
  for each offer, and omits the links into a site that the current leader has never heard from.
- At a cut-off site, `transfers` and the refusal of `release publish` printed old counts without a stale mark.
  Both now mark them.
