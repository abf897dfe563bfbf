"""R17: what a successor's accepted manifest may take from earlier campaigns."""

from collections.abc import Mapping
from typing import Any

from pyroaring import BitMap

from skyledger.formats.manifest import Manifest
from skyledger.protocol.control import ExcludeJobs
from tests.simulation.invariants.files import FileIndex
from tests.simulation.invariants.violations import check_rule

Row = dict[str, Any]


def get_job_key(row: Row, stage_name: str = "") -> tuple[Any, ...]:
    """Return a `pipeline.JobKey`, which has a stage's name only in a graph."""
    values = (row[name] for name in ("exposure_id", "detector", "patch", "band") if name in row)
    return (stage_name, *values) if stage_name else tuple(values)


def _get_key_prefix(campaign: Any, block: int) -> str:
    return "" if campaign.spec.pipeline.is_shorthand else campaign.spec.graph.get_stage_name(block)


def read_accepted_rows(files: FileIndex, campaign: Any) -> dict[tuple[Any, ...], Row]:
    manifests = map(files.get_manifest, filter(None, map(campaign.get_manifest, campaign.records)))
    return {
        get_job_key(row, _get_key_prefix(campaign, item.header.block)): row
        for item in manifests
        for row in item.read_all_columns().to_pylist()
    }


def _select_provenance(row: Row) -> Row:
    return {name: value for name, value in row.items() if not name.endswith(("_pack", "_offset"))}


class ReuseChecker:
    def __init__(self, files: FileIndex) -> None:
        self._files = files
        self._campaigns: dict[str, Any] = {}
        self._ancestors: dict[str, set[str]] = {}  # By campaign. They include the pruned ones.
        self._source_rows: dict[str, dict[tuple[int, ...], list[Row]]] = {}  # By successor and job key.
        self._carried_exclusions: dict[str, set[tuple[int, int]]] = {}  # By successor: blocks and jobs.

    def check_creation(self, facts: Mapping[str, Any], name: str) -> None:
        campaign = self._campaigns[name] = facts[name]
        sources = campaign.list_sources()
        self._ancestors[name] = set(sources).union(*map(self._ancestors.__getitem__, sources))
        for other in (other for other in facts if other != name and not facts[other].is_closed):
            check_rule(
                "R17.1", other not in self._ancestors[name], "%s descends from the open %s", name, other
            )
            common_names = self._ancestors[name] & self._ancestors[other]
            check_rule(
                "R18.5", not common_names, "%s and %s are open descendants of %s", name, other, common_names
            )
        rows = self._source_rows[name] = {}
        for source in campaign.list_sources():
            ancestor = facts[source]
            check_rule("R17.2", ancestor.can_be_source, "%s is a source", source)
            for key, row in read_accepted_rows(self._files, ancestor).items():
                origin = row["reused_from"] or source
                rows.setdefault(key, []).append(_select_provenance(row) | {"reused_from": origin})
        self._carried_exclusions[name] = {
            (item.block, job)
            for record in campaign.actions
            if isinstance(record.action, ExcludeJobs)
            for item in record.action.jobs
            for job in BitMap.deserialize(item.jobs)
        }

    def _list_originals(self, campaign: Any, block: int, row: Row) -> list[Row]:
        """A second instance may also adopt a row that the first one reused, without its tables' columns."""
        rows = self._source_rows[campaign.spec.name]
        originals = rows.get(get_job_key(row, _get_key_prefix(campaign, block)), [])
        if first := campaign.spec.graph.get_stage(block).repeats:
            adoptable = rows.get(get_job_key(row, first), [])
            return originals + [{name: item[name] for name in item if name in row} for item in adoptable]
        return originals

    def check_manifest(self, manifest: Manifest) -> None:
        name, block = manifest.header.campaign, manifest.header.block
        if not any(manifest.read_columns(["reused_from"])[0].to_pylist()):
            return
        locations = manifest.read_locations(list(manifest.header.outputs))
        for job, row in enumerate(manifest.read_all_columns().to_pylist()):
            if row["reused_from"] in (None, name):  # `invariants.stages` checks the adopted rows.
                continue
            is_excluded = row["outcome"] != "succeeded" or (block, job) in self._carried_exclusions[name]
            check_rule("R17.3", not is_excluded, "%s reused the excluded job %s", name, row)
            originals = self._list_originals(self._campaigns[name], block, row)
            check_rule("R17.7", _select_provenance(row) in originals, "%s is none of %s", row, originals)
            for output in manifest.header.outputs:
                if row[f"{output}_size"]:
                    digest = self._files.hash_range(*locations.get_range(output, job))
                    check_rule("R2", digest == row[f"{output}_sha256"], "%s locates other bytes", row)
