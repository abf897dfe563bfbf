import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from skyledger.client.usage import summarize_campaign_usage
from skyledger.formats.usage import build_histogram, estimate_quantiles, summarize_usage
from skyledger.protocol.files import VersionCount
from skyledger.protocol.operator import CampaignRecords
from skyledger.protocol.records import BlockRecord
from tests.ledger.fixtures import BORDER, I0, I1, LYRA, P0, P1, PIPELINE, WESTHAVEN, build_seal, build_spec

# The third job is excluded, the fourth is reused, and the last one's memory was not measured.
MANIFEST = pa.table(
    {
        "exclusion_reason": [None, None, "cloud", None, None],
        "reused_from": [None, None, None, "dr0", None],
        "duration_s": pa.array([900, 1800, 5, 7, 900], pa.float32()),
        "peak_memory_mib": pa.array([100, 400, 9000, 9000, None], pa.int32()),
        "attempt": pa.array([1, 3, 5, 5, 1], pa.int32()),
        "image_size": [10, 20, 0, 1000, 30],
    }
)


def test_quantiles_of_merged_histograms_are_within_a_bucket():
    parts = np.random.default_rng(0).lognormal([[-3], [0], [4]], 0.5, (3, 1000))
    estimates = estimate_quantiles(map(build_histogram, parts), (0.1, 0.5, 0.99, 1.0))
    assert estimates == pytest.approx(np.quantile(parts, (0.1, 0.5, 0.99, 1.0)), rel=0.19)
    assert estimates[-1] == parts.max()


def test_usage_counts_the_jobs_that_ran_by_stage_and_site():
    version_counts = VersionCount(None, "1", 4), VersionCount("dr0", "0", 1)
    seal = replace(
        build_seal(I0),
        usage=summarize_usage(MANIFEST, ["image"]),
        version_counts=version_counts,
        excluded_job_count=1,
    )
    blocks = [
        BlockRecord(P0, LYRA, 1),
        BlockRecord(P1, LYRA, 1),
        BlockRecord(I0, LYRA, 1, seal),
        BlockRecord(I1, WESTHAVEN, 1, seal),
        BlockRecord(BORDER, LYRA, 1, build_seal(BORDER)),  # As sealed before cluster version 5.
    ]
    spec = build_spec(pipeline=replace(PIPELINE, image=replace(PIPELINE.image, cores=4)))
    image, patch = summarize_campaign_usage(CampaignRecords(spec, blocks, [], None, None)).values()
    usage = image.sites[LYRA]
    assert (usage.job_count, usage.core_hours, usage.failed_attempt_count, usage.output_bytes) == (
        3,
        4.0,
        2,
        60,
    )
    assert (usage.duration_s.max, usage.peak_memory_mib.max) == (1800, 400)
    assert (image.total.job_count, image.total.core_hours) == (6, 8.0)
    assert (image.excluded_job_count, image.reused_job_count, image.unmeasured_job_count) == (2, 2, 20)
    assert (patch.total.job_count, patch.total.duration_s, patch.sites) == (0, None, {})
