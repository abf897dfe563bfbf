"""The block graph: all that the ledger and the schedulers know about a plan."""

import itertools
from collections.abc import Callable, Iterable, Mapping
from functools import cached_property
from typing import Annotated

import msgspec

from skyledger.specs.stages import SHORTHAND_STAGES, Dimension, Stage, check_stage_table
from skyledger.specs.stored import AddedIn, StoredMap


class BlockGraph(StoredMap, frozen=True, dict=True):
    """Blocks are numbered from 0. Each stage has a range of them, and every block has at least one job.

    The stage with the catalog comes first, so block `s` below `shard_count` stands for shard `s`. The first
    detector stage follows with the *image blocks*, and then the other stages in their order. All stages of
    one dimension divide their jobs alike, so only the geometry is stored, and the edges derive from it.
    """

    shard_centers: list[tuple[float, float, float]]  # Unit vectors.
    job_counts: list[int]
    # Up to the last image block: the ascending shards that a block's images may overlap; empty for a shard.
    image_shards: list[tuple[int, ...]] = msgspec.field(name="readers")
    # From `exposures.readable_at`. Both are empty if every site can read every raw image.
    site_sets: list[tuple[str, ...]] = []
    site_set_indexes: list[int] = []  # For each image block, the sites that can read its raw images.
    stages: Annotated[tuple[Stage, ...], AddedIn(5)] = SHORTHAND_STAGES  # The pipeline's `stage_table`.
    # For each block of an exposure stage: the shard nearest to its exposures' centres, and the ascending
    # shards that their images may overlap. Both are empty without such a stage.
    exposure_shards: Annotated[list[int], AddedIn(5)] = []
    exposure_overlaps: Annotated[list[tuple[int, ...]], AddedIn(5)] = []
    # Set if it has two stages in two phases. An earlier such graph has each barrier edge as a local one too,
    # which its ledger entries and manifests depend on.
    has_two_separate_stages: Annotated[bool, AddedIn(6)] = False

    def __post_init__(self) -> None:
        """Runs on decoding too, so that `can_run` cannot raise while the ledger applies an entry."""
        check_stage_table(self.stages)
        indexes = self.site_set_indexes
        expected_count = len(self.image_blocks) if self.site_sets else 0
        if len(indexes) != expected_count or not all(0 <= index < len(self.site_sets) for index in indexes):
            raise ValueError(f"site_set_indexes must have {expected_count} indexes into site_sets")

    def is_consistent(self) -> bool:
        """Whether the counts agree and all shard numbers exist, as the other methods assume."""
        shard_sets = self.image_shards[self.shard_count :] + self.exposure_overlaps
        return (
            all(self.stage_blocks.values())
            and sum(map(len, self.stage_blocks.values())) == self.block_count
            and len(self.image_shards) == self.image_blocks.stop
            and len(self.exposure_shards) == len(self.exposure_overlaps)
            and min(self.job_counts) > 0
            and all(shard_sets)
            and not any(self.image_shards[: self.shard_count])
            and all(0 <= s < self.shard_count for s in itertools.chain(self.exposure_shards, *shard_sets))
        )

    @property
    def shard_count(self) -> int:
        return len(self.shard_centers)

    @property
    def block_count(self) -> int:
        return len(self.job_counts)

    @property
    def phase_count(self) -> int:
        return self.stages[-1].phase + 1

    @property
    def image_blocks(self) -> range:
        """The blocks of the first detector stage."""
        return range(self.shard_count, self.block_count if len(self.stages) == 2 else len(self.image_shards))

    @cached_property
    def stages_by_name(self) -> dict[str, Stage]:
        return {stage.name: stage for stage in self.stages}

    @cached_property
    def stage_blocks(self) -> dict[str, range]:
        """By stage name, in the order of `stages`."""
        counts = {
            Dimension.DETECTOR: len(self.image_blocks),
            Dimension.EXPOSURE: len(self.exposure_shards),
            Dimension.SURVEY: 1,
        }
        blocks, start = {}, self.shard_count
        for stage in self.stages:
            if stage.has_catalog:
                blocks[stage.name] = range(self.shard_count)
            else:
                blocks[stage.name] = range(start, start + counts.get(stage.dimension, self.shard_count))
                start = blocks[stage.name].stop
        return blocks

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

    @property
    def _has_only_shard_edges(self) -> bool:
        """Whether the stored geometry is the local edges, so that a large campaign need not derive them."""
        return len(self.stages) == 2 and not self.has_two_separate_stages

    @cached_property
    def readers(self) -> list[tuple[int, ...]]:
        """The ascending blocks of the same phase that read each block."""
        if self._has_only_shard_edges:
            return self.image_shards
        return list(map(tuple, _transpose_edges(self.inputs, self.block_count)))

    @cached_property
    def inputs(self) -> list[list[int]]:
        """The ascending blocks of the same phase that each block reads."""
        return self.shard_images if self._has_only_shard_edges else self._list_edges(is_local=True)

    @cached_property
    def barrier_inputs(self) -> list[list[int]]:
        """The ascending blocks of earlier phases that each block reads or repeats."""
        return self._list_edges(is_local=False)

    @cached_property
    def barrier_readers(self) -> list[list[int]]:
        return _transpose_edges(self.barrier_inputs, self.block_count)

    @cached_property
    def all_inputs(self) -> list[list[int]]:
        """The ascending union of `inputs` and `barrier_inputs`."""
        if self.phase_count == 1:
            return self.inputs
        pairs = zip(self.inputs, self.barrier_inputs, strict=True)
        return [
            sorted(local + barrier) if local and barrier else local or barrier for local, barrier in pairs
        ]

    @cached_property
    def shard_images(self) -> list[list[int]]:
        """Indexed like `image_shards`: the ascending image blocks that may overlap each shard."""
        return _transpose_edges(self.image_shards, self.image_blocks.stop)

    @cached_property
    def image_parts(self) -> dict[int, range]:
        """For each part of a split block, all its parts: adjacent blocks with equal shards and sites."""
        parts: dict[int, range] = {}
        sites = self.site_set_indexes or [0] * len(self.image_blocks)
        keys = list(zip(self.image_shards[self.shard_count :], sites, strict=True))
        start = self.shard_count
        for _, group in itertools.groupby(keys):
            blocks = range(start, start := start + len(list(group)))
            if len(blocks) > 1:
                parts.update(dict.fromkeys(blocks, blocks))
        return parts

    @cached_property
    def _shard_exposures(self) -> list[set[int]]:
        return list(map(set, _transpose_edges(self.exposure_overlaps, self.shard_count)))

    @cached_property
    def _exposure_images(self) -> list[list[int]]:
        """By offset of an exposure block: the ascending offsets of the detector blocks with its images."""
        return _transpose_edges(map(self._find_image_exposures, self.image_blocks), len(self.exposure_shards))

    @cached_property
    def patch_job_count(self) -> int:
        return self.count_jobs(range(self.block_count), Dimension.PATCH)

    @cached_property
    def image_job_count(self) -> int:
        return self.count_jobs(range(self.block_count), Dimension.DETECTOR)

    def count_jobs(self, blocks: Iterable[int], dimension: Dimension) -> int:
        """Count the jobs of those `blocks` whose stage has `dimension`."""
        return sum(self.job_counts[block] for block in blocks if self.get_dimension(block) is dimension)

    def list_common_inputs(self, shards: tuple[int, ...]) -> list[int]:
        """Return the ascending image blocks that may overlap all of `shards`."""
        blocks = self.shard_images[shards[0]]
        return [block for block in blocks if set(shards).issubset(self.image_shards[block])]

    def list_source_blocks(self, block: int, source: str) -> list[int]:
        """Return the ascending blocks of the stage `source` that `block` reads, if its stage reads that one.

        The edges come from bounding shapes, so no job may read some of these blocks.
        """
        get_offsets = self._select_offset_getter(self.get_dimension(block), self.stages_by_name[source])
        return list(map(self.stage_blocks[source].__getitem__, get_offsets(self.get_offset(block))))

    def is_shard(self, block: int) -> bool:
        return block < len(self.shard_centers)

    def get_stage(self, block: int) -> Stage:
        return self._block_stages[block]

    def get_stage_name(self, block: int) -> str:
        return self._block_stages[block].name

    def get_dimension(self, block: int) -> Dimension:
        return self._block_stages[block].dimension

    def get_phase(self, block: int) -> int:
        return self._block_stages[block].phase

    def get_offset(self, block: int) -> int:
        """Return the block's index in its stage. That of a patch or patch-band block is its shard."""
        return block - self.stage_blocks[self._block_stages[block].name].start

    def get_parallel_block(self, block: int, stage_name: str) -> int:
        """Return the block with the same jobs, or the same shard, in another stage."""
        return self.stage_blocks[stage_name][self.get_offset(block)]

    def get_image_block(self, detector_block: int) -> int:
        """Return the first detector stage's block with the same images."""
        return self.shard_count + self.get_offset(detector_block)

    def get_shards(self, block: int) -> tuple[int, ...]:
        """Return the block's position on the sky, as ascending shards. A survey block has none."""
        dimension, offset = self.get_dimension(block), self.get_offset(block)
        if dimension is Dimension.DETECTOR:
            return self.image_shards[self.shard_count + offset]
        if dimension is Dimension.EXPOSURE:
            return (self.exposure_shards[offset],)
        return (offset,) if dimension.has_patch else ()

    def can_run(self, block: int, site: str, changes: Mapping[tuple[str, ...], tuple[str, ...]] = {}) -> bool:
        """False for a detector block whose raw images `site` cannot read. `changes` replace planned sites."""
        if not (self.site_sets or changes) or self.get_dimension(block) is not Dimension.DETECTOR:
            return True
        planned_sites = self.get_planned_sites(block)
        return site in changes.get(planned_sites, planned_sites)

    def get_planned_sites(self, detector_block: int) -> tuple[str, ...]:
        """Return the sites from `exposures.readable_at`, or none if the plan restricts no image."""
        return self.site_sets[self.get_site_set_index(detector_block)] if self.site_sets else ()

    def get_site_set_index(self, detector_block: int) -> int:
        return self.site_set_indexes[self.get_offset(detector_block)] if self.site_sets else 0

    def _list_edges(self, *, is_local: bool) -> list[list[int]]:
        edges: list[list[int]] = [[] for _ in self.job_counts]
        for stage in self.stages:
            sources = [
                name
                for name in filter(None, (*stage.sources, stage.repeats))
                if (self.stages_by_name[name].phase == stage.phase) == is_local
            ]
            blocks = self.stage_blocks[stage.name]
            for source in sorted(set(sources), key=lambda name: self.stage_blocks[name].start):
                get_offsets = self._select_offset_getter(stage.dimension, self.stages_by_name[source])
                get_block = list(self.stage_blocks[source]).__getitem__  # The edges share its integers.
                for offset, inputs in enumerate(edges[blocks.start : blocks.stop]):
                    inputs += map(get_block, get_offsets(offset))
        return edges

    def _select_offset_getter(self, reader: Dimension, source_stage: Stage) -> Callable[[int], Iterable[int]]:
        """The result maps the offset of a reading block to the ascending offsets of its source blocks."""
        source, shard_count = source_stage.dimension, self.shard_count
        if Dimension.SURVEY in (reader, source):
            all_offsets = range(len(self.stage_blocks[source_stage.name]))
            return lambda _: all_offsets
        if reader is source or (reader.has_patch and source.has_patch):
            return lambda offset: (offset,)
        if reader is Dimension.EXPOSURE:
            return (self.exposure_overlaps if source.has_patch else self._exposure_images).__getitem__
        if reader is Dimension.DETECTOR:
            if source.has_patch:
                return lambda offset: self.image_shards[shard_count + offset]
            return lambda offset: sorted(self._find_image_exposures(shard_count + offset))
        if source is Dimension.EXPOSURE:
            return lambda shard: sorted(self._shard_exposures[shard])
        return lambda shard: [block - shard_count for block in self.shard_images[shard]]

    def _find_image_exposures(self, image_block: int) -> set[int]:
        """An exposure block has an image of `image_block` only if it may overlap all of its shards."""
        return set.intersection(*map(self._shard_exposures.__getitem__, self.image_shards[image_block]))


def _transpose_edges(edges: Iterable[Iterable[int]], target_count: int) -> list[list[int]]:
    transposed: list[list[int]] = [[] for _ in range(target_count)]
    for source, targets in enumerate(edges):
        for target in targets:
            transposed[target].append(source)
    return transposed
