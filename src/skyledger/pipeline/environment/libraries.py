"""Locates the files of a Python interpreter's libraries, without importing them."""

import base64
import csv
import functools
import json
import os
import re
import subprocess
from collections.abc import Sequence
from contextlib import ExitStack
from itertools import filterfalse
from pathlib import Path
from typing import Any, NamedTuple

from skyledger.pipeline.command_files import list_files
from skyledger.pipeline.environment.programs import read_job_variables
from skyledger.pipeline.wal_databases import is_reader_file

MAX_LIBRARY_FILES = 50_000
MAX_LIBRARY_BYTES = 4 << 30
MAX_REHASHED_BYTES = 1 << 20  # A larger file that is as old as its RECORD has the digest that RECORD states.

# Only the interpreter itself knows its path, and the import hooks of its editable installations.
_LOCATOR_SCRIPT = """
import sys
sys.path[:] = sys.argv[1:] or filter(None, sys.path)
import importlib.machinery, importlib.metadata, importlib.util, json, os, pkgutil, site
standard_paths = [os.path.dirname(os.__file__) + suffix for suffix in ("", "/lib-dynload")]
points = [point for item in importlib.metadata.distributions() for point in item.entry_points]
plugins = [(point.group, point.value.split(":")[0]) for point in points if point.group != "console_scripts"]
roots = sys.path + [site.getusersitepackages()] * bool(site.ENABLE_USER_SITE)
print(json.dumps([sys.version.split()[0], plugins, roots]), flush=True)
for line in sys.stdin:
    name, *directories = json.loads(line)
    if name:
        specs = [importlib.machinery.PathFinder.find_spec(name, [path]) for path in directories]
        reply = []
        for spec in filter(None, [importlib.util.find_spec(name), *specs]):
            reply += spec.submodule_search_locations or [spec.origin] * spec.has_location
        reply = [path for path in reply if os.path.dirname(path) not in standard_paths]
    else:
        reply = [module.name for module in pkgutil.iter_modules(sys.path + directories)]
    print(json.dumps(reply), flush=True)
"""
_OMITTED_FILE = re.compile(r"^(\.\./)*(bin|share/(doc|man))/|\.dist-info/|\.(pyc|pth)$")
_REQUIREMENT = re.compile(r"^Requires-Dist: *([\w.-]+)(?!.*\bextra *==)", re.MULTILINE)


class OpaqueEnvironmentError(Exception):
    """Inspection cannot tell which software a stage uses."""


class SoftwareFile(NamedTuple):
    name: str  # The same on every machine. If it is empty, the file is only watched for changes.
    path: str
    sha256: str = ""  # Hexadecimal. If it is empty, the file is hashed from `offset`.
    offset: int = 0
    is_data: bool = False  # It is neither code nor part of a distribution, so jobs may write it.


class Interpreter:
    """A child process that locates top-level modules, on `search_path` or else on its default path."""

    def __init__(self, program: str, search_path: Sequence[str], processes: ExitStack) -> None:
        self._program = program
        self._process = subprocess.Popen(
            [program, "-c", _LOCATOR_SCRIPT, *search_path],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            env=read_job_variables(),
        )
        processes.enter_context(self._process)
        self._get_reply = functools.cache(self._send_query)
        # Each plugin is an entry point's group and module.
        self.version, self.plugins, self.search_path = self._read_reply()

    def _read_reply(self) -> Any:
        assert self._process.stdout is not None
        try:
            return json.loads(self._process.stdout.readline())
        except ValueError:
            raise OpaqueEnvironmentError(f"{self._program} cannot locate its modules") from None

    def locate_module(self, top_name: str, directories: list[Path]) -> list[Path]:
        """Return the module's file or the package's directories, on the path and in each of `directories`."""
        return list(map(Path, self._get_reply(top_name, *directories)))

    def list_modules(self, directories: list[Path]) -> list[str]:
        return self._get_reply("", *directories)

    def _send_query(self, name: str, *directories: Path) -> list[str]:
        assert self._process.stdin is not None
        self._process.stdin.write(json.dumps([name, *map(str, directories)]).encode() + b"\n")
        self._process.stdin.flush()
        return list(self._read_reply())


class Distribution:
    """An installer's .dist-info directory."""

    def __init__(self, record: Path) -> None:
        self.record = record
        self.name = _normalize_name(record.parent.name.partition("-")[0])
        self.record_text = "\n" + record.read_text()

    def list_requirements(self) -> set[str]:
        return set(map(_normalize_name, _REQUIREMENT.findall(self._read_metadata("METADATA"))))

    def bundles_shared_libraries(self) -> bool:
        return "manylinux" in self._read_metadata("WHEEL")

    def list_files(self, *, is_optional: bool) -> list[SoftwareFile]:
        """Omit documentation, and the files that installers generate, which depend on the location."""
        root, installed_at = str(self.record.parent.parent), self.record.stat().st_mtime_ns
        files = [SoftwareFile("", str(self.record))]
        for row in filter(None, csv.reader(self.record_text.splitlines())):
            name, checksum, size, *_ = *row, "", ""
            path = f"{root}/{name}"
            if _OMITTED_FILE.search(name) or not os.path.isfile(path):
                continue
            status, sha256 = os.stat(path), ""
            # A copy can keep an earlier modification time, but not its change time.
            is_intact = (
                max(status.st_mtime_ns, status.st_ctime_ns) <= installed_at and str(status.st_size) == size
            )
            is_trusted = is_intact and (
                is_optional or "/tests/" in name or status.st_size > MAX_REHASHED_BYTES
            )
            if is_trusted and re.fullmatch(r"sha256=[\w-]{43}", checksum):
                sha256 = base64.urlsafe_b64decode(checksum.removeprefix("sha256=") + "=").hex()
            files.append(SoftwareFile(name.replace("../", ""), path, sha256))
        return files

    def _read_metadata(self, name: str) -> str:
        path = self.record.with_name(name)
        return path.read_text(errors="replace") if path.exists() else ""


class SiteDirectory:
    """The distributions in one directory of an interpreter's path."""

    def __init__(self, root: Path) -> None:
        records = sorted(root.glob("*.dist-info/RECORD"))
        self.distributions = {item.name: item for item in map(Distribution, records)}
        self.find_owners = functools.cache(self._find_owners)

    def _find_owners(self, name: str) -> list[Distribution]:
        """Return the distributions that installed the file or directory `name`."""
        items = self.distributions.values()
        return [item for item in items if any(f"\n{name}{end}" in item.record_text for end in "/,")]


def select_library(location: Path, module_name: str) -> Path | None:
    """Return the module or outermost package that holds `module_name`, below any namespace packages."""
    for name in module_name.split(".")[1:]:
        if not location.is_dir() or (location / "__init__.py").exists() or any(location.glob(f"{name}.*")):
            break
        if not (location := location / name).is_dir():
            return None
    if location.is_dir() and not any(path.suffix in (".py", ".pyc", ".so") for path in location.iterdir()):
        return None  # Python would import any directory of this name, such as one of outputs.
    return next(filter(Path.exists, (location, *location.parents)))  # The parent is a ZIP archive.


def list_library_files(library: Path, name: str) -> list[SoftwareFile]:
    files, byte_count = list[SoftwareFile](), 0
    for path in filterfalse(is_reader_file, list_files(library)):
        byte_count += path.stat().st_size
        if len(files) > MAX_LIBRARY_FILES or byte_count > MAX_LIBRARY_BYTES:
            raise OpaqueEnvironmentError(
                f"{library} has over {MAX_LIBRARY_FILES} files or {MAX_LIBRARY_BYTES} bytes"
            )
        files.append(SoftwareFile(name + str(path).removeprefix(str(library)), str(path)))
    return files


def _normalize_name(name: str) -> str:
    return re.sub(r"[-_.]+", "_", name).lower()
