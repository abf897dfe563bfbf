"""The block graph: all that the ledger and the schedulers know about a plan."""

import itertools
from array import array
from collections.abc import Iterable
from functools import cached_property
from typing import Annotated

from skyledger.specs.stages import SHORTHAND_STAGES, Dimension, Stage, check_stage_table
from skyledger.specs.stored import AddedIn, StoredMap


class BlockGraph(StoredMap, frozen=True, dict=True):
    """Blocks are numbered from 0. Each stage has a range of them.

    Block `s` below `shard_count` stands for shard `s`: it has the shard's jobs of the stage with the catalog.
    Every block has at least one job, numbered from 0 in sky order.
    """

    shard_centers: list[tuple[float, float, float]]  # Unit vectors.
    job_counts: list[int]
    readers: list[tuple[int, ...]]  # Ascending patch blocks; empty for a patch block.
    # From `exposures.readable_at`. Both are empty if every site can read every raw image.
    site_sets: list[tuple[str, ...]] = []
    site_set_indexes: list[int] = []  # For each image block, the sites that can read its raw images.
    stages: Annotated[tuple[Stage, ...], AddedIn(5)] = SHORTHAND_STAGES  # The pipeline's `stage_table`.

    def __post_init__(self) -> None:
        """Runs on decoding too, so that `can_run` cannot raise while the ledger applies an entry."""
        check_stage_table(self.stages)
        indexes = self.site_set_indexes
        expected_count = self.block_count - self.shard_count if self.site_sets else 0
        if len(indexes) != expected_count or not all(0 <= index < len(self.site_sets) for index in indexes):
            raise ValueError(f"site_set_indexes must have {expected_count} indexes into site_sets")

    @property
    def shard_count(self) -> int:
        return len(self.shard_centers)

    @property
    def block_count(self) -> int:
        return len(self.job_counts)

    @cached_property
    def stage_blocks(self) -> dict[str, range]:
        """By stage name, in the order of `stages`."""
        shards, others = range(self.shard_count), range(self.shard_count, self.block_count)
        return {stage.name: shards if stage.has_catalog else others for stage in self.stages}

    @cached_property
    def stage_job_counts(self) -> dict[str, int]:
        """By stage name, in the order of `stages`."""
        return {
            name: sum(self.job_counts[item.start : item.stop]) for name, item in self.stage_blocks.items()
        }

    @cached_property
    def _block_stages(self) -> list[Stage]:
        stages = sorted(self.stages, key=lambda stage: self.stage_blocks[stage.name].start)
        return [stage for stage in stages for _ in self.stage_blocks[stage.name]]

    @cached_property
    def inputs(self) -> list[list[int]]:
        """The ascending image blocks that each block reads; empty for an image block."""
        inputs: list[list[int]] = [[] for _ in self.job_counts]
        for block, readers in enumerate(self.readers):
            for reader in readers:
                inputs[reader].append(block)
        return inputs

    @cached_property
    def reader_arrays(self) -> "tuple[array[int], array[int]]":
        """The concatenated readers of all image blocks, and the index at which each block's begin."""
        offsets = itertools.accumulate(map(len, self.readers[self.shard_count : -1]), initial=0)
        return array("q", itertools.chain.from_iterable(self.readers)), array("q", offsets)

    @cached_property
    def patch_job_count(self) -> int:
        return self.count_jobs(range(self.block_count), Dimension.PATCH)

    @cached_property
    def image_job_count(self) -> int:
        return self.count_jobs(range(self.block_count), Dimension.DETECTOR)

    def count_jobs(self, blocks: Iterable[int], dimension: Dimension) -> int:
        """Count the jobs of those `blocks` whose stage has `dimension`."""
        return sum(self.job_counts[block] for block in blocks if self.get_dimension(block) is dimension)

    def list_common_inputs(self, readers: tuple[int, ...]) -> list[int]:
        """Return the ascending image blocks that all of `readers` read."""
        return [block for block in self.inputs[readers[0]] if set(readers).issubset(self.readers[block])]

    def is_shard(self, block: int) -> bool:
        return block < len(self.shard_centers)

    def get_stage(self, block: int) -> Stage:
        return self._block_stages[block]

    def get_stage_name(self, block: int) -> str:
        return self._block_stages[block].name

    def get_dimension(self, block: int) -> Dimension:
        return self._block_stages[block].dimension

    def can_run(self, block: int, site: str) -> bool:
        """False if `block` is an image block whose raw images `site` cannot read."""
        if not self.site_sets or self.get_dimension(block) is not Dimension.DETECTOR:
            return True
        return site in self.site_sets[self.get_site_set_index(block)]

    def get_site_set_index(self, image_block: int) -> int:
        return self.site_set_indexes[image_block - self.shard_count] if self.site_sets else 0
