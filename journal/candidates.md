# Candidates

## Problem

Publication is write-once, and it was the first moment at which a catalog could be read. In a trial, a flux bug left 2,929 of 4,955
objects wrong in a release that verified.

## Options

They were compared on paper.

| Option | Verdict |
| --- | --- |
| A ledger entry for each candidate | Gives it a lasting name, but needs a quorum, retention rules and two copies of its documents. P4 would have two kinds of committed catalog |
| A separate command that copies the accepted leaves | No provenance, margins or verification. Analysts would examine something other than what gets published |
| The release's own code, on the ledger's records with some seals removed | Chosen. The caller builds the documents in memory, and writes nothing to the cluster |

R5 accepts a patch block only with its inputs, so any set of accepted shards has complete provenance. That makes the shard the unit of a
region: cutting one would leave a manifest whose leaves are missing.

## What assumed a whole campaign

- An image block was audited by its first reader, which a candidate may lack. The audit request now says which shard counts it.
- The recount of all image jobs holds only for the whole sky, so a partial candidate skips it. Each block is still compared with the plan.
- `ownership.json` was indexed by block. It now lists only the included blocks, which leaves a release's file as it was.
- Server processes share nothing, so each would have selected other shards under one URL. A candidate from the stores gets one process.

## The mark

A flag in `release.json` would be invisible to lsdb and to a cone search. The mark is therefore the catalog's name, with a character
that no campaign's name can have, and the format line that the root digest starts from.

## Trial on real images

With one 2MASS zero point made wrong by 0.3 magnitudes, a fit to the candidate recovered 0.280, and the successor's residuals were below 0.009.
The first fit gave 0.154: it required 30 shared stars, which disconnected one exposure, and least squares still returned an answer. It now checks the rank.
