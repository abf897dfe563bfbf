"""Selects the environment variables whose values may affect a stage's results."""

import functools
import hashlib
import os
import re
from collections.abc import Collection

from skyledger.config.credentials import find_credential, find_named_credential, is_secret_variable
from skyledger.pipeline.environment.programs import read_job_variables

_UPPERCASE_NAME = re.compile(r"\b[A-Z][A-Z0-9_]+\b")
_EXPANDED_NAME = re.compile(r"""(?:\$\{?|(?:environ|environ\.get|getenv)[\[(]\s*["'])(\w+)""")
# These differ between pilots or logins. For a search path, the digest has the files that it selects.
_IGNORED_NAME = re.compile(
    r"_.*|(?:SLURM\w*|SBATCH|SRUN|PBS|SGE|PMIX?|OMPI|SKYLEDGER|AWS|SSH|XDG|DBUS|SUDO|CONDA|X509|PYTEST)_.*"
    # LSF's own names, because LSB also means low surface brightness.
    r"|LSB_(?:D?JOB|HOSTS|MCPU_|QUEUE|SUB|EXEC_|MAX_NUM_|BATCH_|AFFINITY_|BIND_|RANK_|OUTDIR|\w+FILE$).*"
    r"|(?:(?:LOCAL|NODE|JOB)_)?(?:TMP|P?SCRATCH)(?:_DIR)?|(?:NUMBA|CUDA|CUPY|TRITON|PIP|UV)_CACHE_.*"
    r"|(?:.*_)?(?:TMPDIR|THREADS|VISIBLE_DEVICES)(?:_.*)?|(?:HTTPS?|FTP|ALL|NO)_PROXY"
    r"|(?:PYTHON|LD_LIBRARY_|MAN)?PATH|VIRTUAL_ENV|HOME|USER|LOGNAME|HOST(?:NAME)?|(?:OLD)?PWD|TEMP|KRB5CCNAME"
    r"|SHELL|SHLVL|DISPLAY|TERM|TMUX|STY|INVOCATION_ID|JOURNAL_STREAM",
    re.IGNORECASE,
)
# A NAME=value that only resembles a credential: a kind of pass, numbers, or too short for a password.
_ORDINARY_SETTING = re.compile(
    r"(?:\w+_)?(?:BAND|FILTER|LOW|HIGH|FIRST|SECOND|SINGLE|MULTI)_PASS=.*"
    r"|\w+_(?:PASS|SIG|SIGNATURE)=(?:.{0,6}|[-+\d.]*[., ][-+\d., e]*)",
    re.IGNORECASE,
)
_SERVICE_PASSWORD_NAME = re.compile(
    r"(?:\w+_)?(?:SMTP|IMAP|E?MAIL|S?FTP|HTTPS?|PROXY|LDAP|\w*SQL|PG|POSTGRES|REDIS|DATABASE|LOGIN|ADMIN)"
    r"_(?:PASS|PWD|AUTH)",
    re.IGNORECASE,
)
_URL_PASSWORD = re.compile(r"(://[^\s/?#@:]*):[^\s/?#@]*@")
MIN_TOKEN_LENGTH = 16  # A shorter value of a `*_TOKEN` may be a label, since services issue longer ones.
_SEARCH_PATH_NAMES = ("PATH", "PYTHONPATH", "LD_LIBRARY_PATH", "MANPATH")
# Libraries such as click and numba read these from a login, but a stage may use the name for a setting.
_LOGIN_NAME = re.compile(
    r"LANG|LANGUAGE|(?:LC|TERM|TMUX|JPY)_.*|EDITOR|VISUAL|PAGER|LESS|BROWSER|WAYLAND_DISPLAY|USERNAME"
    r"|(?:NO_|FORCE_|CLI)COLOR|LS_COLORS|COLORTERM|COLUMNS|LINES|ENVIRONMENT"
)


def find_variable_names(text: str) -> set[str]:
    """Return the words of `text` that may name an environment variable."""
    return {*_UPPERCASE_NAME.findall(text), *_EXPANDED_NAME.findall(text)}


def omit_login_names(names: Collection[str]) -> set[str]:
    return {name for name in names if not _LOGIN_NAME.fullmatch(name)}


def select_substituted_variables(*, is_in_path: bool = False) -> dict[str, str]:
    """Return the variables whose values may name software. `is_in_path` is for a component of a path.

    A pilot's partition `test` is no program. A search path is searched in order, which omits shadowed files.
    """
    return {
        name: value
        for name, value in read_job_variables().items()
        if name not in _SEARCH_PATH_NAMES
        and (is_in_path or "/" in value or not _IGNORED_NAME.fullmatch(name))
    }


def select_variables(names: Collection[str]) -> dict[str, str]:
    """Omit credentials, which are rotated, and which a published digest would let a reader guess."""
    return {
        name: value
        for name, value in read_job_variables().items()
        if name in names and not (_IGNORED_NAME.fullmatch(name) or _is_credential(name, value))
    }


def hash_ambiguous_variables(names: Collection[str]) -> dict[str, str]:
    """Return a password hash of each value that may be, or may contain, both a credential and a setting."""
    return {
        name: _hash_password(name, _URL_PASSWORD.sub(r"\1@", value))
        for name, value in read_job_variables().items()
        if name in names and not _IGNORED_NAME.fullmatch(name)
        if (_is_credential(name, value) or find_credential(value)) and not _has_credential_name(name, value)
    }


@functools.lru_cache
def _hash_password(name: str, value: str) -> str:
    """Releases publish the digest, so each guess of `value` must be expensive: 16 MiB, ten times over."""
    salt = os.fsencode(f"skyledger environment {name}")
    return hashlib.scrypt(os.fsencode(value), salt=salt, n=1 << 14, r=8, p=10).hex()


def _has_credential_name(name: str, value: str) -> bool:
    if name.upper().endswith("TOKEN") and len(value) < MIN_TOKEN_LENGTH:
        return False
    return bool(_SERVICE_PASSWORD_NAME.fullmatch(name) or find_named_credential(name, "value"))


def _is_credential(name: str, value: str) -> bool:
    """Narrower than `is_secret_variable`, because an omission from the digest allows stale reuse."""
    if _ORDINARY_SETTING.fullmatch(f"{name}={value}"):
        return find_named_credential(name, value) is not None
    return is_secret_variable(name, value)
