# Stragglers under mixed durations

If 5% of the jobs return at once and the rest take 5 s, the first estimate is about a millisecond. Workers took whole blocks, every lease
became overdue, and each was copied whole: 34 to 104% of the useful slot time. The leader knew only a lease's age.

Four changes were measured together; a unit test covers each.

- A poll says which jobs wait for a slot, and when the youngest running one started. Only running jobs are copied.
- Queued jobs are recalled. Jobs that wait only for inputs count as running: recalling them would restart a long fetch for ever.
- A slot with a late job gets no reserve. Otherwise the recalled jobs return to the same worker.
- The threshold is multiplied by 1 + unfinished / finished jobs of the stage, up to 20. A Kaplan-Meier estimate would need every running
  job's age. A cap of 0.5% of the slots would not suffice for a pipeline with 1% of stragglers. Neither was built.

| One run each, on real processes | Speculative share of the useful slot time |
| --- | --- |
| The mixture above, on 11 workers of 16 slots | 0 |
| 1,000 one-slot workers, 40 s jobs with sigma 0.4 | 0.006% while jobs waited; 0.6% with the idle tail |

## Small sites

While jobs wait, copies get 5% of the slots, but always one. With two slots, a job of 300 s and its copy stopped 58 jobs of 1 s.

| Option | Verdict |
| --- | --- |
| No copy under 20 slots while jobs wait | A hung job would hold its shard until the queue is empty, and a copy that began in an idle moment would still starve later jobs |
| Cancel a copy that is itself late, and allow the next once it is 5% of the slots' time | Chosen. A hung job's copy ends on time, so it is unaffected |

## A worker's CPU time with 1 s jobs

It is not lower than before (2.3 ms per job). On 100 slots a call has two jobs. In a profile of the event loop, 44% was the synthetic
pipeline itself, mostly fixed numpy costs for each call; hand-offs to threads were 14%, socket writes 6% and polls 5%.
Refilling slots less often would save calls, but idle slots cost more than that CPU time.
