# One catalog schema by default

Without `catalog_columns`, leaves with different schemas were all accepted, and only publication compared them. The
tutorial's campaign, with an integer column, a reversed column order and a string column in 1% of the patches each, had
all 3,262 jobs accepted and then ended with exit code 3 and four schemas. Only a new campaign could repair that.

The ledger must decide, because only it sees every site. But a cut-off site must still finish patch jobs (P3), so before
the decision it either guesses, and may have to redo them, or stops.

## Options

| Option | Decision |
| --- | --- |
| Require `catalog_columns` | No: existing campaign files would stop working, it has no units or nested types, and an update can change it |
| Unify at publication | No: leaves are immutable, and a string and a float have no common type |
| The first leaf fixes the ledger's schema, and patch jobs wait for it | No: a site that is cut off early finishes no patch job, and one atypical patch fails all the others for good |
| Each site enforces its first leaf's schema until the ledger has one | No: one atypical patch fails every patch job of a cut-off site |
| The schema is part of the first checkpoint | No: it saves one ledger write, but selecting a checkpoint would have to resolve conflicts among its blocks |
| Leases carry the schema, and jobs cast to it | No: the first leases precede any schema, so the registry must check anyway, and those jobs would run again only to produce a failure message |
| Each block enforces its first leaf's schema; the first **sealed** block's becomes the ledger's | Yes |

An earlier [review](design-review-data-plane.md#catalog-schemas) rejected a ledger fact for the two reasons in the third
row. Neither applies per block: a block with an atypical first leaf does not seal, so it fixes nothing, and it is redone
once another block has fixed the schema. If no block can seal, `pipeline update` restarts those with a conflict.

A completion lists its schema ids, which the site's state machine compares. A refusal carries the expected schema. The
worker still has the leaves, so it converts them or fails their jobs without running the pipeline again. Leases and child
processes know nothing of schemas, and registries never decode one. A worker attaches a whole schema only until a verdict
says that the ledger has one.

The conversion is stricter than the cast to `catalog_columns`. Arrow's safe cast rounds float64 to float32 and parses
strings, which is acceptable for a type that the user chose and not for an inferred one.

A wrong guess: I added a check for nulls in a non-nullable column. Its test could not trigger it, because `encode_leaf`
makes every column nullable, so it was removed.

## Cost

At most one successful ledger proposal per site is expected, concurrent with the handoff of its first sealed patch block.

| Measurement | Before | After |
| --- | --- | --- |
| Simulation, submission to last acceptance, mean and standard deviation of 30 seeds, virtual s | 4.44, 0.12 | 4.47, 0.17 |
| Tutorial campaign on 4 cores of a busy machine, median and range of 11 alternating runs, s | 10.1, 8.4 to 14.2 | 10.3, 8.7 to 14.4 |
| The registry's check per image completion; per patch completion, µs | | 0.1; 0.2 |
| Extracting a schema of 8 columns (480 bytes), ms | | 0.1 |
| Converting a leaf of 100 rows; of 22,222 rows, ms | | 0.8; 6.2 |

Both differences in makespan are within the noise. The 100,000-slot benchmark was not run for this change.

## Through the CLI

The tutorial's campaign, with 2,506 patches. Each release verified.

| Pipeline | Result |
| --- | --- |
| 1% each: no columns, an integer, an all-null column, reversed order, a string and a missing column | Only the last kind failed: 23 jobs, `blocked` 11 s after submission. After `jobs exclude` and `jobs retry`, `pipeline update` to publication took 3.3 s |
| Column order alternates every 256 patches | No command needed; 55 results redone |
| Integers in every second patch, fractions in the others | No command needed; 89 results redone |

## Review

| Defect | Fix |
| --- | --- |
| Blocks were compared by schema id, which also covers descriptions, and Arrow types that Parquet stores alike. A pipeline whose fixed-size lists vary in length, which publication accepts, lost done jobs to a `schema` move | Blocks and checkpoints are compared by a digest of what publication compares: stored names, order, types and units |
| Any refusal marked its block as conflicting, even if the leaf was then converted. An update for an unrelated failure revoked that block | A block records its refused jobs, and an update revokes it only if one of them has failed |
| A struct member of type `null`, or a list of empty lists, could not define a schema, so a pipeline that always returns one failed every patch job | Only an untyped column or list is refused, as before this design |
| The simulation's P3 check took the expected schema from the verdict, so it allowed any refusal that named some other schema. It checked neither admissions nor the blocks of a `schema` move | It records each block's first schema itself, and checks all three, and that the ledger's schema never changes |

These checks found nothing:

| Check | Result |
| --- | --- |
| Extreme values between all pairs of 11 numeric types, also in lists | Each conversion kept the value or failed |
| Fault seeds 0 to 99, with empty patches and Arrow types that are stored alike, after the fixes | All published, with no `schema` move |
| 94 of those seeds, with differing column orders and numeric types | All published. 38 had `schema` moves, and no block had two |
| The tutorial's cluster, stopped at `2c162ad` with 1,476 of 3,262 jobs accepted, and resumed with this design | Published and verified, with no refused result |

## What remains

- Numeric types now [widen](bug-narrow-first-schema.md). An atypical first shard can still fix, say, a missing column.
- A completion with a converted leaf stores its packs twice, even if only the schema id differs. Caching the schema in the worker would avoid that.
- Publication still compares schemas, for leaves that an earlier version stored without ids in their completions.
