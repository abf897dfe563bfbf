#!/usr/bin/env python
"""UP14: `pilots slurm --count 0` exits only when no pilot is left.

A pilot is preempted while it drains (PreemptMode=REQUEUE). Slurm lists it as COMPLETING for KillWait, and
then as PENDING. The command takes COMPLETING for the end and exits with code 0, and the pilot starts again as
a worker that nothing drains. The control has no preemption. It needs root, slurm-wlm and munge.
"""

from requeues import check_requeued_pilot
from support import enter_network_namespace, run_check

enter_network_namespace()
run_check(lambda: check_requeued_pilot(kill_wait_s=30, interval_s=10))
