"""The size limits of a plan. They bound the memory of planning, and of every node that loads the plan."""

from typing import NamedTuple

from skyledger.system.errors import InputError


class Limit(NamedTuple):
    maximum: int
    subject: str
    remedy: str

    def check_count(self, count: float) -> None:
        if count > self.maximum:
            raise InputError(
                f"the plan would exceed the limit of {self.maximum:,} {self.subject}; {self.remedy}"
            )


_COARSER_SHARDS = "lower sky.shard_order or sky.patch_order"

IMAGE_JOBS = Limit(10_000_000_000, "image jobs", "split [exposures] into several campaigns")
PATCH_JOBS = Limit(12 * 4**11, "patch jobs", "lower sky.patch_order")  # The whole sky at order 11.
EXPOSURE_OVERLAPS = Limit(50_000_000, "patches around the detectors of one exposure", "lower sky.patch_order")
SHARDS = Limit(100_000, "shards", f"{_COARSER_SHARDS}, or raise sky.shard_jobs")
SHARD_INPUTS = Limit(100_000_000, "patch inputs in one shard", "lower sky.shard_jobs or sky.patch_order")
BLOCK_INPUTS = Limit(
    100_000_000,
    "inputs of one exposure or survey block",
    "read a stage with fewer jobs, or split [exposures]",
)
PATCH_BANDS = Limit(62, "bands for a patch_band stage", "check columns.band in [exposures]")
# A block's packs share a directory, a job can add two, and a default ext4 directory is full at 3.6M.
BLOCK_JOBS = Limit(1_000_000, "jobs in one block", "lower sky.shard_jobs, or raise sky.shard_order")
EXTENTS = Limit(4_000_000, "distinct image extents", _COARSER_SHARDS)
EXTENT_CELLS = Limit(20_000_000, "overlaps between image extents and shards", _COARSER_SHARDS)
