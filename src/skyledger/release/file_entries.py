"""Derives the keys under which a manifest's external inputs are compared (R18.3)."""

import contextlib
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass

import numpy as np
import xxhash

from skyledger.config.command import list_placeholders
from skyledger.formats.columns import convert_to_numpy, get_null_mask
from skyledger.formats.digests import DIGEST_DTYPE
from skyledger.formats.external import KEY_DTYPE, compute_file_key, normalize_path
from skyledger.formats.file_index import ENTRY_DTYPE, FileIndex
from skyledger.formats.manifest import Manifest
from skyledger.formats.row_groups import RowGroups
from skyledger.formats.rows_header import Records
from skyledger.pipeline.external import COPY_PLACEHOLDERS, MissingValueError, list_copy_paths
from skyledger.pipeline.planned_jobs import build_planned_batch
from skyledger.plan.arrays import IntArray
from skyledger.plan.expansion import PlanExpander
from skyledger.protocol.release import MAX_KEY, FileEntries
from skyledger.specs.pipeline import PipelineSpec


@dataclass
class ManifestIndexer:
    """Every method blocks."""

    names: Sequence[str]
    pipelines: Sequence[PipelineSpec]
    with_local_keys: bool = True
    expander: PlanExpander | None = None  # Required for the manifests for which `needs_plan` is true.

    def needs_plan(self, manifests: Iterable[bytes]) -> bool:
        return self._has_copy_paths() and any(
            len(_find_keyless_jobs(manifest, name))
            for manifest in map(Manifest, manifests)
            for name in self._list_names(manifest)
        )

    def index_manifests(self, manifests: Iterable[bytes], index: FileIndex) -> FileEntries:
        for manifest in map(Manifest, manifests):
            for _, _, entries in self._iterate_entries(manifest):
                index.add_entries(FileEntries(entries.tobytes(), MAX_KEY))
        return index.encode_entries()

    def describe_conflict(self, manifests: Iterable[bytes], key: int) -> str:
        descriptions: dict[int, str] = {}  # By digest.
        for manifest in map(Manifest, manifests):
            for name, jobs, entries in self._iterate_entries(manifest):
                rows = np.flatnonzero(entries["key"] == key)
                for digest, index in zip(*np.unique(entries["digest"][rows], return_index=True), strict=True):
                    (row,) = RowGroups(manifest).read_rows([jobs.item(rows[index])])
                    path, sha256 = row[f"external_{name}_path"], row[f"external_{name}_sha256"].hex()
                    descriptions[digest] = (
                        f"external_inputs.{name} = {path} at {row['site']} had SHA-256 {sha256}"
                    )
        return "jobs read different contents of one file: " + ", but ".join(sorted(descriptions.values())[:2])

    def _iterate_entries(self, manifest: Manifest) -> Iterator[tuple[str, IntArray, Records]]:
        """Yield each of `names` with the jobs that read it and their entries, once for each kind of key."""
        for name in self._list_names(manifest):
            (digests,) = manifest.read_columns([f"external_{name}_sha256"]).columns
            for jobs, keys in self._iterate_keys(manifest, name, np.flatnonzero(~get_null_mask(digests))):
                entries = np.empty(len(jobs), ENTRY_DTYPE)
                entries["key"], entries["key_suffix"] = keys.view("<u8").reshape(-1, 2).T
                entries["digest"] = convert_to_numpy(digests, DIGEST_DTYPE).view("<u8")[::4][jobs]
                entries["block"] = manifest.header.block
                yield name, jobs, entries

    def _iterate_keys(
        self, manifest: Manifest, name: str, jobs: IntArray
    ) -> Iterator[tuple[IntArray, Records]]:
        yield jobs, self._read_copy_keys(manifest, name)[jobs]
        paths = manifest.read_columns([f"external_{name}_path"])[0].to_pylist()
        # Earlier builds computed `ExternalFile.key` from the path as it was spelled.
        aliases = {job: alias for job in jobs.tolist() if (alias := normalize_path(paths[job])) != paths[job]}
        if aliases and not self._has_copy_paths():
            keys = [compute_file_key([path]) for path in aliases.values()]
            yield np.array(list(aliases)), np.array(keys, KEY_DTYPE)
        if not self.with_local_keys:
            return
        # Two inputs or versions may give one site's file different copies. A link's target identifies a
        # file only at its site, where a job of any block may have declared it.
        local_paths = [{job: aliases.get(job, paths[job]) for job in jobs.tolist()}]
        if (column := f"external_{name}_target") in manifest.file.schema.names:
            targets = manifest.read_columns([column])[0].to_pylist()
            local_paths.append({job: target for job, target in enumerate(targets) if target})
        sites = manifest.read_columns(["site"])[0].to_pylist()
        for path_by_job in filter(None, local_paths):
            yield np.array(list(path_by_job)), _compute_local_keys(sites, path_by_job)

    def _list_names(self, manifest: Manifest) -> list[str]:
        return [name for name in self.names if f"external_{name}_path" in manifest.file.schema.names]

    def _has_copy_paths(self) -> bool:
        """Return whether a file can have several paths. Otherwise its key is that of its only path."""
        specs = (spec for pipeline in self.pipelines for _, spec in pipeline.list_external_inputs())
        return any(
            not isinstance(spec.path, str) or COPY_PLACEHOLDERS.intersection(list_placeholders(spec.path))
            for spec in specs
        )

    def _read_copy_keys(self, manifest: Manifest, name: str) -> Records:
        """Return each job's `ExternalFile.key`. Rows from before cluster version 3 did not record it."""
        keys = np.zeros(manifest.job_count, KEY_DTYPE)
        if (column := f"external_{name}_key") in manifest.file.schema.names:
            keys[:] = convert_to_numpy(manifest.read_columns([column])[0], KEY_DTYPE)
        if jobs := _find_keyless_jobs(manifest, name).tolist():
            paths = manifest.read_columns([f"external_{name}_path"])[0].to_pylist()
            copies = self._derive_copy_paths(manifest, name, jobs, paths) if self._has_copy_paths() else {}
            keys[jobs] = [compute_file_key(copies.get(job, [paths[job]])) for job in jobs]
        return keys

    def _derive_copy_paths(
        self, manifest: Manifest, name: str, jobs: list[int], paths: list[str]
    ) -> dict[int, list[str]]:
        """Return, by job, the file's paths at all sites under a pipeline that gives its item of `paths`."""
        assert self.expander is not None
        rows = manifest.read_columns(["site", "attempt", "pipeline_version"]).to_pydict()
        block, groups = manifest.header.block, defaultdict(list)
        for index in jobs:
            groups[rows["site"][index], rows["attempt"][index], rows["pipeline_version"][index]].append(index)
        copies: dict[int, list[str]] = {}
        for (site, attempt, version), group in groups.items():
            # A reused row has its source's version, and the paths of one of this campaign's (R17.4).
            for pipeline in sorted(self.pipelines, key=lambda item: item.version != version):
                if not (indexes := [index for index in group if index not in copies]):
                    break
                batch = build_planned_batch(
                    self.expander, block, np.array(indexes), pipeline, site=site, attempt=attempt
                )
                for position, index in enumerate(indexes):
                    with contextlib.suppress(MissingValueError):
                        if (job := batch[position]).external_inputs.get(name) == paths[index]:
                            copies[index] = list_copy_paths(batch.external_input_specs[name], job)
        return copies


def _find_keyless_jobs(manifest: Manifest, name: str) -> IntArray:
    is_keyless = ~get_null_mask(manifest.read_columns([f"external_{name}_size"])[0])
    if (column := f"external_{name}_key") in manifest.file.schema.names:
        is_keyless &= get_null_mask(manifest.read_columns([column])[0])
    return np.flatnonzero(is_keyless)


def _compute_local_keys(sites: Sequence[str], path_by_job: Mapping[int, str]) -> Records:
    """Return a hash of each job's site and path. One path may name different files at two sites."""
    keys = (xxhash.xxh3_128_digest(f"{sites[job]}\0{path}".encode()) for job, path in path_by_job.items())
    return np.frombuffer(b"".join(keys), KEY_DTYPE)
