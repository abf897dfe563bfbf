#!/usr/bin/env python
"""PI23: a command that exits with code 0 and leaves its outputs succeeds.

The script redirects its stdout to an output, and kills its watchdog subshell before it exits. The subshell's
`sleep` remains, and has inherited the descriptor. The control redirects the subshell to /dev/null.
"""

from pipelines import IMAGE_COMMAND, PATCH_FUNCTION, check_completion
from support import IS_CONTROL, run_check

SCRIPT = f"""
    #!/bin/bash
    exec > "$1"
    (sleep 600; kill $$) {"> /dev/null" if IS_CONTROL else ""} &
    sleep 0.2
    echo pixels
    kill $!
"""
run_check(lambda: check_completion({"calibrate.sh": SCRIPT}, IMAGE_COMMAND + PATCH_FUNCTION, slot_count=4))
