# Inherited exclusions existed only in manifests

Two independent testers (models), of graphs and of records, excluded images from the first instance of a repeated stage.

| Effect | Cause | Fix |
| --- | --- | --- |
| `exclusions.jsonl` named the pipeline as the author of the second instance's lines | Only the requests for a line's own block counted | From release format 6, those for the first instance count too. An earlier release exports as before |
| With the raw images at a lost site, the second instance waited for that site | A block could leave it only if requests named all its jobs | It can also once its first instance is accepted with every job excluded |

My first fix of the second row followed the requests for the first instance. But a request loses to a job that is done, so the second instance could have run at a site without the raw image. The accepted seal has the outcome.

Neither fix changes a ledger entry, or has a measurable cost. `tests/simulation/test_inherited_exclusions.py` shows both.
The simulation's invariant for `readable_at` now allows such a move, by the first instance's manifest.
