"""Reads TOML files into typed structs, with errors that name the file and the key."""

import re
import tomllib
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from skyledger.system.errors import InputError

ConfigT = TypeVar("ConfigT")

_FIELD_ERROR = re.compile(r"Object (?:contains )?(unknown|missing)(?: required)? field `(.*)`", re.DOTALL)


def load_toml(path: str | Path, config_type: type[ConfigT]) -> ConfigT:
    return convert_document(read_toml(path), config_type, path)


def read_toml(path: str | Path) -> dict[str, Any]:
    try:
        return tomllib.loads(Path(path).read_text(encoding="utf-8-sig"))
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from error
    except UnicodeDecodeError as error:
        raise InputError(f"{path}: TOML must be encoded as UTF-8: {error}") from error
    except tomllib.TOMLDecodeError as error:
        raise InputError(f"{path}: invalid TOML: {error}") from error


def convert_document(document: dict[str, Any], config_type: type[ConfigT], path: str | Path) -> ConfigT:
    """Validate a parsed TOML document. `path` is used only in error messages."""
    try:
        return msgspec.convert(document, config_type)
    except msgspec.ValidationError as error:
        message = _format_validation_error(error)
        if "[...]" in message:
            message = message.replace("[...]", f".{_find_invalid_name(document, config_type, error)}", 1)
        raise InputError(f"{path}: {message}") from error


def _find_invalid_name(document: dict[str, Any], config_type: type, error: msgspec.ValidationError) -> str:
    """msgspec omits the name of an entry in a table such as `[sites]`, so validate each entry alone."""
    table = str(error).rpartition("`$.")[2].partition("[...]")[0]
    for name, value in document.get(table, {}).items():
        try:
            msgspec.convert(document | {table: {name: value}}, config_type)
        except msgspec.ValidationError as entry_error:
            if str(entry_error) == str(error):
                return str(name)
    return "*"


def _format_validation_error(error: msgspec.ValidationError) -> str:
    """Rewrite msgspec's "MESSAGE - at `$.a.b`" with TOML's dotted keys."""
    message, _, location = str(error).partition(" - at `$")
    key = location.strip(".`")
    if match := _FIELD_ERROR.fullmatch(message):
        return f"{match[1]} key {'.'.join(filter(None, (key, match[2])))}"
    message = message.replace("Expected", "expected").replace(" | null", "").replace("`object`", "`table`")
    return f"{key}: {message}" if key else message
