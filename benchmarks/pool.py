"""The roofline of a campaign: a bare process pool that plans, runs both stages, hashes and writes.

Every output is hashed with SHA-256, written once and fsynced. Every patch job reads all its inputs.
Nothing is replicated, recorded or verified. Planning is timed; starting the pool is not.
"""

import contextlib
import functools
import multiprocessing
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import BinaryIO

import numpy as np

from benchmarks.harness import Metrics, compare_contenders, create_parser, load_scaled_scenario
from benchmarks.outputs import SITE, build_image_batch, encode_outputs, hash_column, sync_file
from skyledger.config.campaign import CampaignConfig
from skyledger.pipeline import BatchResult, ImageBatch, PatchBatch
from skyledger.pipeline.columns import InputColumn, PackedColumn
from skyledger.pipeline.inputs import BatchInputs, InputTable, SourceInputs
from skyledger.pipeline.synthetic import calibrate_images, stack_patches
from skyledger.plan.builder import build_plan
from skyledger.plan.expansion import PlanExpander, ShardInputs
from skyledger.plan.graph import BlockGraph
from skyledger.plan.healpix import compute_centers
from skyledger.plan.plan import decode_plan, encode_plan

INPUT_NAME = "image"


@functools.cache
def load_expander(directory: Path) -> PlanExpander:
    return PlanExpander(decode_plan((directory / "plan").read_bytes()))


def list_image_blocks(graph: BlockGraph, shard: int) -> list[int]:
    """Return the blocks whose first reader is `shard`. Expanding the interior one first caches the rest."""
    blocks = (block for block in graph.inputs[shard] if graph.readers[block][0] == shard)
    return sorted(blocks, key=lambda block: len(graph.readers[block]))


def count_jobs(graph: BlockGraph, blocks: list[int]) -> int:
    return sum(graph.job_counts[block] for block in blocks)


class ShardTask:
    """One stage of one shard. Each `run_` method returns the CPU seconds of its steps."""

    def __init__(self, directory: Path, shard: int, batch_size: int) -> None:
        self._directory = directory
        self._shard = shard
        self._batch_size = batch_size
        self._cpu_s: Counter[str] = Counter()

    def run_images(self) -> Counter[str]:
        expander = load_expander(self._directory)
        with self._open_pack("inputs") as input_pack, self._open_pack("intermediates") as other_pack:
            for block in list_image_blocks(expander.plan.graph, self._shard):
                with self._time_step("expand images"):
                    jobs = expander.expand_image_block(block)
                for start in range(0, len(jobs), self._batch_size):
                    rows = slice(start, start + self._batch_size)
                    with self._time_step("expand images"):
                        batch = build_image_batch(
                            expander.plan, jobs.exposure_index[rows], jobs.detector[rows]
                        )
                    self._run_batch(calibrate_images, batch, input_pack, other_pack)
        return self._cpu_s

    def run_patches(self) -> Counter[str]:
        expander = load_expander(self._directory)
        plan, exposures = expander.plan, expander.plan.exposures
        columns: dict[str, InputColumn] = {}
        with self._time_step("expand patches"):
            shard = expander.expand_shard(self._shard)
            band = exposures.get_bands(shard.exposure_index)
            table = InputTable(exposures.ids[shard.exposure_index], shard.detector, band, columns)
            source = SourceInputs(table, np.split(shard.images, shard.offsets[1:-1]))
            inputs = BatchInputs([source], shard.patches, is_shorthand=True)
            ra, dec = compute_centers(shard.patches, plan.patch_order)
        with self._time_step("read inputs"):
            columns[INPUT_NAME] = self._read_inputs(plan.graph, shard)
        batch = PatchBatch(
            shard.patches, ra, dec, inputs, plan.patch_order, SITE, 1, plan.pipeline.parameters
        )
        with self._open_pack("patches") as pack:
            self._run_batch(stack_patches, batch, pack, pack)
        return self._cpu_s

    def _run_batch(
        self,
        function: Callable[..., BatchResult],
        batch: ImageBatch | PatchBatch,
        input_pack: BinaryIO,
        other_pack: BinaryIO,
    ) -> None:
        is_image = isinstance(batch, ImageBatch)
        with self._time_step("image pipeline" if is_image else "patch pipeline"):
            result = function(batch)
        with self._time_step("write" if is_image else "leaf encoding"):
            columns = encode_outputs(load_expander(self._directory).plan, batch, result)
        for name, column in columns.items():
            with self._time_step("hash"):
                hash_column(column)
            with self._time_step("write"):
                (input_pack if name == INPUT_NAME else other_pack).write(column.data)

    def _read_inputs(self, graph: BlockGraph, shard: ShardInputs) -> PackedColumn:
        """Synthetic images all have one size, so the graph determines their offsets."""
        data, first_values = bytearray(), np.zeros(graph.block_count, np.int64)
        for block in graph.inputs[self._shard]:
            writer = graph.readers[block][0]
            path, blocks = self._directory / f"{writer}.inputs", list_image_blocks(graph, writer)
            image_bytes = path.stat().st_size // count_jobs(graph, blocks)
            first_values[block] = len(data) // image_bytes
            with path.open("rb") as pack:
                pack.seek(image_bytes * count_jobs(graph, blocks[: blocks.index(block)]))
                data += pack.read(image_bytes * graph.job_counts[block])
        offsets = np.arange(0, len(data) + 1, image_bytes)
        return PackedColumn(data, offsets, first_values[shard.block] + shard.job)

    @contextlib.contextmanager
    def _open_pack(self, suffix: str) -> Iterator[BinaryIO]:
        with (self._directory / f"{self._shard}.{suffix}").open("wb") as pack:
            yield pack
            with self._time_step("write"):
                sync_file(pack)

    @contextlib.contextmanager
    def _time_step(self, step: str) -> Iterator[None]:
        started_at = time.process_time()
        yield
        self._cpu_s[step] += time.process_time() - started_at


def measure_pool(campaign: CampaignConfig, process_count: int, batch_size: int, directory: Path) -> Metrics:
    context = multiprocessing.get_context("spawn")
    barrier = context.Barrier(process_count)
    with ProcessPoolExecutor(process_count, context, initializer=barrier.wait) as pool:
        list(pool.map(abs, range(process_count)))  # Starts every process.
        started_at, initial_cpu_s = time.monotonic(), time.process_time()
        plan = build_plan(campaign)
        (directory / "plan").write_bytes(encode_plan(plan))
        cpu_s = Counter(plan=time.process_time() - initial_cpu_s)
        graph = plan.graph
        shards = sorted(range(graph.shard_count), key=lambda shard: -count_jobs(graph, graph.inputs[shard]))
        tasks = [ShardTask(directory, shard, batch_size) for shard in shards]
        for run_stage in (ShardTask.run_images, ShardTask.run_patches):
            cpu_s = sum(pool.map(run_stage, tasks), cpu_s)
        elapsed_s = time.monotonic() - started_at
    job_count = sum(graph.job_counts)
    return {
        "jobs/s": job_count / elapsed_s,
        "seconds": elapsed_s,
        "busy cores": cpu_s.total() / elapsed_s,
        "GB written": sum(path.stat().st_size for path in directory.iterdir()) / 1e9,
        "CPU µs/job": cpu_s.total() * 1e6 / job_count,
        **{f"  {step}": seconds * 1e6 / job_count for step, seconds in cpu_s.items()},
    }


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--batch-size", type=int, default=2048, help="image jobs per pipeline call")
    options = parser.parse_args()
    campaign = load_scaled_scenario(options.scenario, options.scale).campaign
    run_pool = functools.partial(measure_pool, campaign, options.cores, options.batch_size)
    compare_contenders({"pool": run_pool}, options)


if __name__ == "__main__":
    main()
