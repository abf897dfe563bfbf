from unittest.mock import Mock

from msgspec.structs import replace
from pyroaring import BitMap

from skyledger.handoff.queue import Download, DownloadQueue
from skyledger.protocol.control import Cancel
from skyledger.protocol.ledger import AddHolder, Receipt
from skyledger.protocol.sites import Offer
from skyledger.protocol.storage import Purpose
from skyledger.protocol.store import CHUNK_BYTES
from skyledger.registry.leader.receiving import Receiver, rank_offer
from tests.ledger.fixtures import (
    BORDER,
    CAMPAIGN,
    I0,
    NORTHMOOR,
    P0,
    P1,
    WESTHAVEN,
    LedgerHarness,
    build_seal,
)
from tests.registry.fixtures import SiteHarness


def test_steady_flow_of_large_outputs_does_not_starve_the_frontier():
    queue = DownloadQueue()

    def enqueue_offer(offer):
        priorities = {Purpose.CHECKPOINT: rank_offer(offer)}
        queue.add_download(Download(offer.seal.manifest, [], priorities, BitMap([0])))

    enqueue_offer(Offer(build_seal(BORDER), with_inputs=True))
    enqueue_offer(Offer(build_seal(I0), with_inputs=False))
    fetched_blocks = []
    for _ in range(3):
        enqueue_offer(Offer(replace(build_seal(P1), published_bytes=1 << 30), with_inputs=False))
        fetched_blocks.append(queue.take_extent(CHUNK_BYTES, lambda _: 0).download.file.block)
    assert fetched_blocks == [I0, BORDER, P1]


def test_large_manifests_starve_neither_the_frontier_nor_large_outputs():
    seal = build_seal(I0)
    manifest = Offer(replace(seal, manifest=replace(seal.manifest, size=17 << 20)), with_inputs=False)
    frontier = Offer(replace(build_seal(BORDER), input_bytes=1 << 30), with_inputs=True)
    outputs = Offer(replace(build_seal(P1), published_bytes=1 << 30), with_inputs=False)
    assert rank_offer(frontier) > rank_offer(manifest) == rank_offer(outputs)


def test_receipt_without_inputs_is_declared_once_its_readers_are_accepted():
    site = SiteHarness(site=WESTHAVEN)
    images = [build_seal(I0), build_seal(BORDER)]
    site.apply_entry(Receipt(images[0], WESTHAVEN, has_inputs=False))
    site.ledger.accept_blocks(NORTHMOOR, *images)
    site.copy_ledger()
    assert site.campaign.list_undeclared_holdings() == []
    site.ledger.accept_blocks(NORTHMOOR, build_seal(P0, images))
    site.copy_ledger()
    assert site.campaign.list_undeclared_holdings() == [I0]
    site.machine.restore(site.machine.take_snapshot())
    assert site.campaign.list_undeclared_holdings() == [I0]
    site.ledger.apply_command(WESTHAVEN, AddHolder(CAMPAIGN, [I0]))
    site.copy_ledger()
    assert site.campaign.list_undeclared_holdings() == []


def test_cancellation_empties_the_queue_of_missing_inputs():
    site = SiteHarness(LedgerHarness([NORTHMOOR, WESTHAVEN, NORTHMOOR, WESTHAVEN, NORTHMOOR]), WESTHAVEN)
    receiver = Receiver(
        Mock(machine=site.machine),
        repairer=Mock(find_blocks_to_copy=lambda _: BitMap()),
        replicator=Mock(),
        get_priority=Mock(),
    )
    site.ledger.accept_blocks(NORTHMOOR, build_seal(BORDER))
    site.copy_ledger()
    assert receiver.list_missing_inputs(site.campaign.name) == [build_seal(BORDER).manifest]
    site.ledger.commit_action(Cancel())
    site.copy_ledger()
    assert receiver.list_missing_inputs(site.campaign.name) == []
