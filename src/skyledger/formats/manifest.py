"""A block's manifest: a Parquet file with one row per job, in job order, and a `ManifestHeader`."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Annotated, Any

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray

from skyledger.formats.columns import convert_to_numpy, get_null_mask
from skyledger.formats.digests import DIGEST_DTYPE, Digests
from skyledger.formats.reused_rows import SourceRows
from skyledger.protocol.files import FileKind, FileRef
from skyledger.specs.stored import AddedIn, StoredMap
from skyledger.system.disk import Buffer

HEADER_KEY = b"skyledger.manifest.v3"
# Earlier versions lack some columns (docs/formats.md).
_EARLIER_HEADER_KEYS = (b"skyledger.manifest.v1", b"skyledger.manifest.v2")
RECORDS_KEY = b"skyledger.records.v1"  # Absent if no row has a software record.
OUTCOMES = ("succeeded", "excluded")


class ManifestHeader(StoredMap, frozen=True):
    """Stored as JSON in the Parquet footer, under `HEADER_KEY`."""

    campaign: str
    plan_digest: bytes
    block: int
    epoch: int
    site: str
    outputs: dict[str, FileKind]
    # Kind, digest, size and ring position. The `KIND_pack` columns index this list.
    packs: list[tuple[FileKind, bytes, int, int | None]]
    inputs: list[FileRef]
    # By index in `packs`: the campaign, block and epoch of each pack that an earlier campaign wrote.
    pack_origins: Annotated[dict[int, tuple[str, int, int]], AddedIn(2)] = {}

    def list_packs(self) -> list[FileRef]:
        packs = [FileRef(self.campaign, self.block, self.epoch, *pack) for pack in self.packs]
        for index, (campaign, block, epoch) in self.pack_origins.items():
            packs[index] = FileRef(campaign, block, epoch, *self.packs[index])
        return packs


@dataclass(frozen=True, slots=True)
class OutputColumns:
    """One output of every job. Where `size` is 0 there is nothing to read, and `pack_index` may be -1."""

    pack_index: NDArray[np.int32]  # In `OutputLocations.packs`.
    offset: NDArray[np.int64]
    size: NDArray[np.int64]  # 0 for an excluded job.
    sha256: Digests  # Undefined for an excluded job.


@dataclass(frozen=True, slots=True)
class OutputLocations:
    """Arrays are indexed by job."""

    packs: list[FileRef]
    is_excluded: NDArray[np.bool_]
    outputs: dict[str, OutputColumns]

    def get_range(self, name: str, job: int) -> tuple[FileRef, int, int]:
        """Return the pack, offset and size of one non-empty output."""
        columns = self.outputs[name]
        return self.packs[columns.pack_index[job]], int(columns.offset[job]), int(columns.size[job])


class Manifest:
    """Parses the footer, and reads columns on demand. Raises `ValueError` for any other format."""

    def __init__(self, contents: Buffer) -> None:
        try:
            self.file = pq.ParquetFile(pa.BufferReader(contents), pre_buffer=False)
            metadata = self.file.metadata.metadata or {}
            header = metadata[next(filter(metadata.get, _EARLIER_HEADER_KEYS), HEADER_KEY)]
            self.header = msgspec.json.decode(header, type=ManifestHeader)
            # The software records that `environment_digest` names. Any other digest there is only a label.
            self.records = msgspec.json.decode(metadata.get(RECORDS_KEY, b"[]"), type=list[FileRef])
        except (KeyError, OSError, pa.ArrowException, msgspec.DecodeError) as error:
            raise ValueError(f"not a {HEADER_KEY.decode()} file: {error}") from error
        self._contents = contents
        self.job_count: int = self.file.metadata.num_rows

    def read_columns(self, names: Sequence[str]) -> pa.Table:
        return self.file.read(names, use_threads=False)

    def read_all_columns(self, names: Sequence[str] | None = None) -> pa.Table:
        """Read all, or all that are in `names`. Strings are dictionary-encoded, which is much faster."""
        strings = [field.name for field in self.file.schema_arrow if pa.types.is_string(field.type)]
        file = pq.ParquetFile(
            pa.BufferReader(self._contents),
            metadata=self.file.metadata,
            read_dictionary=strings,
            pre_buffer=False,
        )
        return file.read(names and [name for name in names if name in file.schema.names], use_threads=False)

    def read_image_keys(self) -> tuple[NDArray[Any], NDArray[np.int16]]:
        """Return the exposure id and the detector of each image job."""
        ids, detectors = self.read_columns(["exposure_id", "detector"]).columns
        exposure_ids = (
            np.array(ids.to_pylist()) if pa.types.is_string(ids.type) else convert_to_numpy(ids, np.int64)
        )
        return exposure_ids, convert_to_numpy(detectors, np.int16)

    def count_dropped_rows(self) -> int | None:
        """Return a patch block's total, or None if it is unknown for any job."""
        if "dropped_row_count" not in self.file.schema.names:
            return None
        (counts,) = self.read_columns(["dropped_row_count"]).columns
        return None if counts.null_count else int(convert_to_numpy(counts, np.int64).sum())

    def read_locations(self, names: Sequence[str]) -> OutputLocations:
        """Locate the outputs `names`, of which there is at least one."""
        pack_columns = {name: format_pack_column(self.header.outputs[name]) for name in names}
        output_columns = [f"{name}_{suffix}" for name in names for suffix in ("offset", "size", "sha256")]
        table = self.read_columns([*dict.fromkeys(pack_columns.values()), *output_columns])
        outputs = {
            name: OutputColumns(
                convert_to_numpy(table[pack_columns[name]], np.int32),
                convert_to_numpy(table[f"{name}_offset"], np.int64),
                convert_to_numpy(table[f"{name}_size"], np.int64),
                convert_to_numpy(table[f"{name}_sha256"], DIGEST_DTYPE),
            )
            for name in names
        }
        return OutputLocations(self.header.list_packs(), get_null_mask(table[f"{names[0]}_sha256"]), outputs)


def list_packs(manifest: Buffer) -> list[FileRef]:
    """Return the packs and records in use. `manifest` may be any suffix of the file with the whole footer."""
    footer = Manifest(manifest)
    return footer.header.list_packs() + footer.records


def read_output_locations(manifest: Buffer, names: Sequence[str]) -> OutputLocations:
    return Manifest(manifest).read_locations(names)


def read_source_rows(contents: Buffer) -> SourceRows:
    manifest = Manifest(contents)
    header, table = manifest.header, manifest.read_all_columns()
    pack_columns = group_pack_columns(header.outputs)
    return SourceRows(header.campaign, header.list_packs(), pack_columns, table, manifest.records)


def group_pack_columns(kinds: Mapping[str, FileKind]) -> dict[str, list[str]]:
    """Return the outputs that each `KIND_pack` column locates."""
    pack_columns: dict[str, list[str]] = {}
    for name, kind in sorted(kinds.items()):
        pack_columns.setdefault(format_pack_column(kind), []).append(name)
    return pack_columns


def format_pack_column(kind: FileKind) -> str:
    return f"{kind.name.lower()}_pack"
