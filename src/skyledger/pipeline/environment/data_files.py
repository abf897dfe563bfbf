"""Describes the undeclared files that a stage's code, command, parameters and variables name (R18.1)."""

import ast
import fnmatch
import glob
import hashlib
import os
import re
import stat
from collections.abc import Collection, Iterable, Iterator, Mapping
from dataclasses import replace
from functools import partial
from itertools import islice
from pathlib import Path

from skyledger.config.command import expand_placeholders
from skyledger.config.credentials import find_named_credential
from skyledger.pipeline.command_files import list_files
from skyledger.pipeline.environment import references
from skyledger.pipeline.environment.adjacent_files import (
    count_script_ancestors,
    find_adjacent_paths,
    list_joined_paths,
    list_script_paths,
    list_script_patterns,
    omit_working_paths,
    read_constants,
    uses_script_path,
)
from skyledger.pipeline.environment.computed_names import (
    count_ancestors,
    is_campaign_file,
    join_format_strings,
    list_python_patterns,
    normalize_own_path,
    read_location_names,
)
from skyledger.pipeline.environment.discovery import MAX_SETTINGS_BYTES
from skyledger.pipeline.environment.libraries import OpaqueEnvironmentError
from skyledger.pipeline.environment.literal_paths import (
    PATH,
    list_message_words,
    list_python_paths,
    list_shell_paths,
)
from skyledger.pipeline.environment.mounts import read_mount
from skyledger.pipeline.environment.programs import is_code_file
from skyledger.pipeline.environment.references import References
from skyledger.pipeline.environment.selectable_scripts import list_selectable_scripts
from skyledger.pipeline.environment.unchecked_paths import build_unchecked_filter
from skyledger.pipeline.imports import parse_nodes
from skyledger.pipeline.versions import describe_site_scripts, find_code_files, find_stage_files
from skyledger.pipeline.wal_databases import is_reader_file
from skyledger.specs.pipeline import PipelineSpec

MAX_DATA_FILES = 10_000  # Under one path. Every worker lists them whenever it loads the pipeline.
MAX_PATH_LENGTH = 4096
MAX_HASHED_BYTES = 1 << 16  # A larger file counts by its size and modification time.
_SYSTEM_PATH = re.compile(
    r"/(?!dev/shm/.|run/media/.)(dev|proc|sys|run|(usr/)?(s?bin|lib(x?32|64|exec)?))(/|$)"
    r"|/((var/)?tmp|usr|etc)?$"
)
# Jobs write these, so they would change the digest in every campaign.
_OUTPUT_NAME = re.compile(r"(?<![a-z])(log|out|output|tmp|temp)(s|dir|file)?(?![a-z])", re.IGNORECASE)
# A final `log` in a table's name, as in `obs_log.csv`, does not identify an output.
_TABLE_LOG_WORD = re.compile(r"(?<=[_-])log(?=\.(e?csv|tsv|fits|parquet)$)", re.IGNORECASE)
# Precedes a path inside a value, as in `@/list`, `-c/file` and `--flats=/a,/b`.
_PATH_PREFIX = re.compile(r"(?:^-\w|[@=,:]|file://)(?=~?/[^/])")
_PATH_SUFFIX = re.compile(r"[_-]?(file(name)?|path|dir(ectory)?)$", re.IGNORECASE)
# A key and its absolute path in JSON, YAML, TOML, INI or a list of `KEY value` lines.
_PATH_SETTING = re.compile(r"""(?<![\w./-])([\w-]++)["']?[ \t]*+[:=]?[ \t]*+["']?(?<![\w-])(~?/[^\s"',;]+)""")
_PARENT_ACCESS = re.compile(r"\.parent\b|\bdirname\b|\.parents\[(\d)")
_PATTERN_COMPONENTS = re.compile(r"/[^/*]*\*.+")  # From the first with an asterisk that text follows.
_PLACEHOLDER_START = re.compile(r"[{%*?$]")


class DataFinder:
    def __init__(self, spec: PipelineSpec, stage_name: str, directory: Path | None) -> None:
        self._stage, parameters = spec.stages[stage_name], spec.get_parameters(stage_name)
        self._directory = directory
        self._is_unchecked = build_unchecked_filter(self._stage, directory)
        self._script_lines = describe_site_scripts(spec, stage_name, directory)
        stage_paths = [path for paths in find_stage_files(spec, stage_name, directory) for path in paths]
        modules = [path for path in find_code_files(spec, directory).values() if path.suffix == ".py"]
        self._code_paths = set(map(os.path.realpath, stage_paths + modules))
        constants = read_constants(sorted(path for path in stage_paths if path.suffix == ".py"))
        location_names = read_location_names(path for path in stage_paths if path.suffix == ".py")
        self._sources = [(path.parent, _parse_file(path, constants, location_names)) for path in stage_paths]
        self._selectable_sources = [
            (path.parent, _parse_file(path, constants, location_names))
            for path in list_selectable_scripts(self._stage, directory)
        ]
        values = {f"parameters.{name}": value for name, value in parameters.items()}

        def expand_template(template: str) -> str:
            return expand_placeholders(template, lambda name: values.get(name, "*"))

        self._settings = [*_iterate_strings(parameters), *map(expand_template, self._stage.command or ())]
        templates = (path for item in self._stage.external_inputs.values() for path in item.list_paths())
        self._declared_patterns = [item for item in map(expand_template, templates) if item.startswith("/")]
        self._credential_paths = _find_credential_paths(parameters)
        self._setting_references = _parse_text("\n".join(self._settings))
        # The stage's own files and settings name these variables.
        self.variable_names = self._setting_references.variable_names.union(
            *(found.variable_names for _, found in self._sources)
        )

    def describe_files(
        self, variables: Mapping[str, str], software_paths: Collection[str]
    ) -> dict[str, list[str]]:
        """Return lines for the digest, by named path. Raises `OpaqueEnvironmentError`."""
        self._credential_paths |= _find_credential_paths(variables)
        values = {
            name: [*value.split(os.pathsep), *list_shell_paths(value)]
            for name, value in variables.items()
            if not _OUTPUT_NAME.search(name)
        }
        settings = [
            *self._settings,
            *(item for name in values.keys() & self.variable_names for item in values[name]),
        ]
        settings += [path for setting in settings for path in _iterate_embedded_paths(setting)]
        names = {path: str(path) for path in _resolve_paths([*settings, *self._setting_references.words])}
        names |= self._find_literal_paths(self._sources)
        required_paths = set(names)
        for path in filter(self._is_checked_root, set(_resolve_paths(settings))):
            for nested_path in read_mount(path, partial(self._list_nested_files, path)):
                names.setdefault(nested_path, str(nested_path))
        if self._selectable_sources:  # Their paths are not required, since the stage may run none of them.
            names = self._find_literal_paths(self._sources + self._selectable_sources) | names
        names |= {path: str(path) for items in values.values() for path in _resolve_paths(items)}
        descriptions = {str(self._directory): self._script_lines} if self._script_lines else {}
        for root, name in names.items():
            if not self._is_checked_root(root):
                continue
            if lines := read_mount(
                root,
                partial(self._describe_root, root, name, software_paths, is_required=root in required_paths),
            ):
                descriptions[str(root)] = [*descriptions.get(str(root), ()), *lines]
        return descriptions

    def _is_checked_root(self, root: Path) -> bool:
        is_output = _OUTPUT_NAME.search(_TABLE_LOG_WORD.sub("", root.name))
        return not (_SYSTEM_PATH.match(str(root)) or is_output or self._is_unchecked(root))

    def _list_nested_files(self, path: Path) -> list[Path]:
        """Return the files that an undeclared settings file names. A directory there may be for outputs."""
        if not self._is_undeclared_input(path, path) or is_code_file(path) or not os.access(path, os.R_OK):
            return []
        paths = filter(self._is_checked_root, _resolve_paths(_parse_file(path, {}, set()).words))
        if not (file_paths := list(filter(os.path.isfile, paths))):
            return []  # Otherwise `path` is small enough to read.
        settings = dict(_PATH_SETTING.findall(path.read_text(errors="replace")))
        credential_paths = _find_credential_paths(settings)
        return [item for item in file_paths if item not in credential_paths]

    def _describe_root(
        self, root: Path, name: str, software_paths: Collection[str], *, is_required: bool
    ) -> list[str]:
        paths = list(islice(_iterate_files(root), MAX_DATA_FILES + 1))
        if len(paths) <= MAX_DATA_FILES:
            prefix = _PATTERN_COMPONENTS.sub("", str(root))
            return [
                f"{name}{str(path).removeprefix(prefix)} {_describe_file(path)}"
                for path in paths
                if str(path) not in software_paths and self._is_undeclared_input(path, root)
            ]
        if is_required and not self._has_other_evidence(root, software_paths):
            raise OpaqueEnvironmentError(
                f"{root} has over {MAX_DATA_FILES} files; declare those that jobs read in "
                "external_inputs, or list the directory in unchecked_inputs if they never change"
            )
        return []

    def _find_literal_paths(self, sources: list[tuple[Path, References]]) -> dict[Path, str]:
        """Return the paths in `sources`, each with a name that is independent of their location."""
        names, directory = {}, self._directory
        for _, found in sources:
            for path in _resolve_paths(found.words):
                # A parent of the pipeline's directory has campaign files, and often the cluster's data.
                if not (directory and directory.is_relative_to(path)):
                    names[path] = str(path)
        find_paths = partial(find_adjacent_paths, sources, self._setting_references.words, directory)
        return names | read_mount("a path beside the stage's code", find_paths)

    def _is_undeclared_input(self, path: Path, root: Path) -> bool:
        if (
            path == root
        ):  # A wildcard match does not prove that any job declares a file that is named in full.
            is_declared = str(path) in map(os.path.normpath, self._declared_patterns)
        else:
            is_declared = any(fnmatch.fnmatchcase(str(path), pattern) for pattern in self._declared_patterns)
        return os.path.isfile(path) and not (
            path.suffix == ".log"
            or is_reader_file(path)
            or self._is_unchecked(path)
            or os.path.realpath(path) in self._code_paths
            or is_declared
            or self._is_credential(path)
            or (root.name.endswith("*.toml") and is_campaign_file(path))
        )

    def _is_credential(self, path: Path) -> bool:
        """Credentials are rotated. Data may have a name like `token.json`, so the file must be private."""
        if any(map(path.is_relative_to, self._credential_paths)):
            return True
        has_name = path.name in (".netrc", ".pgpass") or _names_credential(path.stem)
        return has_name and not path.stat().st_mode & stat.S_IROTH

    def _has_other_evidence(self, root: Path, software_paths: Iterable[str]) -> bool:
        """Whether `root` is an installation prefix, or the location of declared external inputs."""
        paths = (*software_paths, *self._declared_patterns)
        return os.path.isdir(root / "bin") or any(path.startswith(str(root).rstrip("*")) for path in paths)


def _names_credential(name: str) -> bool:
    return find_named_credential(_PATH_SUFFIX.sub("", name), "value") is not None


def _find_credential_paths(settings: Mapping[str, object]) -> set[Path]:
    """Return the paths under keys such as `token_file`, at any depth."""
    paths: set[Path] = set()
    for name, value in settings.items():
        if isinstance(value, dict):
            paths |= _find_credential_paths(value)
        elif isinstance(value, str) and _names_credential(name):
            paths.update(_resolve_paths([value]))
    return paths


def _parse_file(path: Path, constants: dict[str, str], location_names: set[str]) -> References:
    if path.suffix != ".py" and path.stat().st_size > MAX_SETTINGS_BYTES:
        return References()
    if "\0" in (text := path.read_text(errors="replace")):
        return References()
    if path.suffix != ".py":
        return replace(_parse_text(text), is_code=is_code_file(path) or text.startswith("#!"))
    constants, location_names = (
        constants | read_constants([path]),
        location_names | read_location_names([path]),
    )
    return replace(_parse_text(text, path, constants, location_names), is_code=True)


def _parse_text(
    text: str,
    python_path: Path | None = None,
    constants: dict[str, str] | None = None,
    location_names: Collection[str] = (),
) -> References:
    """Only the paths that `text` states in full stay absolute, so that "$ROOT/data" is not /data."""
    found = (
        references.parse_python_file(python_path, "") if python_path else references.parse_shell_text(text)
    )
    text = os.path.expanduser("~").join(re.split(r"\$HOME\b|\$\{HOME\}", text))
    absolute_paths = {path for prefix, path in PATH.findall(text) if not prefix}
    words = found.words | {word[1:] for word in found.words if word.startswith("@/")}
    found.words = {word if word in absolute_paths else word.lstrip("~/") for word in words}
    nodes: Collection[ast.AST] = ()
    if python_path:
        # Latin-1 preserves the bytes of any encoding.
        source = normalize_own_path(python_path.read_bytes().decode("latin-1"))
        nodes, text = parse_nodes(source.encode("latin-1")), normalize_own_path(text)
        found.uses_own_path = "__file__" in text
        cython_names = {f"{name.replace('.', '/')}.pyx" for name in found.modules}  # For `pyximport`.
        found.words |= cython_names
        found.message_words = list_message_words(nodes) - cython_names
        if found.uses_own_path:  # As in `Path(__file__).with_suffix(".yaml")`.
            found.words |= {python_path.stem + word for word in found.words if word.startswith(".")}
        found.words |= {word.lstrip("~/") for word in references.list_words(join_format_strings(nodes))}
    found.joined_paths = list_joined_paths(nodes, constants or {})
    found.name_patterns = list_python_patterns(omit_working_paths(nodes), constants or {}, location_names)
    found.ancestor_count = max(
        [count_ancestors(text, location_names), *map(_count_ancestors, text.splitlines())]
    )
    if not python_path and uses_script_path(text):
        found.uses_own_path, found.joined_paths = True, list_script_paths(text)
        found.name_patterns = list_script_patterns(text)
        found.ancestor_count = max(found.ancestor_count, count_script_ancestors(text))
    for node in nodes:
        match node:  # A word ends at a character such as "=", but the path in a string constant does not.
            case ast.Constant(str(value)) if value.startswith(("/", "~/")) and value.isprintable():
                if (start := PATH.match(value)) and start[2] in found.words:
                    found.words.add(value)
    found.words |= list_python_paths(nodes) if python_path else list_shell_paths(text)
    return found


def _count_ancestors(line: str) -> int:
    """The first step from a file only reaches its own directory."""
    return max(sum(int(index or 0) + 1 for index in _PARENT_ACCESS.findall(line)) - 1, 0)


def _iterate_strings(value: object) -> Iterator[str]:
    if isinstance(value, str):
        yield value
    elif isinstance(value, dict | list | tuple):
        for item in value.values() if isinstance(value, dict) else value:
            yield from _iterate_strings(item)


def _iterate_embedded_paths(text: str) -> Iterator[str]:
    """Yield each path with and without what follows a comma, which may be part of it."""
    for prefix in _PATH_PREFIX.finditer(text):
        path = text[prefix.end() : prefix.end() + MAX_PATH_LENGTH]
        yield from (path, path.partition(",")[0])


def _resolve_paths(texts: Iterable[str]) -> Iterator[Path]:
    """Yield the absolute paths. One that a job completes, such as `/raw/image-`, gets a final asterisk."""
    for text in texts:
        prefix, *suffix = _PLACEHOLDER_START.split(text, maxsplit=1)
        if prefix.startswith(("/", "~/")) and prefix.strip("~/.") and "\0" not in prefix:
            is_partial = (suffix or prefix.endswith(("-", "_", "="))) and not prefix.endswith("/")
            yield Path(os.path.normpath(os.path.expanduser(prefix)) + ("*" if is_partial else ""))


def _iterate_files(root: Path) -> Iterator[Path]:
    pattern = "*".join(map(glob.escape, str(root).split("*")))
    for path in glob.iglob(pattern):
        yield from list_files(Path(path))


def _describe_file(path: Path) -> str:
    """A private file may hold a credential, which a published digest would let a reader guess."""
    status = path.stat()
    if status.st_size > MAX_HASHED_BYTES or not status.st_mode & stat.S_IROTH:
        return f"{status.st_size} {status.st_mtime_ns}"
    return hashlib.sha256(path.read_bytes()).hexdigest()
