"""A record: the facts that one attempt observed, as `(aspect, name) -> value`.

| Aspect | Name | Value |
| --- | --- | --- |
| `content`, `bytecode` | A path | A SHA-256, keyed unless all can read it. It omits a `.pyc`'s header |
| `type`, `size`, `link`, `target`, `readable`, `writable`, `searchable` | A path | What a call returned |
| `empty` | A directory that a library may create | Whether it is absent or has no files |
| `attributes` | A path | A keyed hash of its extended attributes in the user namespace |
| `same as NAME` | A path | Whether it and NAME are one file |
| `names`, `pth_files`, `distributions` | A directory | All its entries, or those that Python used |
| `module` | A directory and a module's name | The entries that Python could import |
| `role` | A path | `program NAME`, `library NAME` or `module NAME` |
| `alias` | A path that contains a variable's value | See `aliases` |
| `selected` | A directory of software under a variable's path | Keyed hashes of those variables |
| `staged` | A path in a pilot's directory, with `{env.NAME}` for that | The file's `content`. See `pilots` |
| `probe` | A path with `{env.NAME}` for a variable's value | `present` or `absent`. See `concealment` |
| `polled` | An empty file that a discarded attempt has waited for | Empty |
| `bypassed` | An absent path, instead of which the attempt found an empty file | Empty |
| `written` | One of the pipeline's own files, which the attempt created | Empty |
| `location` | `pipeline_path`, if one of the own files contains that path | A keyed hash |
| `version` | `record` | `RECORD_VERSION`. Version 1 lacks it |
| `variable` | `env.NAME` | A keyed hash |
| `pilot` | `env.NAME`, with a pilot's directory or job id | Keyed hashes without those, if it is a fact |
| `unchecked` | An entry of `unchecked_inputs` that omitted a fact | Empty |
| `environment` | `environment` | The operator's declaration |
| `opaque`, `unobserved` | What could not be observed | The cause |
"""

import hashlib
import hmac
import json
import os
import re
import zlib
from collections.abc import Container, Mapping
from functools import cached_property
from typing import Self

FactKey = tuple[str, str]
Facts = dict[FactKey, str]

# Raise it whenever records gain facts. Results with an earlier version are published, but not reused.
RECORD_VERSION = "2"
MAX_FACT_COUNT = 100_000
MAX_RECORD_COUNT = 10_000  # For one site and stage.
MAX_ENCODED_BYTES = 4 << 20
MAX_DECODED_BYTES = 64 << 20
OVERSIZE_CAUSE = f"an attempt's record exceeds {MAX_FACT_COUNT:,} facts or {MAX_ENCODED_BYTES >> 20} MiB"
PIPELINE_LABEL = "{pipeline}"
PACKAGE_LABEL = "{package}"  # Stands for the parent of a function's package, if that is installed.
OWN_LABELS = (PIPELINE_LABEL, PACKAGE_LABEL)
ABSENT = "absent"
CONCEALED_PREFIX = "hmac-"  # See `conceal_digest`.
ENVIRONMENT_KEY = ("environment", "environment")
VERSION_KEY = ("version", "record")
LOCATION_KEY = ("location", "pipeline_path")
UNOBSERVED_KEY = ("unobserved", "environment")
# Stands for the external inputs of the other jobs in a batch or a process, as an entry of `unchecked_inputs`.
OTHER_INPUTS_NAME = "other_jobs.external_inputs"
_EXTENSION_MODULE = re.compile(r"\.(?:cpython-[\w-]+|abi3)\.so\Z")  # Each site may build its own.


class Record:
    """Immutable. Equal facts give an equal encoding."""

    def __init__(self, facts: Mapping[FactKey, str]) -> None:
        self.facts = facts

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Record) and self.digest == other.digest

    def __hash__(self) -> int:
        return hash(self.digest)

    def __repr__(self) -> str:
        return f"<Record {self.digest[:12]} with {len(self.facts)} facts>"

    @cached_property
    def digest(self) -> str:
        return hashlib.sha256(self.encode()).hexdigest()

    @property
    def unobserved_cause(self) -> str | None:
        return self.facts.get(UNOBSERVED_KEY)

    @property
    def is_unobserved(self) -> bool:
        """Whether neither a tracer nor a declared `environment` identifies the attempt's software."""
        return self.unobserved_cause is not None and self.environment is None

    @property
    def environment(self) -> str | None:
        return self.facts.get(ENVIRONMENT_KEY)

    @cached_property
    def concealed_digests(self) -> frozenset[str]:
        return frozenset(value for value in self.list_files().values() if value.startswith(CONCEALED_PREFIX))

    def list_opaque_facts(self) -> list[tuple[str, str]]:
        """Return the name and the cause of each fact that prevents any reuse."""
        items = self.facts.items()
        return sorted((format_name(name), cause) for (aspect, name), cause in items if aspect == "opaque")

    def list_files(self) -> dict[str, str]:
        """Return the SHA-256, or the keyed digest, of each file that was read, by its name."""
        return {
            format_name(name): value
            for (aspect, name), value in self.facts.items()
            if aspect == "content" and value != ABSENT
        }

    def summarize(self, cause: str, data_names: Container[str] | None = None) -> "Record":
        """Return an opaque record with only the software, and the contents of `data_names` or all files."""
        role_names = {name for aspect, name in self.facts if aspect == "role"}
        facts = {
            (aspect, name): value
            for (aspect, name), value in self.facts.items()
            if aspect in ("role", "environment", "unobserved")
            or (aspect == "content" and (data_names is None or name in data_names))
            or (aspect == "content" and (name in role_names or is_own_name(name)))
        }
        summary = Record({**facts, **build_overflow_record(cause).facts})
        return summary if summary.is_within_limits() else build_overflow_record(cause)

    def is_within_limits(self) -> bool:
        return len(self.facts) <= MAX_FACT_COUNT and len(self.encode()) <= MAX_ENCODED_BYTES

    def encode(self) -> bytes:
        return self._encoding

    @classmethod
    def decode(cls, data: bytes) -> Self:
        """Raises `ValueError`."""
        decompressor = zlib.decompressobj()
        try:
            text = decompressor.decompress(data, MAX_DECODED_BYTES)
            if not decompressor.eof:
                raise ValueError(f"it is truncated, or exceeds {MAX_DECODED_BYTES} bytes")
            facts = {(aspect, name): value for name, aspect, value in json.loads(text)}
            if not all(type(item) is str for key, value in facts.items() for item in (*key, value)):
                raise ValueError("a fact is not three strings")
        except (zlib.error, TypeError, ValueError, RecursionError) as error:
            raise ValueError(f"invalid software record: {error}") from error
        record = cls(facts)
        record._encoding = bytes(data)  # Another build of zlib may compress differently.
        return record

    @cached_property
    def _encoding(self) -> bytes:
        """JSON escapes the surrogates that stand for a file name's invalid UTF-8."""
        rows = sorted((name, aspect, value) for (aspect, name), value in self.facts.items())
        text = json.dumps(rows, separators=(",", ":")).encode()
        return zlib.compress(text, 4) if len(text) <= MAX_DECODED_BYTES else text


def build_record(facts: Mapping[FactKey, str]) -> Record:
    """Return the record of `facts`, or its summary if they exceed a limit."""
    if (record := Record(facts)).is_within_limits():
        return record
    return record.summarize(OVERSIZE_CAUSE)


def build_overflow_record(cause: str) -> Record:
    remedy = "declare each job's own files in external_inputs, or list their directory in unchecked_inputs"
    return Record({("opaque", "record limit"): f"{cause}; {remedy}", VERSION_KEY: RECORD_VERSION})


def conceal_digest(digest: str, key: bytes) -> str:
    """Return the digest of a file that may hold a password, so that a release's readers cannot test guesses.

    For the pipeline's own files, `submit` decides, because a worker's copy may have another mode.
    """
    if digest.startswith(CONCEALED_PREFIX):
        return digest
    return CONCEALED_PREFIX + hmac.digest(key, digest.encode(), "sha256").hex()


def is_own_name(name: str) -> bool:
    """Whether `name` is one of the pipeline's own files, which every site must have in one version."""
    return name.startswith(OWN_LABELS) and "/../" not in name and not _EXTENSION_MODULE.search(name)


def normalize_own_name(name: str) -> str:
    """Return one name for a package's file, whether a site has installed it or has it in the directory."""
    return name.replace(PACKAGE_LABEL, PIPELINE_LABEL, 1)


def format_name(name: str) -> str:
    """Return `name` as valid Unicode, for messages and tables."""
    return os.fsencode(name).decode(errors="backslashreplace")
