"""A real one-node Slurm in a network namespace of its own, which has only the loopback interface."""

import contextlib
import os
import shutil
import socket
import subprocess

from tests.deploy.polling import wait_until

PROGRAMS = ("slurmctld", "slurmd", "sbatch", "munged", "ip", "unshare", "nsenter")
# Without a second address, getaddrinfo with AI_ADDRCONFIG does not resolve 127.0.0.1.
NAMESPACE_SCRIPT = "ip link set lo up && ip addr add 127.0.0.2/8 dev lo && echo ready && exec cat"
CONFIGURATION = """
ClusterName=test
SlurmctldHost={host}(127.0.0.1)
SlurmUser=root
AuthInfo=socket={directory}/munge.socket
CommunicationParameters=NoCtldInAddrAny,NoInAddrAny
StateSaveLocation={directory}/state
SlurmdSpoolDir={directory}/spool
SlurmctldPidFile={directory}/slurmctld.pid
SlurmdPidFile={directory}/slurmd.pid
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU
SchedulerParameters=batch_sched_delay=0
SlurmdParameters=config_overrides
MailProg=/bin/true
NodeName={host} NodeAddr=127.0.0.1 CPUs=64
PreemptType=preempt/partition_prio
PreemptMode=CANCEL
PartitionName=main Nodes=ALL Default=YES Hidden=YES State=UP GraceTime=3600
PartitionName=urgent Nodes=ALL State=UP PriorityTier=2
"""


def find_skip_reason():
    if missing_programs := [program for program in PROGRAMS if not shutil.which(program)]:
        return f"needs {', '.join(missing_programs)}, from Debian's slurm-wlm, munge and iproute2"
    if os.geteuid() != 0 or subprocess.run(["unshare", "--net", "true"], capture_output=True).returncode:
        return "needs root and network namespaces"
    return None


@contextlib.contextmanager
def start_slurm(directory):
    """Yield the command prefix that runs a program inside the namespace."""
    host = socket.gethostname().partition(".")[0]
    (directory / "slurm.conf").write_text(CONFIGURATION.format(host=host, directory=directory))
    for name in ("state", "spool"):
        (directory / name).mkdir()
    subprocess.run(["mungekey", "--create", f"--keyfile={directory}/munge.key"], check=True)
    munge_options = [f"--{kind}-file={directory}/munge.{kind}" for kind in ("key", "pid", "seed")]
    with contextlib.ExitStack() as stack:
        log = stack.enter_context((directory / "daemons.log").open("w"))
        command = ["unshare", "--net", "sh", "-c", NAMESPACE_SCRIPT]
        owner = stack.enter_context(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        assert owner.stdout.readline() == b"ready\n"
        prefix = ["nsenter", f"--net=/proc/{owner.pid}/ns/net", "env", f"SLURM_CONF={directory}/slurm.conf"]

        def start_daemon(*command):
            daemon = stack.enter_context(subprocess.Popen([*prefix, *command], stdout=log, stderr=log))
            stack.callback(daemon.terminate)

        start_daemon("munged", "--foreground", f"--socket={directory}/munge.socket", *munge_options)
        wait_until((directory / "munge.socket").exists)
        start_daemon("slurmctld", "-D")
        start_daemon("slurmd", "-D")
        wait_until(lambda: b"idle" in subprocess.run([*prefix, "sinfo"], capture_output=True).stdout)
        try:
            yield prefix
        finally:
            subprocess.run([*prefix, "scancel", "--partition=main"], check=True)
            wait_until(lambda: not subprocess.check_output([*prefix, "squeue", "--noheader"]))
