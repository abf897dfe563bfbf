"""Commits operators' actions, and refuses the offers that those actions rule out."""

from msgspec.structs import replace

from skyledger.ledger.actions import find_overlong_text
from skyledger.net.rpc import ErrorCode, Identity, RpcError
from skyledger.protocol.control import CommitAction, SitePause
from skyledger.protocol.sites import Offer, OfferReply
from skyledger.protocol.storage import Availability
from skyledger.registry.leader.context import LeaderContext
from skyledger.registry.leader.ledger_link import LedgerLink
from skyledger.registry.leader.peers import Peers
from skyledger.registry.leader.receiving import Receiver


class Controller:
    def __init__(self, context: LeaderContext, link: LedgerLink, peers: Peers, receiver: Receiver) -> None:
        self._context = context
        self._link = link
        self._peers = peers
        self._receiver = receiver

    async def commit_action(self, _caller: Identity, request: CommitAction) -> None:
        if not self._link.is_fresh:  # A proposal could take effect long after the command has failed.
            raise RpcError(ErrorCode.UNAVAILABLE, f"site {self._context.site} has no ledger quorum")
        decision = await self._link.commit_operator_command(request)
        if decision.refusal:
            raise RpcError(ErrorCode.INVALID, decision.refusal)

    async def pause_site(self, _caller: Identity, pause: SitePause) -> None:
        if refusal := find_overlong_text(pause):
            raise RpcError(ErrorCode.INVALID, refusal)
        await self._context.commit_entry(pause)

    async def receive_offer(self, caller: Identity, offer: Offer) -> OfferReply:
        """A drained or fenced site takes a new copy only if it reads it, or if no other site can."""
        context, manifest = self._context, offer.seal.manifest
        if context.machine.ledger.site_modes.is_disabled(context.site):
            campaign = context.get_campaign_of_block(manifest.campaign, manifest.block)
            is_input = campaign.has_assigned_reader(manifest.block)
            holders = list(filter(self._can_hold_copies, context.other_sites))
            if not is_input and caller.site in holders and len(holders) > 1:
                return OfferReply(failure=Availability.UNREACHABLE)
        reply = await self._receiver.receive_offer(caller, offer)
        if reply.receipt:
            return OfferReply(replace(reply.receipt, site_incarnation=context.site_incarnation))
        return reply

    def _can_hold_copies(self, site: str) -> bool:
        return (
            self._peers.is_connected(site)
            and site not in self._context.machine.ledger.out_of_service_sites
            and self._peers.get_reports()[site].report.capacity.can_hand_off
        )
