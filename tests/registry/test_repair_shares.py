"""Which site copies a block that is short of replicas."""

from pyroaring import BitMap

from skyledger.config.cluster import ClusterConfig, SiteConfig
from skyledger.registry.repair_shares import RepairShares, rank_repair_sites

BLOCK_COUNT = 2048


def test_one_site_copies_each_block_and_a_larger_site_copies_more():
    store_counts = {"holder": 4, "large": 6, "small": 3}
    cluster = ClusterConfig(
        {
            site: SiteConfig((f"{site}:1",), tuple(f"{site}{index}:2" for index in range(count)))
            for site, count in store_counts.items()
        }
    )
    blocks, sites = BitMap(range(BLOCK_COUNT)), list(store_counts)
    held_blocks = {"holder": blocks, "large": BitMap(), "small": BitMap()}
    large, small = (
        RepairShares(cluster, site, BLOCK_COUNT).select_blocks(blocks, sites, held_blocks, 0.0)
        for site in ("large", "small")
    )
    assert large == blocks - small and not small - blocks
    assert 0.75 < len(large) / BLOCK_COUNT < 0.85
    for block in blocks:
        expected = ["holder", "large", "small"] if block in large else ["holder", "small", "large"]
        assert rank_repair_sites(cluster, sites, ["holder"], block) == expected
