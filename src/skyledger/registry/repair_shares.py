"""Which site copies an accepted block that is short of replicas (R6).

Every site computes the same answer by rendezvous hashing. It is only a hint: after a disagreement, a block
gets an extra replica, or all sites copy it once the shortage has stopped falling.
"""

import functools
import hashlib
from collections.abc import Collection, Mapping

from pyroaring import BitMap

BUCKET_COUNT = 64  # Blocks are hashed by their number modulo this.
MAX_UNDIVIDED_SITES = 3  # Their choice is at most one site in service.
PROGRESS_TIMEOUT_S = 30.0


class RepairShares:
    """The choices of one site for one campaign."""

    def __init__(self, site: str, block_count: int) -> None:
        self._site = site
        self._buckets = [BitMap(range(index, block_count, BUCKET_COUNT)) for index in range(BUCKET_COUNT)]
        self._blocks = BitMap()
        self._progressed_at = 0.0

    def select_blocks(
        self, blocks: BitMap, sites: Collection[str], held_blocks: Mapping[str, BitMap], now: float
    ) -> BitMap:
        """Return those of the short `blocks` that this site should copy. `sites` can take a copy."""
        if not self._blocks or self._blocks - blocks:
            self._progressed_at = now
        self._blocks = blocks
        if not blocks or now - self._progressed_at > PROGRESS_TIMEOUT_S:
            return blocks
        selected = BitMap()
        for index, bucket in enumerate(self._buckets if self._site in sites else ()):
            remaining, own_weight = blocks & bucket, _compute_weight(self._site, index)
            for site in sites:
                if _compute_weight(site, index) > own_weight:
                    remaining &= held_blocks[site]
            selected |= remaining
        return selected


@functools.cache
def _compute_weight(site: str, bucket: int) -> bytes:
    return hashlib.sha256(f"{site} {bucket}".encode()).digest()
