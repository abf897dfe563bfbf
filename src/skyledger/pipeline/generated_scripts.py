"""Recognizes the files that a shell script writes itself, which are no code of the pipeline's directory.

These rules are part of code digest version 4, so a change to them needs another version.
"""

import re
from pathlib import Path

_SHELL_SHEBANG = re.compile(r"#!.*sh\b")
_TOKEN = re.compile(r"""(?s)#[^\n]*|(?:\\.|"(?:\\.|[^"\\])*"|'[^']*'|[^\s;&|<>()"'\\])+|[<>]+|[;&|()\n]""")
_DIRECTORY_CHANGE = re.compile(r"\b(?:cd|pushd|popd)\b")
_COMPUTED_PATH = re.compile(r"[^(`]*\$[\w{][^(`]*")  # A substituted command may run a script.
_ASSIGNMENT = re.compile(r"(\w+)=[^(`]*")
_COMMAND_SEPARATORS = frozenset(";&|()\n")


def is_shell_script(path: Path, text: str) -> bool:
    return path.suffix.endswith("sh") or bool(_SHELL_SHEBANG.match(text))


def mask_generated_paths(text: str) -> str:
    """Replace each computed path that the script overwrites with `*`, which names no script."""
    # A relative path names another file after a change of the working directory.
    starts = [token.start() for token in _TOKEN.finditer(text) if _DIRECTORY_CHANGE.search(token[0])]
    ranges = zip([0, *starts], [*starts, len(text)], strict=True)
    return "".join(_mask_section(text[start:end], text[end:]) for start, end in ranges)


def _mask_section(text: str, later_text: str) -> str:
    tokens = _TOKEN.findall(text)
    words = set(map(_normalize_token, tokens))
    paths = {path for path in _list_overwritten_paths(tokens) if _COMPUTED_PATH.fullmatch(path)}
    for word in words:
        if (match := _ASSIGNMENT.fullmatch(word)) and (variable := f"${match[1]}") in paths:
            # The value may also name another file, as in `$HERE/$NAME` or with a second assignment.
            use = re.compile(rf"\${{?{match[1]}\b|^{match[1]}=")
            if set(filter(use.search, words)) == {word, variable} and not use.search(later_text):
                paths.add(word)
    return _TOKEN.sub(lambda token: "*" if _normalize_token(token[0]) in paths else token[0], text)


def _list_overwritten_paths(tokens: list[str]) -> set[str]:
    """Omit a path that the script tests, since it may write only a default for a missing file."""
    written_paths: set[str] = set()
    tested_paths: set[str] = set()
    command: list[str] = []
    for token in [*tokens, "\n"]:
        if token not in _COMMAND_SEPARATORS and not token.startswith("#"):
            if command[-1:] in ([">"], ["tee"]):
                written_paths.add(_normalize_token(token))
            command.append(token)
            continue
        if command[:1] in (["cp"], ["mv"]):
            written_paths.add(_normalize_token(command[-1]))
        if not {"[", "[[", "test"}.isdisjoint(command):
            tested_paths.update(map(_normalize_token, command))
        command = []
    return written_paths - tested_paths


def _normalize_token(token: str) -> str:
    return re.sub(r"\$\{(\w+)\}(?!\w)", r"$\1", re.sub("""["']""", "", token)).removeprefix("./")
