"""A campaign's accepted manifests, as the ledger names them and the stores hold them."""

from collections import Counter
from collections.abc import Iterable, Mapping, Sequence

from skyledger.ledger.results import ResultTotals
from skyledger.plan.plan import Plan
from skyledger.protocol.files import FileRef
from skyledger.protocol.operator import CampaignRecords
from skyledger.protocol.records import Release
from skyledger.protocol.release import AcceptedBlock
from skyledger.release import layout
from skyledger.store.client import StoreClient
from skyledger.system.concurrency import run_pipelined
from skyledger.system.errors import SkyledgerError

BATCH_BYTES = 16 << 20


def list_accepted_blocks(records: CampaignRecords) -> list[AcceptedBlock]:
    return [
        AcceptedBlock(record.block, record.seal, record.holders)
        for record in records.blocks
        if record.seal is not None
    ]


def group_by_holders(blocks: Iterable[AcceptedBlock]) -> list[list[AcceptedBlock]]:
    groups: dict[tuple[str, ...], list[AcceptedBlock]] = {}
    for accepted in blocks:
        groups.setdefault(tuple(sorted(accepted.holders)), []).append(accepted)
    return list(groups.values())


def get_release(records: CampaignRecords) -> Release:
    if records.release is None:
        name = records.spec.name
        raise SkyledgerError(
            f"campaign {name} has no release; run `skyledger release publish` first, or pass --candidate"
        )
    return records.release


def list_root_checksums(records: CampaignRecords, documents: Mapping[str, FileRef]) -> dict[str, bytes]:
    """Return the digests of the campaign's plan, its accepted manifests and `documents`, by path."""
    files = {layout.PLAN_PATH: records.spec.plan, **documents}
    for block, seal, _ in list_accepted_blocks(records):
        files[layout.format_manifest_path(block, records.spec.graph.get_stage(block))] = seal.manifest
    return {path: file.digest for path, file in files.items()}


def hash_release(records: CampaignRecords, documents: Mapping[str, FileRef], version: int) -> bytes:
    return layout.compute_root_digest(
        list_root_checksums(records, documents), layout.choose_format(version, documents)
    )


def build_summary(records: CampaignRecords, plan: Plan) -> layout.ReleaseSummary:
    """Return the release's counts as the plan and the ledger give them."""
    release, results = get_release(records), ResultTotals()
    seals = {block: seal for block, seal, _ in list_accepted_blocks(records)}
    job_counts, run_job_counts = Counter[str](), Counter[str]()
    for block, seal in seals.items():
        results.add_seal(seal, stage := plan.graph.get_stage(block))
        job_counts[stage.name] += plan.graph.job_counts[block]
        own_job_count = sum(item.job_count for item in seal.version_counts if item.reused_from is None)
        run_job_counts[stage.name] += own_job_count - seal.excluded_job_count
    summary = layout.ReleaseSummary(
        format=layout.choose_format(release.version, release.documents),
        campaign=records.spec.name,
        root_digest=release.root_digest.hex(),
        plan_digest=records.spec.plan.digest.hex(),
        exposure_count=plan.exposure_count,
        image_job_count=0,
        patch_job_count=0,
        excluded_job_count=results.excluded_job_count,
        output_row_count=results.output_row_count,
        catalog_row_count=results.catalog_row_count,
    ).with_stage_counts(plan.graph, job_counts, run_job_counts)
    summary = summary.with_required_site_count(records.spec.required_site_count)
    return summary.with_version_2_counts(results.dropped_row_count, results.reused_job_count)


async def read_manifests(stores: StoreClient, blocks: Sequence[AcceptedBlock]) -> list[bytes]:
    """Return the manifest of each of `blocks`, read from the client's site or else from its holders."""

    async def read_group(group: list[AcceptedBlock]) -> dict[int, bytes]:
        contents = await stores.read_files([accepted.seal.manifest for accepted in group], group[0].holders)
        return {accepted.block: manifest for accepted, manifest in zip(group, contents, strict=True)}

    manifests: dict[int, bytes] = {}
    await run_pipelined(map(read_group, group_by_holders(blocks)), manifests.update)
    return [manifests[accepted.block] for accepted in blocks]
