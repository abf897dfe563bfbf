"""The images that each link would still have to carry after some shards change their owner."""

import functools
from collections.abc import Collection, Iterable, Mapping

import numpy as np
from numpy.typing import NDArray

from skyledger.ledger.campaign import Campaign
from skyledger.ledger.mobility import sort_sources
from skyledger.plan.phases import Phase

FRONTIER_SHARE = 0.15  # The images that a site's checkpoints would send, per unaccepted job.
MAX_CACHED_MASK_PAIRS = 4096

ShardMoves = Mapping[str, NDArray[np.intp]]  # By recipient.


class BorderModel:
    """A set of sites is a bit mask. A block must travel from a site that has it to each that reads it."""

    def __init__(
        self, ledger: Campaign, phase: Phase, sites: Collection[str], movable_blocks: Iterable[int]
    ) -> None:
        """`sites` can send and receive. `movable_blocks` can run at any site that reads them."""
        graph = self._graph = ledger.graph
        self._phase = phase
        self._sites = sort_sources(ledger, sites)
        holders, owners = np.zeros((2, graph.block_count), np.intp)
        frontier_loads = (1 - np.eye(len(sites))) * FRONTIER_SHARE / max(1, len(sites) - 1)
        for index, site in enumerate(self._sites):
            owners[np.array(ledger.unaccepted_blocks[site].to_array(), np.intp)] = 1 << index
            holders[np.array(ledger.held_blocks[site].to_array(), np.intp)] |= 1 << index
            frontier_loads[index] *= sum(
                ledger.totals[site].count_unaccepted_jobs(item.name) for item in phase.stages
            )
        holders |= owners
        holders[list(movable_blocks)] = 0
        # These two arrays, and those of reader sites, are by index in `phase.image_blocks`.
        self._holders = holders[phase.image_blocks.start : phase.image_blocks.stop]
        self._job_counts = np.array(
            graph.job_counts[phase.image_blocks.start : phase.image_blocks.stop], np.float64
        )
        self._shard_owners = np.bitwise_or.reduce(
            [owners[item.start : item.stop] for item in phase.group_ranges]
        )
        self._frontier_loads = frontier_loads.ravel()

    def compute_cost(self, moves: ShardMoves) -> float:
        """Return the norm of the links' loads, in images. The busiest links dominate it."""
        return float(np.linalg.norm(self._sum_loads(self._find_reader_sites(moves))))

    def count_queued_images(self, moves: ShardMoves) -> float:
        """Return the most inputs that would wait at a link whose load `moves` raise."""
        before, after = (self._sum_loads(self._find_reader_sites(item)) for item in ({}, moves))
        return float((after - self._frontier_loads).max(where=after > before, initial=0.0))

    def assign_image_blocks(self, moves: ShardMoves, blocks: Iterable[int]) -> dict[int, str]:
        """Give each of the movable `blocks` to the site of `moves` that reads it and loads the links least.

        A block that none of those sites reads is omitted.
        """
        reader_sites, owners = self._find_reader_sites(moves), {}
        loads = self._sum_loads(np.where(self._holders, reader_sites, 0))
        candidates = sum(1 << self._sites.index(site) for site in moves)
        for block in sorted(blocks, key=self._graph.job_counts.__getitem__, reverse=True):
            readers = reader_sites.item(block - self._phase.image_blocks.start)
            if len(indexes := _list_sites(readers & candidates)) > 1:
                shares = np.array(
                    [_compute_link_shares(len(self._sites), 1 << index, readers) for index in indexes]
                )
                options = loads + self._graph.job_counts[block] * shares
                best = int(np.square(options).sum(axis=1).argmin())
                loads, indexes = options[best], [indexes[best]]
            if indexes:
                owners[block] = self._sites[indexes[0]]
        return owners

    def _sum_loads(self, reader_sites: NDArray[np.intp]) -> NDArray[np.float64]:
        """A table of all pairs of masks would have 2^32 rows for 16 sites, so it uses those that occur."""
        site_count, loads = len(self._sites), self._frontier_loads.copy()
        is_shared = reader_sites & (reader_sites - 1)
        blocks = np.flatnonzero(np.where(self._holders, reader_sites & ~self._holders, is_shared))
        pairs, indexes = np.unique(
            self._holders[blocks] << site_count | reader_sites[blocks], return_inverse=True
        )
        for pair, job_count in zip(
            pairs.tolist(), np.bincount(indexes, self._job_counts[blocks]), strict=True
        ):
            loads += job_count * _compute_link_shares(site_count, *divmod(pair, 1 << site_count))
        return loads

    def _find_reader_sites(self, moves: ShardMoves) -> NDArray[np.intp]:
        owners = self._shard_owners.copy()
        for site, shards in moves.items():
            owners[shards] = 1 << self._sites.index(site)
        shards, counts = map(np.asarray, self._phase.image_shard_arrays)
        return np.asarray(np.bitwise_or.reduceat(owners[shards], counts.cumsum() - counts))


@functools.cache
def _list_sites(mask: int) -> list[int]:
    return [index for index in range(mask.bit_length()) if mask >> index & 1]


@functools.lru_cache(MAX_CACHED_MASK_PAIRS)
def _compute_link_shares(site_count: int, holders: int, readers: int) -> NDArray[np.float64]:
    """Return each link's share of a block, given the masks of its holders and of its readers' sites."""
    shares = np.zeros((site_count, site_count))
    # A site fetches from the first holder. A block without one may run at any reader's site.
    for source in (sources := _list_sites(holders)[:1] or _list_sites(readers)):
        shares[source, _list_sites(readers & ~holders & ~(1 << source))] = 1 / len(sources)
    return shares.ravel()
