"""The blocks of each phase, arranged by shard. Checkpoints and moves never combine two phases (R23)."""

import itertools
from array import array
from functools import cached_property

from pyroaring import BitMap

from skyledger.plan.graph import BlockGraph
from skyledger.specs.stages import Dimension

# The patch and patch-band blocks of one shard and phase, in the order of their stages. Only local edges
# join them, so they move together and are accepted together.
BlockGroup = tuple[int, ...]


class Phase:
    def __init__(self, graph: BlockGraph, index: int) -> None:
        self._graph = graph
        self.index = index
        self.stages = [stage for stage in graph.stages if stage.phase == index]
        self.group_ranges: list[range] = []  # Each has one block for each shard.
        self.image_blocks = range(0)  # Of the detector stage, if the groups read it.
        self.single_blocks = BitMap()  # All others. They have no local edge.
        self.blocks = BitMap()
        for stage in self.stages:
            blocks = graph.stage_blocks[stage.name]
            self.blocks.update(blocks)
            if stage.dimension.has_patch:
                self.group_ranges.append(blocks)
            elif any(stage.name in reader.sources for reader in self.stages):
                self.image_blocks = blocks
            else:
                self.single_blocks.update(blocks)

    @property
    def is_large(self) -> bool:
        """Whether it has more than exposure and survey stages."""
        return bool(self.group_ranges) or any(stage.dimension is Dimension.DETECTOR for stage in self.stages)

    @cached_property
    def groups(self) -> list[BlockGroup]:
        """By shard. Empty if the phase has no patch or patch-band stage."""
        return list(zip(*self.group_ranges, strict=True))

    @cached_property
    def shard_images(self) -> list[list[int]]:
        """By shard, the ascending `image_blocks` that its group reads."""
        images: list[list[int]] = [[] for _ in range(self._graph.shard_count)]
        for block in self.image_blocks:
            for shard in self._graph.get_shards(block):
                images[shard].append(block)
        return images

    @cached_property
    def image_shard_arrays(self) -> "tuple[array[int], array[int]]":
        """The concatenated shards of all `image_blocks`, and the number that each block has."""
        shards = list(map(self._graph.get_shards, self.image_blocks))
        return array("q", itertools.chain.from_iterable(shards)), array("q", map(len, shards))

    @cached_property
    def part_blocks(self) -> BitMap:
        """Those of `image_blocks` that are parts of a split block."""
        shift = self.image_blocks.start - self._graph.shard_count
        return BitMap(self._graph.image_parts if self.image_blocks else ()).shift(shift)

    def list_shards(self, blocks: BitMap) -> list[int]:
        """Return the ascending shards whose group has one of `blocks`."""
        shards = ((blocks & BitMap(item)).shift(-item.start) for item in self.group_ranges)
        return list(BitMap.union(BitMap(), *shards))

    def is_border(self, block: int) -> bool:
        """Return whether the groups of several shards read `block`."""
        return block in self.image_blocks and len(self._graph.get_shards(block)) > 1

    def get_group(self, block: int) -> BlockGroup:
        """Return the group that contains `block`, or () if it is in none."""
        for blocks in self.group_ranges:
            if block in blocks:
                return self.groups[block - blocks.start]
        return ()

    def get_sole_group(self, block: int) -> BlockGroup:
        """Return the group that contains `block`, or that alone reads it. () for a border or single block."""
        if block not in self.image_blocks:
            return self.get_group(block)
        return () if self.is_border(block) else self.groups[self._graph.get_shards(block)[0]]


def list_phases(graph: BlockGraph) -> list[Phase]:
    return [Phase(graph, index) for index in range(graph.phase_count)]
