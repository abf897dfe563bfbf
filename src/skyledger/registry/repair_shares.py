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
MAX_CACHED_RANKINGS = 4096


class RepairShares:
    """The choices of one site for one campaign."""

    def __init__(self, site: str, block_count: int) -> None:
        self._site = site
        self._block_count = block_count
        self._outranked_blocks: dict[str, BitMap] = {}  # By site: those for which it precedes this one.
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
        selected = blocks.copy() if self._site in sites else BitMap()
        for site in sites:
            selected -= self._get_outranked_blocks(site) - held_blocks[site]
        return selected

    def _get_outranked_blocks(self, site: str) -> BitMap:
        if site not in self._outranked_blocks:
            blocks = self._outranked_blocks[site] = BitMap()
            for bucket in range(BUCKET_COUNT):
                if _compute_weight(site, bucket) > _compute_weight(self._site, bucket):
                    blocks.update(range(bucket, self._block_count, BUCKET_COUNT))
        return self._outranked_blocks[site]


def rank_repair_sites(sites: tuple[str, ...], holders: tuple[str, ...], block: int) -> tuple[str, ...]:
    """Return the `holders` among `sites`, and then the others in the order in which they copy `block`."""
    return _rank_sites(sites, holders, block % BUCKET_COUNT)


@functools.lru_cache(MAX_CACHED_RANKINGS)
def _rank_sites(sites: tuple[str, ...], holders: tuple[str, ...], bucket: int) -> tuple[str, ...]:
    others = sorted(set(sites).difference(holders), key=lambda site: _compute_weight(site, bucket))
    return (*filter(holders.__contains__, sites), *reversed(others))


@functools.cache
def _compute_weight(site: str, bucket: int) -> bytes:
    return hashlib.sha256(f"{site} {bucket}".encode()).digest()
