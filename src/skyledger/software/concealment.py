"""Keeps variables' values out of the names in a record, which a release publishes.

A job may test whether a token is a file's name, as in `[ -f "$TOKEN" ]`. The path then gets `{env.TOKEN}` in
place of the value, unless the part with the value exists. Only then is the value certainly a path.
"""

import os
import re
from collections.abc import Callable

from skyledger.software.context import Context, list_value_forms
from skyledger.software.evaluation import EXISTING_TYPES
from skyledger.software.exclusions import is_system_variable
from skyledger.software.records import ABSENT, Facts

PROBE_ASPECT = "probe"
MIN_SUBSTRING_LENGTH = 8  # A shorter value, or an absolute path, counts only as the end of a name.
MIN_SYSTEM_VALUE_LENGTH = 20  # A token, unlike a user's or a host's name.


class ValueConcealer:
    def __init__(self, context: Context, is_submitted: Callable[[str], bool]) -> None:
        """`is_submitted` tells the names that the plan has published already."""
        self._context = context
        self._is_submitted = is_submitted
        self._placeholders: dict[str, str] = {}  # By the form that a value has in a name.
        patterns = {}
        for variable, value in sorted(context.variables.items()):
            # Reuse puts a worker's own value back, which equals this one only for a checked variable.
            min_length = 0
            if ("variable", f"env.{variable}") not in context.declared_facts:
                is_system = is_system_variable(variable, context.variables)
                min_length = MIN_SYSTEM_VALUE_LENGTH if is_system else MIN_SUBSTRING_LENGTH
            forms = list_value_forms(value)
            is_path = value.startswith("/") and os.path.lexists("/" + value[1:].partition("/")[0])
            for index, text in enumerate(forms[:1] if is_path else forms):
                if text.strip("./") and len(text) >= min_length and text not in patterns:
                    is_substring = len(text) >= MIN_SUBSTRING_LENGTH and not value.startswith("/")
                    patterns[text] = re.escape(text) if is_substring else rf"(?<=/){re.escape(text)}\Z"
                    self._placeholders[text] = (
                        f"{{env.{variable}#{index}}}" if index else f"{{env.{variable}}}"
                    )
        longest_first = map(patterns.get, sorted(patterns, key=len, reverse=True))
        self._expression = re.compile("|".join(filter(None, longest_first)) or "(?!)")

    def conceal_values(self, facts: Facts) -> Facts:
        """Blocks. A `probe` fact lets a release compare a concealed absence with a presence elsewhere."""
        new_names, probes = {}, {}
        for (aspect, name), value in facts.items():
            start = name.find("/")  # A label is no part of the path.
            is_lookup = aspect in ("type", "link") and start >= 0
            matches = list(self._expression.finditer(name, start)) if is_lookup else []
            if not matches or self._is_submitted(name):
                continue
            concealed = name[:start] + self._expression.sub(self._format_placeholder, name[start:])
            if aspect == "type":
                probes[PROBE_ASPECT, concealed] = "present" if value in EXISTING_TYPES else ABSENT
            end = f"{name}/".index("/", matches[-1].end())
            was_present = facts.get(("type", name)) in EXISTING_TYPES
            if not (was_present or os.path.lexists(self._context.expand_label(name[:end]))):
                new_names[name] = concealed
        return {
            (aspect, new_names.get(name, name)): value for (aspect, name), value in facts.items()
        } | probes

    def _format_placeholder(self, match: re.Match[str]) -> str:
        return self._placeholders[match[0]]
