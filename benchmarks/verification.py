"""CPU time of a store's verification task, on sampled shards of a scenario with files built in memory.

Usage: python -m benchmarks.verification scenarios/year.toml
"""

import argparse
import asyncio
import hashlib
import time
from pathlib import Path

import msgspec
import numpy as np
import pyarrow as pa

from skyledger.config.campaign import load_campaign
from skyledger.formats.catalog import encode_leaf
from skyledger.formats.digests import DIGEST_DTYPE, compute_input_digests
from skyledger.formats.rows import Outcomes, Provenance, build_completion
from skyledger.formats.sealing import build_manifest
from skyledger.plan.builder import build_plan
from skyledger.plan.expansion import PlanExpander
from skyledger.plan.healpix import compute_positions
from skyledger.plan.plan import Plan
from skyledger.protocol.files import hash_manifests
from skyledger.protocol.release import AcceptedBlock, ExpectedBlock, ShardAudit
from skyledger.protocol.storage import SealRequest
from skyledger.release.collection.model import CollectionSettings
from skyledger.release.sources import StoreSource
from skyledger.release.verification.shard import verify_shard
from skyledger.system.process import tune_process

CAMPAIGN, SITE, PLAN_DIGEST, OUTPUT = "benchmark", "lyra", bytes(32), b"output"
JOBS_PER_COMPLETION = 4096


class ShardFiles:
    """One shard's accepted files, behind the reading methods of `StoreClient`."""

    def __init__(self, expander: PlanExpander, shard: int) -> None:
        self.blocks: dict[int, AcceptedBlock] = {}
        self.schema = b""  # Any leaf serves as _common_metadata.
        self._expander, self._plan, self._files = expander, expander.plan, {}
        for block in self._plan.graph.inputs[shard]:
            self._seal_block(block, self._run_image_jobs(block))
        self._seal_block(shard, self._run_patch_jobs(shard))

    async def read_file(self, file, sites):
        assert hashlib.sha256(self._files[file]).digest() == file.digest
        return self._files[file]

    async def read_ranges(self, ranges, sites):
        return [memoryview(self._files[file])[offset : offset + size] for file, offset, size in ranges]

    def _run_image_jobs(self, block):
        images = self._expander.expand_image_block(block)
        for jobs in np.array_split(np.arange(len(images)), len(images) // JOBS_PER_COMPLETION + 1):
            ids = self._plan.exposures.ids[images.exposure_index[jobs]]
            outputs = dict.fromkeys(self._plan.pipeline.image.outputs, build_column([OUTPUT] * len(jobs)))
            yield Outcomes(
                jobs, Provenance(exposure_id=ids, detector=images.detector[jobs]), outputs, 1, time.time()
            )

    def _run_patch_jobs(self, shard):
        inputs, order = self._expander.expand_shard(shard), self._plan.patch_order
        digests = np.frombuffer(hashlib.sha256(OUTPUT).digest() * len(inputs.job), DIGEST_DTYPE)
        counts, input_digests = compute_input_digests(
            {"image": digests}, np.zeros(len(digests), bool), inputs.offsets, inputs.images
        )
        for job, patch in enumerate(inputs.patches.tolist()):
            dx, dy, *fluxes = np.random.default_rng(patch).random(
                (4, self._plan.pipeline.parameters["rows_per_patch"])
            )
            columns = [*compute_positions(patch, order, dx, dy), *np.float32(fluxes), dx < 0.001]
            leaf = encode_leaf(
                pa.table(columns, ["ra", "dec", "flux", "flux_error", "injected"]), patch, order
            )
            self.schema = leaf.contents
            provenance = Provenance(patch, counts[job], input_digests[job], leaf.row_count, leaf.schema_id)
            outputs = {"coadd": build_column([OUTPUT]), "catalog": build_column([leaf.contents])}
            yield Outcomes([job], provenance, outputs, 1, time.time())

    def _seal_block(self, block, batches):
        graph, completions = self._plan.graph, []
        origin = {"campaign": CAMPAIGN, "block": block, "epoch": 1, "pipeline": self._plan.pipeline}
        origin["stage"] = graph.get_stage(block)
        inputs = [self.blocks[source].seal.manifest for source in graph.inputs[block]]
        for outcomes in batches:
            completion, packs = build_completion(
                outcomes, inputs_digest=hash_manifests(inputs), slot_seconds=0, worker="worker", **origin
            )
            completions.append(completion)
            self._files.update(packs)
        request = SealRequest(
            site=SITE,
            job_count=graph.job_counts[block],
            plan_digest=PLAN_DIGEST,
            inputs=inputs,
            log_indexes=[],
            registry_nodes=[],
            **origin,
        )
        seal, contents = build_manifest(request, completions)
        self._files[seal.manifest] = contents
        self.blocks[block] = AcceptedBlock(block, seal, (SITE,))


def build_column(values):
    return pa.array(values, pa.large_binary())


def measure_shards(plan: Plan, sample_size: int) -> None:
    builder, expander, rows = PlanExpander(plan), PlanExpander(plan), []
    shards = np.random.default_rng(0).permutation(plan.graph.shard_count).tolist()
    expander.expand_shard(shards.pop())  # Builds the index of exposures, which a store does once.
    print("shard  CPU s  catalog rows  image jobs  patch inputs  MB read")
    for shard in shards[:sample_size]:
        files = ShardFiles(builder, shard)
        expected = {
            block: ExpectedBlock(
                SITE, 1, seal.manifest.digest, min(plan.graph.readers[block], default=shard) == shard
            )
            for block, seal, _ in files.blocks.values()
        }
        settings = msgspec.json.encode(CollectionSettings(CAMPAIGN, plan.patch_order, tables=("catalog",)))
        audit = ShardAudit(
            CAMPAIGN,
            PLAN_DIGEST,
            shard,
            expected,
            {stage.name: [(None, plan.pipeline.version)] for stage in plan.graph.stages},
            settings,
            {"catalog": files.schema},
        )
        started_at = time.process_time()
        result = asyncio.run(verify_shard(StoreSource(files, files.blocks.values()), expander, audit))
        assert not result.problems, result.problems
        image_stage = plan.graph.stages[0].name
        image_job_count = sum(item.job_count for item in result.stage_totals if item.stage == image_stage)
        counts = (result.catalog_row_count, image_job_count, result.patch_input_count)
        rows.append((time.process_time() - started_at, *counts, result.read_bytes / 1e6))
        print("{:5} {:6.2f} {:13,} {:11,} {:13,} {:8.0f}".format(shard, *rows[-1]))
    print(" mean {:6.2f} {:13,.0f} {:11,.0f} {:13,.0f} {:8.0f}".format(*np.mean(rows, axis=0)))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--shards", type=int, default=20)
    arguments = parser.parse_args()
    tune_process()
    measure_shards(build_plan(load_campaign(arguments.scenario)), arguments.shards)
