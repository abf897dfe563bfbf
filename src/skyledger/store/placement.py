"""Which of a site's stores should hold a file. Every node computes it, so nobody records locations."""

from collections.abc import Iterable, Sequence
from functools import lru_cache

import numpy as np
from xxhash import xxh3_64_intdigest

from skyledger.config.cluster import ClusterConfig, Role
from skyledger.protocol.files import RING_SIZE, FileKind, FileRef

SMALL_FILE_BYTES = 4 << 20
RANKING_CACHE_SIZE = 1024
_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)

PlacementKey = bytes | int  # Bytes are hashed. An integer is a position on the ring.


def get_block_key(campaign: str, block: int) -> bytes:
    return f"{campaign}/{block}".encode()


def get_file_key(file: FileRef) -> PlacementKey:
    """A block's small files stay together, so that one request reads them. Large files spread evenly."""
    if file.ring_position is not None:
        return file.ring_position
    if file.kind == FileKind.MANIFEST or (file.kind != FileKind.DOCUMENT and file.size < SMALL_FILE_BYTES):
        return get_block_key(file.campaign, file.block)
    return file.digest


class Placement:
    """Ranks the stores of one site, by rendezvous hashing or by their distance on a ring.

    Hashing makes every writer use every store. With a store beside each worker, the ring gives each machine
    a few fixed partners instead, at its own site and at the others.
    """

    def __init__(self, cluster: ClusterConfig, site: str) -> None:
        self.stores = cluster.list_nodes(site, Role.STORE)
        self._site = site
        # `move_node` updates both in place.
        self._nodes, self._host_counts = cluster.nodes, cluster.store_host_counts
        self._names = np.array(self.stores, dtype=object)
        self._seeds = np.array([xxh3_64_intdigest(store.encode()) for store in self.stores], dtype=np.uint64)
        # The order of the hashes separates hosts that are listed together, and may fail together.
        self._positions = (2 * self._seeds.argsort().argsort() + 1) * RING_SIZE // (2 * len(self.stores))
        self.rank_stores = lru_cache(RANKING_CACHE_SIZE)(self._rank_stores)

    def get_ring_position(self, store: str) -> int:
        return int(self._positions[self.stores.index(store)])

    def get_mount(self, store: str) -> str:
        """Stores of one host share a view of site storage. A site with one host has no better witness."""
        return self._nodes[store].host if self._host_counts[self._site] > 1 else store

    def _rank_stores(self, key: PlacementKey) -> Sequence[str]:
        if isinstance(key, int):
            scores = np.minimum((self._positions - key) % RING_SIZE, (key - self._positions) % RING_SIZE)
        else:
            hashes = (self._seeds ^ np.uint64(xxh3_64_intdigest(key))) * _MULTIPLIER
            scores = (hashes ^ (hashes >> 32)) * _MULTIPLIER
        ranking: list[str] = self._names[scores.argsort(kind="stable")].tolist()
        return ranking

    def select_stores(self, candidates: Iterable[str], count: int, holders: Sequence[str] = ()) -> list[str]:
        """Return the first `count` candidates, preferring hosts that neither they nor `holders` use yet."""
        used_hosts = {self._nodes[store].host for store in holders}
        selected: list[str] = []
        colocated: list[str] = []
        for store in candidates:
            (colocated if self._nodes[store].host in used_hosts else selected).append(store)
            used_hosts.add(self._nodes[store].host)
            if (
                len(selected) + (len(colocated) if len(used_hosts) == self._host_counts[self._site] else 0)
                >= count
            ):
                break
        return (selected + colocated)[:count]

    def drop_colocated(self, holders: Sequence[str]) -> list[str]:
        """Return the holders that count as copies: one for each host, unless every host has one."""
        by_host = {self._nodes[store].host: store for store in holders}
        return list(holders if len(by_host) == self._host_counts[self._site] else by_host.values())
