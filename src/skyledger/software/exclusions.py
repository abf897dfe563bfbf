"""The names that are no facts: a fixed list, and the stage's `unchecked_inputs`."""

import os
import re
from collections.abc import Iterable, Mapping

# With `environment`, the operator's declaration stands for these, except for /usr/local.
SYSTEM_PATH = re.compile(r"/(?:bin|sbin|lib|lib32|lib64|etc|usr(?!/local(?:/|$)))(?:/|$)")
KERNEL_PATH = re.compile(r"/(?:proc|sys|dev(?!/shm(?:/|$)))(?:/|$)")
DISTRIBUTION_PATH = re.compile(r"/skyledger-[^/]+\.dist-info(?:/|$)")  # An upgrade of skyledger renames it.

_MACHINE_IDENTITY = """
    /etc/passwd /etc/group /etc/shadow /etc/hosts /etc/hostname /etc/host.conf /etc/resolv.conf /etc/gai.conf
    /etc/nsswitch.conf /etc/machine-id /etc/mtab /run/nscd /var/run/nscd /var/db/nscd /var/lib/sss /run/nslcd
    /var/run/nslcd /run/systemd /run/userdb /run/host/userdb /etc/userdb /run/utmp /var/run/utmp /run/udev
"""
# Font indexes, which the first job of each machine writes, and skyledger's own cache.
_CACHES = "{home}/.cache/matplotlib {home}/.cache/fontconfig /var/cache/fontconfig {home}/.cache/skyledger"
_BATCH_VARIABLES = """
    SLURM* SBATCH_* SRUN_* SALLOC_* _CONDOR_* BATCH_SYSTEM PMIX_* OMPI_* PRTE_* I_MPI_HYDRA_* HYDRA_BOOTSTRAP*
    HYDRA_LAUNCHER* CUDA_VISIBLE_DEVICES ROCR_VISIBLE_DEVICES GPU_DEVICE_ORDINAL ZE_AFFINITY_MASK
    OMP_NUM_THREADS OPENBLAS_NUM_THREADS MKL_NUM_THREADS SKYLEDGER_* TMPDIR
"""
_LSF_VARIABLES = """
    LSF_* LSB_JOB* LSB_DJOB_* LSB_HOSTS LSB_MCPU_HOSTS LSB_QUEUE LSB_SUB* LSB_EXEC_* LSB_BATCH_JID
    LSB_AFFINITY_HOSTFILE LSB_RANK_HOSTFILE
"""
# `LSF_FWHM` may be a line-spread function's width. So these are a system's only beside its job's identifier.
_VARIABLES_BY_IDENTIFIER = {
    "LSB_JOBID": _LSF_VARIABLES,
    "PBS_JOBID": "PBS_*",
    "SGE_TASK_ID": "SGE_*",
    "PMI_RANK": "PMI_* HYDRA_*",
    "STY": "WINDOW",
}
# The C shell sets `HOST`, and a batch system may copy it from the submitting machine.
_HOST_VARIABLES = ("HOSTNAME", "SLURM_SUBMIT_HOST", "PBS_O_HOST", "LSB_SUB_HOST", "SGE_O_HOST")
_LOGIN_VARIABLES = """
    _ USER LOGNAME HOSTNAME MAIL PWD OLDPWD SHLVL SSH_* SUDO_* XDG_SESSION_* XDG_RUNTIME_DIR DBUS_*
    TERM COLORTERM LS_COLORS TMUX TMUX_PANE STY KRB5CCNAME X509_USER_PROXY
    INVOCATION_ID JOURNAL_STREAM SYSTEMD_EXEC_PID NOTIFY_SOCKET MEMORY_PRESSURE_* PYTEST_CURRENT_TEST
"""
# A pipeline may use these names for its settings, so they are excluded only with the system's kind of value.
_SYSTEM_ASSIGNMENT = re.compile(r"ENVIRONMENT=BATCH|TE?MP=/.*|(?:COLUMNS|LINES)=\d+|DISPLAY=.*:[\d.]+")
# Libraries create these on first use. The files in them are facts, and an absent one must stay empty.
CREATED_DIRECTORIES = frozenset(
    f"{{home}}/{name}"
    for name in (
        *(".cache", ".cache/astropy", ".config", ".config/astropy", ".config/matplotlib"),
        *(".astropy", ".astropy/cache", ".astropy/config", ".conda"),
    )
)
CACHE_DIRECTORY = "{home}/.cache"  # Unrelated programs, such as pip, add files to it.
# Unlike caches, jobs do not fill these.
CONFIGURATION_PREFIXES = ("{home}/.config/", "{home}/.astropy/config/")


class NameFilter:
    """A pattern matches a name and every path under it. `*` matches any characters."""

    def __init__(self, patterns: Iterable[str]) -> None:
        self._patterns = list(patterns)
        groups = (
            "(" + ".*".join(map(re.escape, pattern.rstrip("/").split("*"))) + ")"
            for pattern in self._patterns
        )
        self._expression = re.compile(rf"(?:{'|'.join(groups) or '(?!)'})(?:/|\Z)", re.DOTALL)

    def find_pattern(self, name: str) -> str | None:
        match = self._expression.match(name)
        return self._patterns[match.lastindex - 1] if match and match.lastindex else None


FIXED_EXCLUSIONS = NameFilter(
    [
        *f"{_MACHINE_IDENTITY} {_CACHES}".split(),
        *(f"env.{name}" for name in f"{_BATCH_VARIABLES} {_LOGIN_VARIABLES}".split()),
    ]
)
_FILTERS_BY_IDENTIFIER = {name: NameFilter(text.split()) for name, text in _VARIABLES_BY_IDENTIFIER.items()}


def is_system_variable(name: str, variables: Mapping[str, str]) -> bool:
    """Whether a batch system or a login has set it."""
    if name == "HOST":
        hosts = [os.uname().nodename, *(variables[item] for item in _HOST_VARIABLES if item in variables)]
        return variables[name].partition(".")[0] in (host.partition(".")[0] for host in hosts)
    return bool(
        FIXED_EXCLUSIONS.find_pattern(f"env.{name}")
        or _SYSTEM_ASSIGNMENT.fullmatch(f"{name}={variables[name]}")
        or any(key in variables and item.find_pattern(name) for key, item in _FILTERS_BY_IDENTIFIER.items())
    )
