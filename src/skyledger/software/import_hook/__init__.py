"""Loads `sitecustomize.py`, beside this file, into each Python interpreter that a traced job executes.

The tracer prepends this directory to the `PYTHONPATH` of that process alone, after its `execve`, and the hook
restores the variable. So a wrapper can neither read the directory nor remove it. See journal/import-hook.md.
"""

import os
import re
import struct
from collections.abc import Iterable

from skyledger.software.kernel import Ptrace, Tracee

HOOK_DIRECTORY = os.path.dirname(os.path.abspath(__file__))
# The kernel maps 128 KiB below the initial stack. A larger copy gets no hook, which only costs reuse.
MAX_STACK_COPY_BYTES = 96 << 10
_INTERPRETER_NAME = re.compile(r"(?:platform-)?(?:python|pypy)[\d.]*[dmtu]*")
_VARIABLE_PREFIX = "PYTHONPATH="
_WORD_BYTES, _STACK_ALIGNMENT = 8, 16


def inject_import_hook(ptrace: Ptrace, tracee: Tracee) -> None:
    """Call at the `exec` stop. It copies `argc`, `argv`, `envp` and `auxv`, with one changed variable."""
    if not _INTERPRETER_NAME.fullmatch(os.path.basename(os.readlink(f"/proc/{tracee.pid}/exe"))):
        return
    stack_pointer = ptrace.read_stack_pointer(tracee.pid)
    data = tracee.read_memory(stack_pointer, MAX_STACK_COPY_BYTES)
    words = memoryview(data)[: len(data) - len(data) % _WORD_BYTES].cast("Q").tolist()
    variables_start = words[0] + 2
    try:
        variables_end = words.index(0, variables_start)
        # `auxv` has pairs of a type and a value, and ends with the type 0.
        vectors_end = variables_end + 3 + 2 * words[variables_end + 1 :: 2].index(0)
    except ValueError:
        return
    if not _imports_hook(map(tracee.read_string, words[2 : variables_start - 1])):
        return
    prefix, addresses, search_path = _VARIABLE_PREFIX.encode(), [], None
    for address, variable in zip(
        words[variables_start:variables_end], _read_variables(tracee.pid), strict=False
    ):
        if not variable.startswith(prefix):
            addresses.append(address)
        elif search_path is None:
            search_path = os.fsdecode(variable.removeprefix(prefix))
    text = os.fsencode(f"{_VARIABLE_PREFIX}{_prepend_hook(search_path)}\0")
    text_address = stack_pointer - len(text)
    vectors = [*words[:variables_start], *addresses, text_address, *words[variables_end:vectors_end]]
    new_pointer = (text_address - len(vectors) * _WORD_BYTES) & -_STACK_ALIGNMENT
    if stack_pointer - new_pointer <= MAX_STACK_COPY_BYTES:
        copy = struct.pack(f"{len(vectors)}Q", *vectors).ljust(text_address - new_pointer, b"\0") + text
        if tracee.write_memory(new_pointer, copy):
            ptrace.write_stack_pointer(tracee.pid, new_pointer)


def _read_variables(pid: int) -> list[bytes]:
    """They are in the order of `envp`."""
    with open(f"/proc/{pid}/environ", "rb") as file:
        return file.read().split(b"\0")


def _prepend_hook(search_path: str | None) -> str:
    """An empty entry would add the working directory, so a final slash stands for an empty variable."""
    if search_path is None:
        return HOOK_DIRECTORY
    return f"{HOOK_DIRECTORY}:{search_path}" if search_path else f"{HOOK_DIRECTORY}/"


def _imports_hook(arguments: Iterable[str]) -> bool:
    """With `-E`, `-I` or `-S`, the hook would not run, and nothing would restore the variable."""
    for argument in (remaining := iter(arguments)):
        if argument == "--check-hash-based-pycs":
            next(remaining, None)
            continue
        if not argument.startswith("-") or argument in ("-", "--"):
            break
        flags, option, value = re.split(r"([cmQWX]|\Z)", argument, maxsplit=1)
        if re.search("[EIS]", flags):
            return False
        if option in ("c", "m"):
            break
        if option and not value:
            next(remaining, None)
    return True
