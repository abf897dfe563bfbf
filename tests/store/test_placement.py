from collections import Counter

import pytest

from skyledger.config.cluster import ClusterConfig, SiteConfig
from skyledger.node.reloading import _update_addresses
from skyledger.protocol.files import FileKind, FileRef
from skyledger.store.placement import SMALL_FILE_BYTES, Placement, get_block_key, get_file_key


def make_placement(store_count, host_count) -> Placement:
    stores = tuple(f"host{index % host_count}:{index + 1}" for index in range(store_count))
    return Placement(ClusterConfig({"lyra": SiteConfig(("registry:1",), stores)}), "lyra")


def get_store_index(store: str) -> int:
    return int(store.rpartition("-")[2])


@pytest.mark.slow
def test_copies_spread_evenly_over_400_stores():
    placement = make_placement(400, 400)
    counts = Counter(
        store for block in range(20_000) for store in placement.rank_stores(get_block_key("dr1", block))[:3]
    )
    assert len(counts) == 400
    assert 100 < min(counts.values()) <= max(counts.values()) < 200


def test_new_store_keeps_the_order_of_the_others():
    before, after = make_placement(9, 1), make_placement(10, 1)
    for key in (b"a", b"b", b"c"):
        assert [store for store in after.rank_stores(key) if store != "lyra-store-9"] == before.rank_stores(
            key
        )


def test_selection_uses_every_host_before_repeating_one():
    placement = make_placement(12, 3)
    for block in range(100):
        ranking = placement.rank_stores(get_block_key("dr1", block))
        selected = placement.select_stores(ranking, 5)
        assert len(set(selected)) == 5
        assert {get_store_index(store) % 3 for store in selected[:3]} == {0, 1, 2}
        assert placement.select_stores(ranking, 2) == selected[:2]


def test_colocated_copies_count_once_while_a_host_has_none():
    placement = make_placement(4, 2)
    assert len(placement.drop_colocated(["lyra-store-0", "lyra-store-2"])) == 1
    assert len(placement.drop_colocated(["lyra-store-0", "lyra-store-1", "lyra-store-2"])) == 3


def test_only_large_packs_leave_the_stores_of_their_block():
    def get_key(kind, size):
        return get_file_key(FileRef("dr1", 1, 1, kind, b"d" * 32, size))

    assert get_key(FileKind.INPUT, 1) == get_key(FileKind.MANIFEST, SMALL_FILE_BYTES)
    assert get_key(FileKind.INPUT, SMALL_FILE_BYTES) == b"d" * 32


def test_ring_positions_load_the_stores_of_any_site_evenly():
    source, target = make_placement(400, 400), make_placement(250, 250)
    positions = [source.get_ring_position(store) for store in source.stores]
    assert [source.rank_stores(position)[0] for position in positions] == source.stores
    assert set(
        Counter(store for position in positions for store in source.rank_stores(position)[:3]).values()
    ) == {3}
    assert set(
        Counter(store for position in positions for store in target.rank_stores(position)[:2]).values()
    ) == {3, 4}


def test_placement_follows_a_store_that_moves_to_the_host_of_another():
    cluster, new_cluster = (
        ClusterConfig({"lyra": SiteConfig(("registry:1",), ("a:1", "b:1", address))})
        for address in ("c:1", "a:2")
    )
    placement = Placement(cluster, "lyra")
    first, second, moved = placement.stores
    assert placement.select_stores([first, moved, second], 2) == [first, moved]
    _update_addresses(cluster, new_cluster)
    assert placement.select_stores([first, moved, second], 2) == [first, second]
    assert placement.get_mount(first) == placement.get_mount(moved)
    assert placement.drop_colocated(placement.stores) == placement.stores
