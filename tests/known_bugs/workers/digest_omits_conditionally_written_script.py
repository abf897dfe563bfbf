#!/usr/bin/env python
"""PI5, PI6: the code digest covers a sourced script that no job writes.

The command's `--configure` branch, which no job takes, redirects output to the sourced script.
The control has no such branch.
"""

from pipelines import IMAGE_COMMAND, PATCH_FUNCTION, check_stale_copy
from support import IS_CONTROL, run_check

BRANCH = 'if [ "$1" = --configure ]; then echo "GAIN=$2" > "$HERE/gains.sh"; exit; fi\n'
SCRIPT = (
    '#!/bin/sh\nHERE=$(dirname "$0")\n'
    + ("" if IS_CONTROL else BRANCH)
    + '. "$HERE/gains.sh"\nprintf %s "$GAIN" > "$1"\n'
)
FILES = {"calibrate.sh": SCRIPT, "gains.sh": "GAIN=new\n"}

run_check(lambda: check_stale_copy(FILES, IMAGE_COMMAND + PATCH_FUNCTION, "gains.sh"))
