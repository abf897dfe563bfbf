"""The block graph: all that the ledger and the schedulers know about a plan."""

from functools import cached_property

import msgspec


class BlockGraph(msgspec.Struct, frozen=True, dict=True):
    """Blocks are numbered from 0. Block `s` below `shard_count` is the patch block of shard `s`.

    The remaining blocks are image blocks. Every block has at least one job, numbered from 0 in sky order.
    """

    shard_centers: list[tuple[float, float, float]]  # Unit vectors.
    job_counts: list[int]
    readers: list[tuple[int, ...]]  # Ascending patch blocks; empty for a patch block.

    @property
    def shard_count(self) -> int:
        return len(self.shard_centers)

    @property
    def block_count(self) -> int:
        return len(self.job_counts)

    @cached_property
    def inputs(self) -> list[list[int]]:
        """The ascending image blocks that each block reads; empty for an image block."""
        inputs: list[list[int]] = [[] for _ in self.job_counts]
        for block, readers in enumerate(self.readers):
            for reader in readers:
                inputs[reader].append(block)
        return inputs

    @cached_property
    def patch_job_count(self) -> int:
        return sum(self.job_counts[: self.shard_count])

    @cached_property
    def image_job_count(self) -> int:
        return sum(self.job_counts[self.shard_count :])

    def is_patch_block(self, block: int) -> bool:
        return block < len(self.shard_centers)
