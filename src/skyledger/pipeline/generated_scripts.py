"""Recognizes the files that a shell script writes itself, which are no code of the pipeline's directory.

These rules are part of code digest version 4, so a change to them needs another version.
"""

import re
from itertools import pairwise
from pathlib import Path

_SHELL_SHEBANG = re.compile(r"#!.*(?<!c)sh\b")
SHELL_TOKEN = re.compile(
    r"""(?s)#[^\n]*|(?:\\.|"(?:\\.|[^"\\])*"|'[^']*'|[^\s;&|<>()"'\\])+|&?[<>]+&?|&&|\|\||;;|[;&|()\n]"""
)
# Group 1 has no comment: a `#!` line, an escaped character or quoted text. Nor is the `#2` of `run #2` one,
# or a `#` that precedes a quote and another command, since it may be within nested or multi-line quotes.
_COMMENT = re.compile(
    r"""(^#!.*|\\.|\$'(?:\\.|[^'\\\n])*'|"(?:\\.|[^"\\\n])*"|'[^'\n]*')"""
    r"""|^#.*|^[^\S\n]+#(?!\d).*|[^\S\n]#(?!\d|[^"'\n]{0,256}["'][)"' ]*[;&|]).*""",
    re.MULTILINE,
)
_DIRECTORY_CHANGE = re.compile(r"\b(?:cd|pushd|popd)\b")
_COMPUTED_PATH = re.compile(r"[^(`]*\$[\w{][^(`]*")  # A substituted command may run a script.
_ASSIGNMENT = re.compile(r"(\w+)=[^(`]*")
_OVERWRITING_OPTION = re.compile(r"-[afpvLT]+|--(?:force|verbose)?")
_COMMAND_SEPARATORS = frozenset({*";&|()\n", "&&", "||", ";;"})
_BLOCK_ENDS = {"then": "fi", "do": "done", "case": "esac", "{": "}", "(": ")"}
_LIST_END = ";"  # Ends the conditional part of `a && b` and `a || b`.


class _WrittenPaths:
    """The paths that every execution has overwritten by the current token."""

    def __init__(self) -> None:
        self._blocks: list[tuple[str, set[str]]] = [("", set())]  # The end token and the paths of each.

    def __contains__(self, path: str) -> bool:
        return any(path in paths for _, paths in self._blocks)

    def add_paths(self, paths: list[str]) -> None:
        self._blocks[-1][1].update(paths)

    def clear(self) -> None:
        for _, paths in self._blocks:
            paths.clear()

    def apply_control_token(self, token: str) -> None:
        if token in (";", "&", "\n", ";;", "||", *_BLOCK_ENDS.values()):
            while self._blocks[-1][0] == _LIST_END:
                self._blocks.pop()
        if token in ("else", ";;"):
            self._blocks[-1][1].clear()
        elif token == self._blocks[-1][0] or (token == "elif" and self._blocks[-1][0] == "fi"):
            self._blocks.pop()
        elif token in _BLOCK_ENDS or token in ("&&", "||"):
            self._blocks.append((_BLOCK_ENDS.get(token, _LIST_END), set()))


def is_shell_script(path: Path, text: str) -> bool:
    """Only the Bourne shell's syntax is parsed, so C shells are omitted."""
    return path.suffix in (".sh", ".bash", ".zsh", ".ksh") or bool(_SHELL_SHEBANG.match(text))


def remove_comments(text: str) -> str:
    return _COMMENT.sub(r"\1", text)


def mask_generated_paths(text: str) -> str:
    """Replace each computed path that the script must have overwritten with `*`, which names no script."""
    tokens = SHELL_TOKEN.findall(text)
    words = list(map(_normalize_token, tokens))
    indexes = _find_generated_tokens(tokens, words)
    masked_words = {words[index] for index in indexes}
    for index, word in enumerate(words):
        if (match := _ASSIGNMENT.fullmatch(word)) and f"${match[1]}" in masked_words:
            # The value may also name another file, as in `$HERE/$NAME` or with a second assignment.
            use = re.compile(rf"\${{?{match[1]}\b|^{match[1]}=")
            uses = {other for other, item in enumerate(words) if use.search(item)} - {index}
            if uses <= indexes and {words[other] for other in uses} == {f"${match[1]}"}:
                indexes.add(index)
    replacements = ("*" if index in indexes else token for index, token in enumerate(tokens))
    return SHELL_TOKEN.sub(lambda _: next(replacements), text)


def _find_generated_tokens(tokens: list[str], words: list[str]) -> set[int]:
    """Return the indexes of the paths that a command overwrites, and of their later uses in its block."""
    indexes: set[int] = set()
    written_paths, command, is_continued = _WrittenPaths(), list[int](), False
    for index, token in enumerate([*tokens, "\n"]):
        if token.startswith("#") or (is_continued and token == "\n"):
            continue
        is_continued = token in ("&&", "||", "|")
        is_keyword = not command and token in (*_BLOCK_ENDS, *_BLOCK_ENDS.values(), "else", "elif")
        if token in _COMMAND_SEPARATORS or is_keyword or token == "{":  # As in `function NAME {`.
            targets = [after for before, after in pairwise(command) if tokens[before] in (">", "&>", "tee")]
            if _overwrites_last_argument([words[item] for item in command]):
                targets.append(command[-1])
            targets = [target for target in targets if _COMPUTED_PATH.fullmatch(words[target])]
            indexes.update(targets)
            written_paths.add_paths([words[target] for target in targets])
            written_paths.apply_control_token(token)
            command = []
            continue
        command.append(index)
        if _DIRECTORY_CHANGE.search(token):  # A relative path then names another file.
            written_paths.clear()
        elif words[index] in written_paths:
            indexes.add(index)
    return indexes


def _overwrites_last_argument(words: list[str]) -> bool:
    """Any other option or operand may keep the file, as `-n` does, or make it a source, as `-t` does."""
    operands = [word for word in words[1:] if not _OVERWRITING_OPTION.fullmatch(word)]
    return words[:1] in (["cp"], ["mv"]) and len(operands) == 2 and not operands[0].startswith("-")


def _normalize_token(token: str) -> str:
    return re.sub(r"\$\{(\w+)\}(?!\w)", r"$\1", re.sub("""["']""", "", token)).removeprefix("./")
