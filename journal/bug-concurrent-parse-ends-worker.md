# A `SystemError` from `ast.parse` ended a worker

**Found by** history seed 600001 at c5327d4, on a saturated machine: `AST constructor recursion depth mismatch`, while the worker measured an environment.

**Cause.** Python 3.11 keeps the depth of that conversion in the interpreter's state. A garbage collection can run other code, or switch threads, and a second parse then overwrites it.

**Fix.** Both callers use `parse_source`, which repeats the parse up to ten times. A lock would not exclude libraries that parse.

**Test.** `tests/pipeline/test_parsing.py`, which parses from a collection's callback. Its first version passed without the fix, because the test suite raises the collector's threshold.

**Cost.** None without the race.
