"""The names that are no facts: a fixed list, and the stage's `unchecked_inputs`."""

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
# Font indexes, which the first job of each machine writes.
_FONT_CACHES = "{home}/.cache/matplotlib {home}/.cache/fontconfig /var/cache/fontconfig"
_BATCH_VARIABLES = """
    SLURM* SBATCH_* SRUN_* SALLOC_* PBS_* SGE_* LSF_* LSB_JOB* LSB_DJOB_* LSB_HOSTS LSB_MCPU_HOSTS LSB_QUEUE
    LSB_SUB* LSB_EXEC_* LSB_BATCH_JID LSB_AFFINITY_HOSTFILE LSB_RANK_HOSTFILE _CONDOR_* BATCH_SYSTEM
    PMI_* PMIX_* OMPI_* PRTE_* HYDRA_* I_MPI_HYDRA_* CUDA_VISIBLE_DEVICES ROCR_VISIBLE_DEVICES
    GPU_DEVICE_ORDINAL ZE_AFFINITY_MASK OMP_NUM_THREADS OPENBLAS_NUM_THREADS MKL_NUM_THREADS SKYLEDGER_*
    TMPDIR
"""
_LOGIN_VARIABLES = """
    _ USER LOGNAME HOST HOSTNAME MAIL PWD OLDPWD SHLVL SSH_* SUDO_* XDG_SESSION_* XDG_RUNTIME_DIR DBUS_*
    TERM COLORTERM LS_COLORS TMUX TMUX_PANE STY KRB5CCNAME X509_USER_PROXY
    INVOCATION_ID JOURNAL_STREAM SYSTEMD_EXEC_PID NOTIFY_SOCKET MEMORY_PRESSURE_* PYTEST_CURRENT_TEST
"""
# A pipeline may use these names for its settings, so they are excluded only with the system's kind of value.
_SYSTEM_ASSIGNMENT = re.compile(r"ENVIRONMENT=BATCH|TE?MP=/.*|(?:COLUMNS|LINES)=\d+|DISPLAY=.*:[\d.]+")
# Libraries create these on first use. The files in them are facts, but the directories themselves are not.
CREATED_DIRECTORIES = frozenset(
    f"{{home}}/{name}"
    for name in (
        *(".cache", ".cache/astropy", ".config", ".config/astropy", ".config/matplotlib"),
        *(".astropy", ".astropy/cache", ".astropy/config", ".conda"),
    )
)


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
        *f"{_MACHINE_IDENTITY} {_FONT_CACHES}".split(),
        *(f"env.{name}" for name in f"{_BATCH_VARIABLES} {_LOGIN_VARIABLES}".split()),
    ]
)


def is_system_variable(name: str, variables: Mapping[str, str]) -> bool:
    """Whether a batch system or a login has set it. GNU Screen sets `WINDOW` together with `STY`."""
    return bool(
        FIXED_EXCLUSIONS.find_pattern(f"env.{name}")
        or _SYSTEM_ASSIGNMENT.fullmatch(f"{name}={variables[name]}")
        or (name == "WINDOW" and "STY" in variables)
    )
