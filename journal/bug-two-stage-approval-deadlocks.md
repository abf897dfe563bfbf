# Two stages with an approval between them never finished

Two independent testers (models), of graphs and of records, gave the first of exactly two stages `needs_approval`. Its done jobs were never accepted, so `campaign approve` was always refused. An unrelated third stage avoided it.

## Cause

`BlockGraph.inputs` and `readers` took the stored geometry for the local edges of any two stages. With an approval the stages are in two phases, so each edge was both local and a barrier edge.
The detector blocks waited to be accepted with their readers, which waited for the approval.

## Options

| Option | Verdict |
| --- | --- |
| Also test `phase_count`, as the testers suggested | It changes how stored entries apply: a move raised the epochs of local readers, and a patch block's digest has each input twice |
| Always derive the edges | The same, and every node would build the edges of the largest campaigns, which have the shorthand's two stages |
| A field that the planner sets for two stages in two phases | Chosen |

## Cost

Plan version 7, and such a campaign needs cluster version 6. One that an earlier build submitted keeps its edges, and needs `submit --supersede`.

## Tests

`tests/plan/test_stage_table.py` compares the edges of fixed and random graphs with their definition, and publishes this one.
