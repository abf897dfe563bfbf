# Adopting the first instance's results

## Problem

Pixels cannot cross a barrier, so a second instance of the detector stage must supply them. Running it doubles that stage's CPU time, although its site usually still has the packs.

## Options

These were compared on paper.

| Option | Verdict |
| --- | --- |
| The second manifest names the first block's packs | No copy. But a pack's kind decides what a transfer carries: as INPUT packs, the pixels would join the frontier of the first instance's tables, and a new kind touches every store, repair and audit. Dropping packs for space would also have to revoke adopted blocks atomically |
| A store copies the outputs into packs of the second block | Chosen. It costs one local read beyond the write that a rerun needs too. The block is then like any other, and its revocation cannot touch the first block's packs |

The copy saves the CPU time and the raw reads, but not the stores' write bandwidth. That is the limit at a site whose jobs are short for their bytes.

## When

Reuse matches a block as soon as its inputs exist. For copies that would double the kept bytes during the first phase, and fix every owner before the later phase is balanced.
So a block is adopted when one of its readers has passed its barrier and under two jobs for each slot are queued. A block without packs at its site does not wait, and runs while the barrier idles the slots.

Exclusions are inherited in the same step, as an ordinary completion. It precedes a successor's reuse, which could otherwise give a result to an excluded job.

## Owners

A first block moves together with its second block, and a shard's interior with its group. After a fence, the first block goes to the new owner of the second.
The backlog of the later phase omits adoptable jobs, while a move counts them, since the recipient has to run them.

A site whose pilots left during an approval looked infinitely slow, and gave away the whole later phase. While no reader of its packs has passed the barrier, it now neither rebalances that phase nor counts as stalled.

## Space

The first rule dropped packs when free space fell below twice the unaccepted bytes. In the first phase those are few, because each block is accepted at once, so the kept bytes were not bounded by anything that grew with them.
The reserve is now also a quarter of the kept bytes. A tenth of the blocks is dropped each second, last needed first.
