"""Computes the current value of a fact about a path."""

import errno
import hashlib
import hmac
import os
import re
import stat
from collections.abc import Iterable, Mapping

from skyledger.software.context import Context
from skyledger.software.databases import is_empty_log
from skyledger.software.digests import BYTECODE_HEADER_BYTES, FileHasher
from skyledger.software.exclusions import DISTRIBUTION_PATH, FIXED_EXCLUSIONS
from skyledger.software.privacy import is_owner_only_file, is_private_file
from skyledger.software.records import ABSENT, CONCEALED_PREFIX, conceal_digest, is_own_name

ACCESS_MODES = {"readable": os.R_OK, "writable": os.W_OK, "searchable": os.X_OK}
# The entries that each kind of listing includes, by the end of their names.
LISTING_SUFFIXES = {"names": ("",), "pth_files": (".pth",), "distributions": ("-info", ".egg", ".egg-link")}
PATH_ASPECTS = frozenset(
    ("content", "bytecode", "type", "size", "link", "target", "module", "attributes", "empty")
).union(ACCESS_MODES, LISTING_SUFFIXES)
IDENTITY_PREFIX = "same as "  # Of an aspect. Another path's name follows.
ATTRIBUTE_PREFIX = "user."
MODULE_SUFFIXES = (".py", ".pyc", ".so")
NO_LINK = "none"
EXISTING_TYPES = ("file", "executable", "directory", "special")
BYTECODE_DIRECTORY = "__pycache__"
JOB_DIRECTORY_PREFIX = "skyledger-job-"  # Also of the input cache, and of a fork server's imports.
# The files of Python and of Numba, which both write them under a temporary name first.
CACHE_FILE_NAME = re.compile(r"\.(?:pyc(?:\.\d+)?|nb[ic](?:\.tmp\.[\w-]+)?)\Z")
HASHED_LISTING_PREFIX = "/"  # No entry starts with it.
MAX_LISTING_LENGTH = 16 << 10
_INSTALLED_PREFIXES = tuple(
    f"{root}/{name}" for root in ("{prefix}", "{base_prefix}") for name in ("lib", "bin/", "pyvenv.cfg")
)


def is_path_aspect(aspect: str) -> bool:
    """Whether `evaluate_fact` can compute it."""
    return aspect in PATH_ASPECTS or aspect.startswith(IDENTITY_PREFIX)


def is_bytecode_directory(path: str) -> bool:
    return path.endswith(f"/{BYTECODE_DIRECTORY}")


def evaluate_fact(aspect: str, path: str, context: Context, hasher: FileHasher) -> str:
    """Blocks. The value of an error is its name."""
    try:
        match aspect:
            case "content" | "bytecode":
                if not stat.S_ISREG((status := os.stat(path)).st_mode) or is_empty_log(path):
                    return ABSENT
                if aspect == "bytecode":
                    return hash_bytecode(path, path, [], context, hasher)
                return encode_contents(hasher.hash_file(path).digest, status, path, context)
            case "type":
                return describe_mode(os.stat(path).st_mode)
            case "size":
                return str(os.stat(path).st_size)
            case "link":
                return context.label_path(os.readlink(path)) if os.path.islink(path) else NO_LINK
            case "target":
                return context.label_path(os.path.realpath(path))
            case "module":
                directory, name = os.path.split(path)
                return encode_module_entries(name, _list_names(directory))
            case "empty":
                return str(not _has_files(path, context))
            case "attributes":
                return _hash_attributes(path, context.key)
            case _ if aspect.startswith(IDENTITY_PREFIX):
                other_path = context.expand_label(aspect.removeprefix(IDENTITY_PREFIX))
                return str(
                    all(map(os.path.exists, (path, other_path))) and os.path.samefile(path, other_path)
                )
            case "names" if is_bytecode_directory(path):  # The first job of each machine creates it.
                return encode_listing(aspect, list_entries(path, True) if os.path.exists(path) else {})
            case _ if aspect in ACCESS_MODES:
                return str(os.access(path, ACCESS_MODES[aspect]))
            case _:
                return encode_listing(aspect, list_entries(path))
    except OSError as error:
        return describe_error(error.errno or errno.EIO)


def encode_contents(digest: str, status: os.stat_result, path: str, context: Context) -> str:
    """A release exports the value, and the plain digest of a password file would let a reader guess it."""
    if is_own_name(name := context.label_path(path)) and "/." not in name:  # `submit` omits hidden files.
        return context.encode_own_digest(digest)
    if context.has_narrow_concealment:
        return _compute_keyed_digest(digest, context) if is_owner_only_file(status) else digest
    return conceal_digest(digest, context.key) if _may_hold_password(status, path, context) else digest


def hash_bytecode(
    path: str, readable_path: str, source_paths: list[str], context: Context, hasher: FileHasher
) -> str:
    """Blocks. Bytecode has its source's constants, and keeps the mode that the source had at the time."""
    digest = hasher.hash_file(readable_path, BYTECODE_HEADER_BYTES).digest
    is_private = not context.has_narrow_concealment and (
        _may_hold_password(os.stat(readable_path), path, context)
        or any(_may_hold_password(os.stat(item), item, context) for item in source_paths)
    )
    return conceal_digest(digest, context.key) if is_private else digest


def is_same_contents(first_value: str, second_value: str, context: Context) -> bool:
    """A file's permissions decide whether its digest is keyed."""
    first, second = (value.removeprefix(CONCEALED_PREFIX) for value in (first_value, second_value))
    first_keyed, second_keyed = (_compute_keyed_digest(item, context) for item in (first, second))
    return first in (second, second_keyed) or second == first_keyed


def _compute_keyed_digest(digest: str, context: Context) -> str:
    return conceal_digest(digest, context.key).removeprefix(CONCEALED_PREFIX)


def _may_hold_password(status: os.stat_result, path: str, context: Context) -> bool:
    """Two values of one file are comparable without the key only if all workers decide alike."""
    name = context.label_path(path)
    if is_own_name(name) and "/." in name:  # Sites compare it, and their directories have different modes.
        return status.st_size > 0
    if name.startswith(_INSTALLED_PREFIXES):  # Published packages, which are often under a private home.
        return status.st_size > 0 and not status.st_mode & stat.S_IROTH
    return is_private_file(status, path)


def describe_error(error_number: int) -> str:
    return ABSENT if error_number == errno.ENOENT else errno.errorcode.get(error_number, str(error_number))


def describe_mode(mode: int) -> str:
    if stat.S_ISREG(mode):
        return "executable" if mode & stat.S_IXUSR else "file"
    return "directory" if stat.S_ISDIR(mode) else "special"


def list_entries(path: str, omits_cache_files: bool = False) -> dict[str, str]:
    """Return a letter for each entry's type, which `getdents` reports with its name."""
    with os.scandir(path) as entries:
        return {
            entry.name: _describe_entry(entry)
            for entry in entries
            if entry.name != BYTECODE_DIRECTORY
            and not (omits_cache_files and CACHE_FILE_NAME.search(entry.name))
            and not entry.name.startswith(JOB_DIRECTORY_PREFIX)
            and not DISTRIBUTION_PATH.match(f"/{entry.name}")
        }


def encode_listing(aspect: str, entries: Mapping[str, str]) -> str:
    names = sorted(name for name in entries if name.lower().endswith(LISTING_SUFFIXES[aspect]))
    text = "/".join(entries[name] + name for name in names)
    if len(text) > MAX_LISTING_LENGTH:
        return HASHED_LISTING_PREFIX + hashlib.sha256(os.fsencode(text)).hexdigest()
    return text


def encode_module_entries(name: str, entries: Iterable[str]) -> str:
    """Return those of a directory's `entries` that `import name` can select."""
    prefix = f"{name}."
    return "/".join(
        sorted(
            item
            for item in entries
            if item == name or (item.startswith(prefix) and item.endswith(MODULE_SUFFIXES))
        )
    )


def decode_listing(value: str) -> dict[str, str] | None:
    """Return what `list_entries` did, or None if the listing was too long to keep."""
    if value.startswith(HASHED_LISTING_PREFIX):
        return None
    return {entry[1:]: entry[0] for entry in value.split("/") if entry}


def _hash_attributes(path: str, key: bytes) -> str:
    """Return "" if the file has no extended attribute in the user namespace, or its filesystem has none."""
    try:
        names = sorted(name for name in os.listxattr(path) if name.startswith(ATTRIBUTE_PREFIX))
    except OSError as error:
        if error.errno != errno.ENOTSUP:
            raise
        return ""
    text = ascii([(name, os.getxattr(path, name)) for name in names])
    return hmac.digest(key, text.encode(), "sha256").hex() if names else ""


def _has_files(path: str, context: Context) -> bool:
    if FIXED_EXCLUSIONS.find_pattern(context.label_path(path)):
        return False
    if os.path.islink(path) or not os.path.isdir(path):
        return os.path.lexists(path)
    return any(_has_files(f"{path}/{name}", context) for name in os.listdir(path))


def _list_names(directory: str) -> list[str]:
    """The importer takes a directory that it cannot list for an empty one."""
    try:
        return os.listdir(directory)
    except OSError:
        return []


def _describe_entry(entry: os.DirEntry[str]) -> str:
    return "l" if entry.is_symlink() else "d" if entry.is_dir() else "f" if entry.is_file() else "s"
