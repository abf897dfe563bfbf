# One file for each job

## Problem

A job that finishes alone wrote an INPUT and an INTERMEDIATE pack, so a site had two files for each job and copy. Creating and fsyncing them limited one disk to 131 to 180 jobs/s.
Workers with many slots flushed after 1 s, which gathers nothing if jobs take a minute.

## Options

| Option | Verdict |
| --- | --- |
| Give every small output the kind INPUT | Sizes are unknown before a job runs, and a stage's kinds are in the manifest's header |
| Always append the INTERMEDIATE pack to the INPUT pack | It would double the bytes on links for the seven-stage scenario, whose completions have hundreds of jobs and already need few files |
| Append it if the completion has at most 16 jobs and 64 KiB of such outputs | Chosen. Both kinds are deleted together, and the manifest already has an index and offset for each output. A pack of the other kind costs more than those bytes |
| Merge packs at the seal, or append to segments | Not built. They would reach 0.2 files for one-slot workers too, but need a new step that is safe at every power loss |

PUBLISHED packs are never joined, because pruning keeps them. A partly reused pack was copied by the outputs of one kind, and so lost the joined ones: the simulation's check of R2 caught that.

A worker with ten or more slots now gathers results for a tenth of a job's duration, up to a minute, and flushes at once when it drains or has no other job of the block.

The simulation keeps separate packs by default, since its outputs are so small that no test would have an INTERMEDIATE pack. Seeds from 2,000,000 draw the limit.
