"""Which site copies an accepted block that is short of replicas (R6).

Every site computes the same answer by weighted rendezvous hashing. It is only a hint: after a disagreement,
a block gets an extra replica, or all sites copy it once the shortage has stopped falling.
"""

import functools
import hashlib
import math
from collections.abc import Collection, Mapping, Sequence

from pyroaring import BitMap

from skyledger.config.cluster import ClusterConfig

BUCKET_COUNT = 512  # Blocks are hashed by their number modulo this.
MAX_UNDIVIDED_SITES = 3  # Their choice is at most one site in service.
PROGRESS_TIMEOUT_S = 30.0


class RepairShares:
    """The choices of one site for one campaign."""

    def __init__(self, cluster: ClusterConfig, site: str, block_count: int) -> None:
        self._cluster = cluster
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
                if _get_weight(self._cluster, site, bucket) > _get_weight(self._cluster, self._site, bucket):
                    blocks.update(range(bucket, self._block_count, BUCKET_COUNT))
        return self._outranked_blocks[site]


def rank_repair_sites(
    cluster: ClusterConfig, sites: Sequence[str], holders: Collection[str], block: int
) -> list[str]:
    """Return the `holders` among `sites`, and then the others in the order in which they copy `block`."""
    others = [site for site in sites if site not in holders]
    if len(others) > 1:
        others.sort(key=lambda site: _get_weight(cluster, site, block % BUCKET_COUNT), reverse=True)
    return [site for site in sites if site in holders] + others


def _get_weight(cluster: ClusterConfig, site: str, bucket: int) -> float:
    """A large site cannot take the many blocks that it holds, so it gets a larger share of the rest."""
    return len(cluster.sites[site].stores) ** 2 * _hash_bucket(site, bucket)


@functools.cache
def _hash_bucket(site: str, bucket: int) -> float:
    """Times a site's weight, this is the highest with a probability proportional to that weight."""
    value = int.from_bytes(hashlib.sha256(f"{site} {bucket}".encode()).digest()[:6], "big")
    return -1 / math.log((value + 0.5) / 2**48)
