"""Reads an exported release, as docs/releases.md and docs/formats.md describe it."""

import base64
import contextlib
import hashlib
import json
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq
from pyroaring import BitMap

from tests.history.checker.rows import fingerprint_manifest_row

# Columns in which `tests.history.pipeline` lists the inputs that a patch job read.
INPUT_COLUMNS = ["input_exposure_id", "input_detector", "input_sha256"]
ROOT_PATHS = ("plan.bin", "ownership.json", "operations.json", "software.json", "provenance/", "index/")

KEY_COLUMNS = ("exposure_id", "detector", "patch")
RAW_STAGES = ("images", "calibrate")  # Their jobs read raw images only.

ImageKey = tuple[str, int]  # Exposure id and detector.


@dataclass
class Block:
    site: str
    epoch: int
    digest: str
    fingerprints: list[str]  # By job.
    inputs: dict[int, str] = field(default_factory=dict)  # Manifest digests by block.
    stage: str = ""  # The name of its directory in `provenance`.


@dataclass
class Release:
    root_digest: str
    tree_digest: str
    job_count: int
    reassignments: list[dict[str, Any]]
    audit_log: list[dict[str, Any]]
    pipeline_parameters: dict[str, dict[str, Any]]  # By version, starting with the plan's.
    exclusion_reasons: dict[tuple[int, int], str] = field(default_factory=dict)  # By block and job.
    reused_from: dict[tuple[int, int], str] = field(default_factory=dict)  # By block and job.
    sources_sizes: set[tuple[str, int]] = field(default_factory=set)  # With the pipeline version.
    blocks: dict[int, Block] = field(default_factory=dict)
    images: dict[ImageKey, bytes | None] = field(default_factory=dict)  # Digests of the "image" outputs.
    image_keys: dict[tuple[int, int], ImageKey] = field(default_factory=dict)  # By block and job.
    consumed_images: dict[int, list[tuple[ImageKey, bytes]]] = field(default_factory=dict)  # By patch.
    # By "STAGE.OUTPUT" and the job's key. An excluded job has none.
    output_digests: dict[tuple[str, tuple[int, ...]], str] = field(default_factory=dict)
    file_errors: list[str] = field(default_factory=list)


def hash_tree(directory: Path) -> str:
    """Return one digest over the paths and contents of all files."""
    return _hash_listing("", _hash_files(directory))


def load_release(directory: Path) -> Release:
    digests = _hash_files(directory)
    summary = json.loads((directory / "release.json").read_text())
    operations = json.loads((directory / "operations.json").read_text())
    for entry in operations["audit_log"]:
        for job_set in (*entry.get("jobs", ()), *entry.get("unaffected_jobs", ())):
            job_set[1] = list(BitMap.deserialize(base64.b64decode(job_set[1])))
    release = Release(
        root_digest=summary["root_digest"],
        tree_digest=_hash_listing("", digests),
        job_count=sum(summary["job_counts"].values()),
        reassignments=json.loads((directory / "ownership.json").read_text())["history"],
        audit_log=operations["audit_log"],
        pipeline_parameters={item["version"]: item.get("parameters", {}) for item in operations["pipelines"]},
    )
    root_files = {path: digest for path, digest in digests.items() if path.startswith(ROOT_PATHS)}
    if (root_digest := _hash_listing("skyledger.release.v6\n", root_files)) != release.root_digest:
        release.file_errors.append(f"the files have root digest {root_digest}, not {release.root_digest}")
    leaves, patch_rows = _read_leaves(directory), _read_catalog(directory)
    for path in sorted(directory.glob("provenance/*/*.parquet")):
        for row in _load_manifest(release, path):
            if "catalog_size" in row:
                _load_leaf(release, row, leaves.pop(row["patch"], None), patch_rows.pop(row["patch"], []))
            elif path.parent.name not in RAW_STAGES:
                continue
            elif (key := (str(row["exposure_id"]), row["detector"])) in release.images:
                release.file_errors.append(f"exposure and detector {key} have two rows")
            else:
                release.images[key] = row.get("image_sha256")
    release.file_errors += [f"no manifest names patch {patch}" for patch in (*leaves, *patch_rows)]
    return release


def _load_manifest(release: Release, path: Path) -> list[dict[str, Any]]:
    file = pq.ParquetFile(path)
    header = json.loads(file.metadata.metadata[b"skyledger.manifest.v3"])
    rows = file.read().to_pylist()
    if header["block"] in release.blocks:
        release.file_errors.append(f"block {header['block']} has two manifests")
    release.blocks[header["block"]] = Block(
        site=header["site"],
        epoch=header["epoch"],
        digest=_hash_file(path),
        fingerprints=[fingerprint_manifest_row(row, list(header["outputs"])) for row in rows],
        inputs={
            block: base64.b64decode(digest).hex() for _, block, _, _, digest, _size, _home in header["inputs"]
        },
        stage=path.parent.name,
    )
    for job, row in enumerate(rows):
        key = tuple(row[name] for name in KEY_COLUMNS if name in row)
        for name in header["outputs"]:
            if digest := row[f"{name}_sha256"]:
                release.output_digests[f"{path.parent.name}.{name}", key] = digest.hex()
        if "detector" in row:
            release.image_keys[header["block"], job] = str(row["exposure_id"]), row["detector"]
        if row.get("reused_from"):
            release.reused_from[header["block"], job] = row["reused_from"]
        if row["outcome"] == "excluded":
            release.exclusion_reasons[header["block"], job] = row["exclusion_reason"]
        elif "sources_size" in row:
            release.sources_sizes.add((row["pipeline_version"], row["sources_size"]))
    return rows


def _read_catalog(directory: Path) -> dict[int, list[dict[str, Any]]]:
    """Return the rows that readers get, by patch. An unreadable partition gives none."""
    patch_rows: dict[int, list[dict[str, Any]]] = {}
    for path in directory.glob("catalog/**/Npix=*"):
        with contextlib.suppress(OSError, pa.ArrowException):
            for row in pq.ParquetFile(path).read().to_pylist():
                patch_rows.setdefault(row["patch"], []).append(row)
    return patch_rows


def _read_leaves(directory: Path) -> dict[int, bytes]:
    """A leaf is a partition of the patches' order, or else the next bytes of its block's archive."""
    order = json.loads((directory / "index/collection.json").read_text())["patch_order"]
    paths = directory.glob(f"catalog/dataset/Norder={order}/*/Npix=*")
    leaves = {int(path.stem.removeprefix("Npix=")): path.read_bytes() for path in paths}
    for path in directory.glob("leaves/catalog/*"):
        with path.open("rb") as archive:
            (manifest_path,) = directory.glob(f"provenance/*/{path.stem}.parquet")
            for row in pq.read_table(manifest_path).to_pylist():
                if row["catalog_size"] and row["patch"] not in leaves:
                    leaves[row["patch"]] = archive.read(row["catalog_size"])
    return leaves


def _load_leaf(release: Release, row: dict[str, Any], leaf: bytes | None, rows: list[dict[str, Any]]) -> None:
    expected_digest = row["catalog_sha256"].hex() if row["catalog_size"] else None
    if (digest := leaf and hashlib.sha256(leaf).hexdigest()) != expected_digest:
        release.file_errors.append(f"patch {row['patch']} has leaf {digest}; expected {expected_digest}")
    elif rows != (pq.read_table(pa.BufferReader(leaf)).to_pylist() if leaf else []):
        release.file_errors.append(f"the catalog's rows of patch {row['patch']} are not those of its leaf")
    elif rows and INPUT_COLUMNS[0] in rows[0]:
        inputs = ([item[name] for name in INPUT_COLUMNS] for item in rows)
        release.consumed_images[row["patch"]] = [
            ((exposure_id, detector), image_digest) for exposure_id, detector, image_digest in inputs
        ]


def _hash_file(path: Path) -> str:
    return hashlib.sha256(path.read_bytes()).hexdigest()


def _hash_files(directory: Path) -> dict[str, str]:
    return {
        str(path.relative_to(directory)): _hash_file(path) for path in directory.rglob("*") if path.is_file()
    }


def _hash_listing(prefix: str, digests: dict[str, str]) -> str:
    lines = "".join(f"{digests[path]}  {path}\n" for path in sorted(digests))
    return hashlib.sha256((prefix + lines).encode()).hexdigest()
