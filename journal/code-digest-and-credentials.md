# What a plan pins, and what it must not hold

## Imports in `code_digest`

The digest missed an imported sibling module and files under a linked directory, so two sites could run different code under one digest.

| Option | Outcome |
| --- | --- |
| Hash every `.py` file beside the campaign | Rejected: an unrelated script would stop workers, and an installed copy has no such directory |
| Import the module and read `sys.modules` | Rejected: it runs the code on the operator's machine, and misses imports inside functions |
| Parse imports on every machine | Rejected: a worker with everything installed cannot tell a sibling from a library |
| Parse once at submission, and store the names | Chosen. `code_digest_version` keeps the earlier file set for stored campaigns |

The first version refused a file with a syntax error. A command's interpreter may be newer than the operator's, so such a file's
import statements are now parsed one by one.

## Credentials

A token in a URL column or in `parameters` reached the export. Redaction would give jobs a URL that fails, so the input is refused.
The check runs when a campaign file or table is read, and not when a plan is decoded, so earlier plans still open.

An entropy test was rejected, because exposure tables are full of checksums. Names and known formats decide instead.
A column is scanned as joined text. Under load, 2.2 million URLs with a query and an escape would have taken about 27 s, extrapolated
from a tenth. Decoding only delimiters, and testing each distinct parameter name before any value, gives 4.8 s. Plain URLs take 0.5 s.
