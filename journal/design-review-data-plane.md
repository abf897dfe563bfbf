# Design review: data plane

Every source file of `worker`, `pipeline`, `formats`, `plan`, `store`, `handoff`, `raft` and `net` was read by a model
that had not written it. vulture found no dead code there.

## Bugs, each with a regression test

| Bug | Fix |
| --- | --- |
| A version's digest covered an installed module, although another copy lay beside the campaign file | Two copies that differ are refused, with both locations |
| `python -m skyledger` found pipeline modules in the working directory, unlike the `skyledger` command | It removes that entry from `sys.path` |
| Catalog schemas that differ between patches were found only at publication, when results are final | See below |
| A VOTable's columns were matched by `ID` instead of `name` | By name, as for catalog files |
| Two concurrent reads of one manifest counted twice towards the pack list cache's limit, so its capacity shrank to 0 | `cachetools.LRUCache`, like the other caches |

Preferring the copy beside the campaign file would put the pipeline's directory first in a worker's `sys.path`, where a
helper named `select.py` would replace the standard library's.

### Catalog schemas

| Option | Decision |
| --- | --- |
| Unify at publication | No: leaves are immutable and served byte for byte, so readers would still get mixed files |
| A worker fails catalogs that differ from its first one | No: the first may be the wrong one, and workers would disagree |
| The ledger records the first schema | No: it has the same flaw, and a site that is cut off could not finish a patch job |
| The campaign declares `catalog_columns`, and each job casts to them | Yes: it needs no coordination, and a mismatch is a failed attempt, which an update can repair |

A `command` pipeline whose CSV files had an integer, a float or nothing in one column published one schema with it.
The key is optional. Without it, an untyped null column fails its attempt, and a worker logs the first conflict that it
sees. Other conflicts, differences in units, and an update that changes the declaration still refuse the release.
A [later design](catalog-schemas.md) enforces one schema without the key.

## Structure

- `gather_results` and `process_items` moved from `store` to `system`; six packages use them.
- The two directions of the Arrow binary conversion, in `pipeline` and `formats.digests`, are now in `formats.columns`.
- Text truncation (four copies), the band lookup (three) and three constants (two each) exist once.
- `worker.failures` was split from `worker.results`. One of two classes named `ExposureRows` is now `RowColumn`.

`benchmarks.function_overhead --workers 1 --scale 0.01 --stages function`, alternating, at a load average of about 50
on 32 cores: 70, 82 and 61 µs of worker CPU per job before; 71, 75 and 78 after. That noise hides any small change.

## Left, worst first

- `status` does not show a schema conflict. Seals would have to carry their schema ids.
- `InstalledCode` lists a version's files once, so it misses a file that is added later.
- `plan.tables.files` and `pipeline.catalog_files` both detect table formats, for different result types.
- Exponential back-off is written in several modules, each with its own reset rule.
- `split_batches` and `SingleFlight` stay in `store`, because they use its request limit and its error.
