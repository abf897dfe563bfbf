"""What a campaign's accepted jobs used, by stage and site."""

from collections import defaultdict
from collections.abc import Sequence

import msgspec

from skyledger.formats.usage import estimate_quantiles
from skyledger.protocol.files import BlockUsage, Histogram, Seal
from skyledger.protocol.operator import CampaignRecords


class Percentiles(msgspec.Struct):
    """`max` is exact. The others are within 19%."""

    p50: float
    p90: float
    p99: float
    max: float


class Usage(msgspec.Struct):
    job_count: int  # The jobs that ran in this campaign and succeeded. The other fields describe these.
    core_hours: float
    duration_s: Percentiles | None
    peak_memory_mib: Percentiles | None
    failed_attempt_count: int
    output_bytes: int


class StageUsage(msgspec.Struct):
    total: Usage
    sites: dict[str, Usage]
    excluded_job_count: int
    reused_job_count: int
    adopted_job_count: int
    unmeasured_job_count: int  # In blocks that were sealed before cluster version 5.


def summarize_campaign_usage(records: CampaignRecords) -> dict[str, StageUsage]:
    graph, summaries = records.spec.graph, {}
    cores = {
        (pipeline.version, name): stage.cores or 1
        for pipeline in records.list_pipelines()
        for name, stage in pipeline.stages.items()
    }
    for name, blocks in graph.stage_blocks.items():
        by_site: defaultdict[str, list[tuple[BlockUsage, float]]] = defaultdict(list)
        seals, unmeasured_count = [], 0
        for record in records.blocks[blocks.start : blocks.stop]:
            if seal := record.seal:
                seals.append(seal)
                if seal.usage:
                    by_site[record.owner].append((seal.usage, _average_cores(seal, name, cores)))
                else:
                    unmeasured_count += graph.job_counts[record.block]
        summaries[name] = StageUsage(
            total=_sum_usage([item for items in by_site.values() for item in items]),
            sites={site: _sum_usage(by_site[site]) for site in sorted(by_site)},
            excluded_job_count=sum(seal.excluded_job_count for seal in seals),
            reused_job_count=sum(seal.reused_job_count for seal in seals),
            adopted_job_count=sum(seal.adopted_job_count for seal in seals),
            unmeasured_job_count=unmeasured_count,
        )
    return summaries


def _average_cores(seal: Seal, stage_name: str, cores: dict[tuple[str, str], int]) -> float:
    """A pipeline update may change `cores` while a block runs."""
    counts = [item for item in seal.version_counts if not item.reused_from]
    core_count = sum(item.job_count * cores.get((item.version, stage_name), 1) for item in counts)
    return core_count / max(1, sum(item.job_count for item in counts))


def _sum_usage(blocks: Sequence[tuple[BlockUsage, float]]) -> Usage:
    """Each block comes with its cores per job."""
    return Usage(
        job_count=sum(item.job_count for item, _ in blocks),
        core_hours=sum(item.duration_s * cores for item, cores in blocks) / 3600,
        duration_s=_estimate_percentiles([item.durations_s for item, _ in blocks]),
        peak_memory_mib=_estimate_percentiles([item.peak_memories_mib for item, _ in blocks]),
        failed_attempt_count=sum(item.earlier_attempt_count for item, _ in blocks),
        output_bytes=sum(item.output_bytes for item, _ in blocks),
    )


def _estimate_percentiles(histograms: Sequence[Histogram]) -> Percentiles | None:
    quantiles = estimate_quantiles(histograms, (0.5, 0.9, 0.99, 1.0))
    return Percentiles(*quantiles) if quantiles else None
