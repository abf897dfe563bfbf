#!/usr/bin/env python
"""UP14: `pilots slurm --count 0` cancels pending pilots, drains running ones, and exits when none is left.

A pilot is preempted while it drains, and Slurm requeues it under the same job id (PreemptMode=REQUEUE). The
command has that id in its set of stopped pilots, so it neither cancels nor drains the requeued pilot, and
lists it as draining while it takes new jobs. The control has no preemption. It needs root, slurm-wlm and
munge.
"""

from requeues import check_requeued_pilot
from support import enter_network_namespace, run_check

enter_network_namespace()
run_check(lambda: check_requeued_pilot(kill_wait_s=1, interval_s=30))
