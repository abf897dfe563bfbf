"""software.json: which software produced a release's results, and whether they may be published (R18)."""

import asyncio
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence

import msgspec
from msgspec.structs import replace
from pyroaring import BitMap

from skyledger.formats.manifest import Manifest
from skyledger.formats.software import USE_COLUMNS, count_uses
from skyledger.protocol.files import NO_BLOCK, FileKind, FileRef, SealedUse
from skyledger.protocol.operator import CampaignRecords
from skyledger.protocol.release import LIST_ENVIRONMENTS, AcceptedBlock, BuildRequest, UseTotal
from skyledger.protocol.software import (
    MIXTURE_REMEDY,
    OBSERVATION_REMEDY,
    Finding,
    FindingKind,
    SoftwareUse,
    UseKey,
    list_comparison_rules,
)
from skyledger.release import layout
from skyledger.release.accepted import list_accepted_blocks, read_manifests
from skyledger.release.leaf_index import scan_manifests
from skyledger.release.software_comparison import SoftwareComparison, add_stored_uses
from skyledger.store.client import StoreClient
from skyledger.system.concurrency import gather_results
from skyledger.system.errors import ReleaseRefusedError


class UseEntry(msgspec.Struct, frozen=True):
    site: str
    stage: str
    reused_from: str | None
    pipeline_version: str
    environment_digest: str
    record_size: int | None  # None if the digest names no record.
    worker: str
    job_count: int

    def build_use(self, campaign: str) -> SoftwareUse:
        """Raises `ValueError` unless a record's digest is hexadecimal."""
        digest, record = self.environment_digest, None
        if (size := self.record_size) is not None:
            record = FileRef(
                self.reused_from or campaign, NO_BLOCK, 0, FileKind.DOCUMENT, bytes.fromhex(digest), size
            )
        return SoftwareUse(
            self.site, self.stage, self.reused_from, self.pipeline_version, digest, record, self.worker
        )


class SoftwareReport(msgspec.Struct, frozen=True):
    """The contents of software.json."""

    notes: list[str]  # What was not observed, or differed.
    environments: list[UseEntry]

    def list_records(self, campaign: str) -> list[FileRef]:
        uses = (entry.build_use(campaign) for entry in self.environments)
        return list({use.digest: use.record for use in uses if use.record}.values())


def decode_software_report(documents: Mapping[str, bytes]) -> SoftwareReport:
    """`documents` is by path. A release before version 5 has no report."""
    contents = documents.get(layout.SOFTWARE_PATH)
    return msgspec.json.decode(contents, type=SoftwareReport) if contents else SoftwareReport([], [])


class UseCounter:
    """Sums the uses that differ only in their worker."""

    def __init__(self) -> None:
        self._uses: dict[UseKey, SoftwareUse] = {}
        self._job_counts: Counter[UseKey] = Counter()
        self._blocks: defaultdict[UseKey, BitMap] = defaultdict(BitMap)

    def add_totals(self, totals: Iterable[UseTotal]) -> None:
        for use, job_count, blocks in totals:
            self._uses[use.key] = min(self._uses.get(use.key, use), use, key=lambda item: item.worker)
            self._job_counts[use.key] += job_count
            self._blocks[use.key].update(blocks)

    def list_totals(self) -> list[UseTotal]:
        return [
            UseTotal(self._uses[key], self._job_counts[key], list(self._blocks[key]))
            for key in sorted(self._uses)
        ]


def list_use_totals(uses: Iterable[SealedUse], site: str, stage: str, block: int) -> list[UseTotal]:
    return [
        UseTotal(
            SoftwareUse(site, stage, use.reused_from, use.version, use.digest, use.record, use.worker),
            use.job_count,
            [block],
        )
        for use in uses
    ]


async def list_environments(stores: StoreClient, blocks: Sequence[AcceptedBlock]) -> list[UseTotal]:
    """A store's part of `scan_uses`. It leaves each `stage` empty."""

    def sum_uses(manifests: list[bytes]) -> list[UseTotal]:
        counter = UseCounter()
        for manifest in map(Manifest, manifests):
            uses = count_uses(manifest.read_all_columns(USE_COLUMNS), manifest.records)
            counter.add_totals(list_use_totals(uses, manifest.header.site, "", manifest.header.block))
        return counter.list_totals()

    return await asyncio.to_thread(sum_uses, await read_manifests(stores, blocks))


async def scan_uses(stores: StoreClient, records: CampaignRecords, stale_sites: list[str]) -> list[UseTotal]:
    """Return the uses of the campaign's accepted blocks. Only a manifest whose seal lacks them is read."""
    blocks_by_stage, counter = defaultdict(list), UseCounter()

    def add_sealed_uses() -> None:
        owners = {record.block: record.owner for record in records.blocks}
        for accepted in list_accepted_blocks(records):
            stage, uses = records.spec.graph.get_stage_name(accepted.block), accepted.seal.software_uses
            if uses is None:
                blocks_by_stage[stage].append(accepted)
            else:
                counter.add_totals(list_use_totals(uses, owners[accepted.block], stage, accepted.block))

    async def scan_stage(stage: str, blocks: list[AcceptedBlock]) -> None:
        for totals in await scan_manifests(stores, LIST_ENVIRONMENTS, blocks, stale_sites):
            counter.add_totals(total._replace(use=replace(total.use, stage=stage)) for total in totals)

    await asyncio.to_thread(add_sealed_uses)
    await gather_results(scan_stage(*item) for item in blocks_by_stage.items())
    return counter.list_totals()


def describe_totals(totals: Iterable[UseTotal]) -> list[UseEntry]:
    return [
        UseEntry(
            use.site,
            use.stage,
            use.reused_from,
            use.version,
            use.digest,
            use.record.size if use.record else None,
            use.worker,
            job_count,
        )
        for use, job_count, _ in totals
    ]


async def build_software_report(
    stores: StoreClient, request: BuildRequest
) -> tuple[SoftwareReport, list[Finding]]:
    records = request.records
    totals = await scan_uses(stores, records, request.stale_sites)
    comparison = SoftwareComparison(list_comparison_rules(records.list_pipelines(), records.spec.reuse))
    sites = sorted(stores.cluster.sites, key=request.stale_sites.__contains__)
    try:
        await add_stored_uses(stores, comparison, [total.use for total in totals], sites)
    except ValueError as error:
        raise ReleaseRefusedError([str(error)], is_permanent=True) from error
    findings = comparison.list_findings()
    return SoftwareReport([finding.text for finding in findings], describe_totals(totals)), findings


def check_findings(findings: Sequence[Finding], request: BuildRequest) -> None:
    """Records have no order, so only an operator can tell an outdated worker from an equivalent one."""
    reasons = []
    for kind, is_allowed, remedy in (
        (FindingKind.CONFLICT, request.waivers.allows_mixed_software, MIXTURE_REMEDY),
        (FindingKind.UNOBSERVED, request.waivers.allows_unobserved, OBSERVATION_REMEDY),
    ):
        if not is_allowed and (causes := [finding.text for finding in findings if finding.kind == kind]):
            reasons += [*causes, f"next step: {remedy}"]
    if reasons:
        raise ReleaseRefusedError(reasons, is_permanent=True)
