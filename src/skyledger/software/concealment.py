"""Keeps variables' values out of the names in a record, which a release publishes.

A job may test whether a token is a file's name, as in `[ -f "$TOKEN" ]`. The path then gets `{env.TOKEN}` in
place of the value, unless the part with the value exists. Only then is the value certainly a path.
"""

import os
import re
from collections.abc import Callable

from skyledger.software.context import Context, normalize_value
from skyledger.software.evaluation import EXISTING_TYPES
from skyledger.software.exclusions import is_system_variable
from skyledger.software.records import ABSENT, Facts

PROBE_ASPECT = "probe"
MIN_SUBSTRING_LENGTH = 8  # A shorter value, or an absolute path, counts only as the end of a name.


class ValueConcealer:
    def __init__(self, context: Context, is_submitted: Callable[[str], bool]) -> None:
        """`is_submitted` tells the names that the plan has published already."""
        self._context = context
        self._is_submitted = is_submitted
        self._variables: dict[str, str] = {}  # By the form that a value has in a name.
        patterns = {}
        for variable, value in sorted(context.variables.items()):
            is_checked = ("variable", f"env.{variable}") in context.declared_facts
            text = normalize_value(value)
            is_substring = len(text) >= MIN_SUBSTRING_LENGTH and not value.startswith("/")
            # Reuse puts a worker's own value back, which equals this one only for a checked variable.
            if text.strip("./") and (
                is_checked
                or (len(text) >= MIN_SUBSTRING_LENGTH and not is_system_variable(variable, context.variables))
            ):
                patterns[text] = re.escape(text) if is_substring else rf"(?<=/){re.escape(text)}\Z"
                self._variables.setdefault(text, variable)
        longest_first = map(patterns.get, sorted(patterns, key=len, reverse=True))
        self._expression = re.compile("|".join(filter(None, longest_first)) or "(?!)")

    def conceal_values(self, facts: Facts) -> Facts:
        """Blocks. A `probe` fact lets a release compare a concealed absence with a presence elsewhere."""
        new_names, probes = {}, {}
        for (aspect, name), value in facts.items():
            start = name.find("/")  # A label is no part of the path.
            matches = list(self._expression.finditer(name, start)) if aspect == "type" and start >= 0 else []
            if not matches or self._is_submitted(name):
                continue
            concealed = name[:start] + self._expression.sub(self._format_placeholder, name[start:])
            probes[PROBE_ASPECT, concealed] = "present" if value in EXISTING_TYPES else ABSENT
            end = f"{name}/".index("/", matches[-1].end())
            if value not in EXISTING_TYPES and not os.path.lexists(self._context.expand_label(name[:end])):
                new_names[name] = concealed
        return {
            (aspect, new_names.get(name, name)): value for (aspect, name), value in facts.items()
        } | probes

    def _format_placeholder(self, match: re.Match[str]) -> str:
        return f"{{env.{self._variables[match[0]]}}}"
