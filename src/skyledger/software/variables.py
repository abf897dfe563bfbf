"""Compares the variables of a site's attempts. No tracer sees which ones a job uses, so each is a setting.

A difference refuses the release, unless it is known to be harmless. `verify` applies these rules to every
earlier release, so a name may be added to the lists, but removed only with a new `RECORD_VERSION`.
"""

import re
from collections.abc import Iterator
from typing import Generic, NamedTuple, TypeVar

from skyledger.software.exclusions import NameFilter
from skyledger.software.records import VERSION_KEY, Record

Source = TypeVar("Source")

# Roles and lookups compare the software that these select.
_SEARCH_VARIABLES = """
    PATH PYTHONPATH LD_LIBRARY_PATH MANPATH INFOPATH HOME VIRTUAL_ENV* _OLD_VIRTUAL_* CONDA_* _CONDA_*
    __CONDA_* _CE_* MAMBA_* PYENV_* LMOD_* __LMOD_* _ModuleTable* MODULEPATH* MODULESHOME MODULES_*
    __MODULES_* LOADEDMODULES _LMFILES_ BASH_FUNC_module* BASH_FUNC_ml* BASH_FUNC__module_raw*
    BASH_FUNC_which* which_declare
"""
_SESSION_VARIABLES = """
    SHELL PS1 PS2 PROMPT_COMMAND HISTSIZE HISTFILE* HISTCONTROL HISTTIMEFORMAT TMOUT MOTD_SHOWN USERNAME LOGIN
    EDITOR VISUAL PAGER BROWSER LESS LESSOPEN LESSCLOSE LSCOLORS CLICOLOR* NO_COLOR FORCE_COLOR COLORFGBG
    S_COLORS TERM_PROGRAM* TERM_SESSION_ID TERMINFO* TERMCAP TMUX_* GPG_* GIT_ASKPASS ITERM_* KITTY_*
    KONSOLE_* VTE_VERSION VSCODE_* JPY_* WSL* XDG_SEAT* XDG_VTNR XDG_CURRENT_DESKTOP XDG_MENU_PREFIX
    XDG_DATA_DIRS XDG_CONFIG_DIRS XAUTHORITY XMODIFIERS WINDOWID WINDOWPATH WAYLAND_DISPLAY DESKTOP_SESSION
    SESSION_MANAGER GDMSESSION GNOME_* GTK_* QT_* KDE_*SESSION* SELINUX_* REMOTEHOST DEBUGINFOD_* MANAGERPID*
    WATCHDOG_PID LISTEN_PID USER_INVOCATION_ID LANGUAGE LC_TERMINAL* LC_ADDRESS LC_IDENTIFICATION
    LC_MEASUREMENT LC_MESSAGES LC_MONETARY LC_NAME LC_PAPER LC_TELEPHONE PYTHONUNBUFFERED
    PYTHONDONTWRITEBYTECODE PYTHONFAULTHANDLER
"""
# HTCondor sets these to each slot's number of cores, and to its directory.
_SLOT_VARIABLES = """
    CUBACORES GOMAXPROCS JULIA_NUM_THREADS NUMEXPR_NUM_THREADS OMP_THREAD_LIMIT PYTHON_CPU_COUNT
    ROOT_MAX_THREADS TF_LOOP_PARALLEL_ITERATIONS TF_NUM_THREADS APPTAINER_CACHEDIR SINGULARITY_CACHEDIR
    NVIDIA_VISIBLE_DEVICES
"""
_HARMLESS_VARIABLES = NameFilter(
    f"env.{name}" for name in f"{_SEARCH_VARIABLES} {_SESSION_VARIABLES} {_SLOT_VARIABLES}".split()
)
# ssh forwards these. They change numbers, dates and order only in a program that loads such a file.
_LOCALE_VARIABLE = re.compile(r"env\.(?:LANG|LC_(?:ALL|CTYPE|NUMERIC|COLLATE|TIME))")
_LOCALE_FILE = re.compile(r"(?<!/C\.utf8)(?<!/C\.UTF-8)/(?:LC_NUMERIC|LC_COLLATE|LC_TIME|locale-archive)\Z")
_SCRATCH_VARIABLE = re.compile(r"TE?MP|SCRATCH|JOB_?ID")  # A prolog sets it, so other workers lack it.


class VariableDifference(NamedTuple, Generic[Source]):
    name: str
    first_source: Source
    second_source: Source


class _Baseline(Generic[Source]):
    """Finds the differences from the first record."""

    def __init__(self) -> None:
        self.differences: dict[str, VariableDifference[Source]] = {}
        self._first: tuple[dict[str, set[str]], Source] | None = None

    def add_values(self, values: dict[str, set[str]], source: Source) -> None:
        """Two sets of a variable's hashes agree if they share one. "" stands for its absence."""
        self._first = first_values, first_source = self._first or (values, source)
        for name in sorted((values.keys() | first_values.keys()) - self.differences.keys()):
            if values.get(name, {""}).isdisjoint(first_values.get(name, {""})):
                self.differences[name] = VariableDifference(name, first_source, source)


class VariableComparison(Generic[Source]):
    """Records without a version are from builds that only warned, and their releases must still verify."""

    def __init__(self) -> None:
        self._all_values = _Baseline[Source]()
        self._settings = _Baseline[Source]()
        self._may_use_locale = False

    def add_record(self, record: Record, source: Source) -> None:
        values = {name: {value} for (aspect, name), value in record.facts.items() if aspect == "variable"}
        if not values:  # A summary.
            return
        self._all_values.add_values(values, source)
        if VERSION_KEY in record.facts:
            self._settings.add_values(values | _list_pilot_values(record), source)
            self._may_use_locale = self._may_use_locale or _may_use_locale(record)

    def list_differences(self) -> Iterator[tuple[VariableDifference[Source], bool]]:
        """Yield each with whether it is only a warning."""
        for name, difference in self._all_values.differences.items():
            is_harmless = _HARMLESS_VARIABLES.find_pattern(name) or (
                _LOCALE_VARIABLE.fullmatch(name) and not self._may_use_locale
            )
            conflict = None if is_harmless else self._settings.differences.get(name)
            yield conflict or difference, conflict is None


def _list_pilot_values(record: Record) -> dict[str, set[str]]:
    return {
        name: {record.facts.get(("variable", name), ""), *hashes.split()}
        | ({""} if _SCRATCH_VARIABLE.search(name) else set())
        for (aspect, name), hashes in record.facts.items()
        if aspect == "pilot"
    }


def _may_use_locale(record: Record) -> bool:
    """A declared `environment` hides the system's files."""
    if record.environment is not None or record.unobserved_cause is not None:
        return True
    return any(aspect == "content" and _LOCALE_FILE.search(name) for aspect, name in record.facts)
