"""Tells other sites about packs that they will read, as soon as each is registered."""

from functools import partial

from skyledger.protocol.files import FileKind, FileRef
from skyledger.protocol.sites import PREFETCH_PACKS
from skyledger.protocol.work import Completion
from skyledger.registry.entries import Entry
from skyledger.registry.leader.context import LeaderContext
from skyledger.registry.leader.peers import Peers
from skyledger.system.events import EventSource

PUSH_TIMEOUT_S = 2.0


class BorderPusher:
    """A lost announcement costs only time: the block's offer covers every pack."""

    def __init__(self, context: LeaderContext, peers: Peers) -> None:
        self._context = context
        self._peers = peers
        self._packs: dict[str, list[FileRef]] = {site: [] for site in context.other_sites}
        self._packs_added: dict[str, EventSource[()]] = {site: EventSource() for site in context.other_sites}

    def start(self) -> None:
        self._context.observe_entries(self._observe_entry)
        for site, packs_added in self._packs_added.items():
            self._context.run_on_events(partial(self._announce_packs, site), packs_added)

    def _observe_entry(self, entry: Entry) -> None:
        if isinstance(entry, Completion) and not entry.reused:  # Readers usually have a reused pack already.
            campaign = self._context.get_campaign(entry.campaign)
            if campaign.policy.push_borders_early and campaign.is_assigned(entry.block, entry.epoch):
                for site in campaign.list_reader_sites(entry.block):
                    self._packs[site] += [pack for pack in entry.packs if pack.kind == FileKind.INPUT]
                    self._packs_added[site].emit()

    async def _announce_packs(self, site: str) -> None:
        packs, self._packs[site] = sorted(self._packs[site], key=lambda pack: pack.block), []
        if packs and self._peers.is_live(site):
            await self._peers.call_leader(site, PREFETCH_PACKS, packs, timeout_s=PUSH_TIMEOUT_S)
