"""Which sealed blocks to copy to which site, and which are ready for a checkpoint (R5, R6).

Manifests and published outputs must cross a link in any case, so they go at once. INPUT packs that only
this site reads go only if they lie on the frontier of a *target* set of patch blocks. While the links keep
up, that is all the sealed ones. Otherwise it is chosen for a short frontier, and may include unfinished ones.
One missing receipt can block the whole target, so an overdue offer is *hedged*: the third site gets it too.
"""

import itertools
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass

from skyledger.ledger.rules import select_acceptable_blocks
from skyledger.protocol.files import Seal
from skyledger.protocol.ledger import CheckpointBlock, Receipt
from skyledger.protocol.sites import Offer
from skyledger.registry.campaign import SiteCampaign
from skyledger.registry.frontier import TakeoverPredictor, find_frontier, select_target
from skyledger.registry.outbound import WINDOW_S, Handoff, OutboundLink

FAILURE_BACKOFF_S = 1.0
CONGESTION_TIMEOUT_S = 2 * WINDOW_S  # Long enough for the next handoff to prove slow too.


@dataclass(frozen=True, slots=True)
class _HandoffFailure:
    started_at: float  # The start of the first attempt in this term.
    site: str  # `site` and `cause` describe the latest attempt.
    cause: str


class CheckpointPlanner:
    def __init__(self, campaign: SiteCampaign, store_counts: Mapping[str, int]) -> None:
        self.campaign = campaign
        self._links = {site: OutboundLink(store_count) for site, store_count in store_counts.items()}
        self._handoffs: dict[Offer, list[Handoff]] = {}  # The oldest first, and at most one for each site.
        self._receipts: dict[Seal, Receipt] = {}
        self._failures: dict[Seal, _HandoffFailure] = {}
        self._target: dict[int, Seal | None] = {}
        self._takeover = TakeoverPredictor(campaign, sorted(store_counts.keys() - {campaign.site}))
        self._takeover_sites: dict[int, str] = {}  # By block of the target's frontier.
        self._selected_at = self._congested_at = float("-inf")

    def start_handoffs(
        self, live_sites: Sequence[str], now: float, schedule: Iterable[int] = ()
    ) -> list[Handoff]:
        """`schedule` is the order in which the site runs its blocks."""
        sites = [site for site in live_sites if now - self._links[site].failed_at > FAILURE_BACKOFF_S]
        seals, graph = self._list_seals(), self.campaign.graph
        frontier = self._find_frontier(seals, schedule, now)
        started = []
        for block, seal in seals.items():
            if reader_sites := [site for site in self.campaign.list_reader_sites(block) if site in sites]:
                started += self._start_handoff(Offer(seal, True), sites, now, reader_sites)
                continue
            if graph.is_patch_block(block) or all(
                reader in seals for reader in self.campaign.ledger.list_unaccepted_readers(block)
            ):
                started += self._start_handoff(Offer(seal, False), sites, now)
            if block in frontier:
                preferred = [site for site in sites if site == self._takeover_sites.get(block)]
                started += self._start_handoff(Offer(seal, True), sites, now, preferred, is_windowed=True)
        for handoff in itertools.chain.from_iterable(self._handoffs.values()):
            self._links[handoff.site].mark_if_overdue(handoff, now)
        return started

    def record_traffic(self, site: str, received_bytes: int, reported_at: float) -> None:
        """Record the total that the stores of `site` report to have received from this site."""
        self._links[site].record_traffic(received_bytes, reported_at)

    def finish_handoff(self, handoff: Handoff, receipt: Receipt, now: float) -> None:
        self._remove_handoff(handoff)
        self._failures.pop(handoff.offer.seal, None)
        if receipt.has_inputs or handoff.offer.seal not in self._receipts:
            self._receipts[handoff.offer.seal] = receipt
        self._links[handoff.site].record_delivery(handoff, now)

    def fail_handoff(self, handoff: Handoff, cause: str, now: float) -> None:
        self._remove_handoff(handoff)
        self._links[handoff.site].failed_at = now
        started_at = self._failures.get(handoff.offer.seal, handoff).started_at
        self._failures[handoff.offer.seal] = _HandoffFailure(started_at, handoff.site, cause)

    def describe_handoff(self, seal: Seal, now: float) -> str | None:
        """Return for how long and why `seal` lacks a receipt, or None if no request for one is open."""
        if failure := self._failures.get(seal):
            age_s, cause = now - failure.started_at, failure.cause
            return f"has waited {age_s:.0f} s for a receipt; the offer to {failure.site} failed: {cause}"
        if handoffs := self._handoffs.get(Offer(seal, False)) or self._handoffs.get(Offer(seal, True)):
            transfers = "; ".join(f"{each.site} is fetching {each.offer.size:,} bytes" for each in handoffs)
            return f"has waited {now - handoffs[0].started_at:.0f} s for a receipt; {transfers}"
        return None

    def select_checkpoint(self) -> list[CheckpointBlock]:
        seals = self._list_seals().values()
        self._receipts = {seal: self._receipts[seal] for seal in seals if seal in self._receipts}
        if self._failures:
            self._failures = {seal: self._failures[seal] for seal in seals if seal in self._failures}
        get_schema_digest = self.campaign.state.schemas.get_digest
        candidates = {
            seal.manifest.block: CheckpointBlock(seal, item, get_schema_digest(seal.manifest.block))
            for seal, item in self._receipts.items()
        }
        return select_acceptable_blocks(self.campaign.ledger, self.campaign.site, candidates)

    def _list_seals(self) -> dict[int, Seal]:
        return {block: progress.seal for block, progress in self.campaign.progress.items() if progress.seal}

    def _find_frontier(self, seals: dict[int, Seal], schedule: Iterable[int], now: float) -> set[int]:
        """Return the image blocks whose INPUT packs must be copied before the target can be accepted."""
        campaign, is_congested = self.campaign, self._detect_congestion(now)
        if campaign.ledger.awaits_supersession:  # The unfinished readers will never run.
            readers = campaign.ledger.list_unaccepted_readers
            return {block for block in seals if any(reader not in seals for reader in readers(block))}
        self._target = {
            block: seal
            for block, seal in self._target.items()
            if (campaign.is_assigned(block) if is_congested else seal and seals.get(block) == seal)
        }
        is_due = now - self._selected_at >= campaign.policy.checkpoint_interval_s
        if is_due and (is_congested or not self._target):
            shards = list(filter(campaign.graph.is_patch_block, seals))
            if campaign.exceeds_unaccepted_limit():
                schedule = ()  # The site starts no further shard.
                if not shards:
                    return set(filter(campaign.count_sealed_jobs, seals))
            if is_congested:
                shards = self._select_short_frontier(seals, itertools.chain(schedule, shards))
            self._target = {block: seals.get(block) for block in shards}
            if shards:
                self._selected_at = now
                self._takeover_sites = self._takeover.predict_sites(self._target) if is_congested else {}
        return find_frontier(campaign, self._target)

    def _detect_congestion(self, now: float) -> bool:
        for handoff, *_ in self._handoffs.values():
            if not handoff.is_overdue and now - handoff.started_at > WINDOW_S:
                self._congested_at = now
        return now - self._congested_at < CONGESTION_TIMEOUT_S

    def _select_short_frontier(self, seals: dict[int, Seal], blocks: Iterable[int]) -> list[int]:
        campaign = self.campaign
        shards = filter(campaign.is_assigned, dict.fromkeys(filter(campaign.graph.is_patch_block, blocks)))
        offered = {offer.seal for offer in self._handoffs if offer.with_inputs}
        offered.update(seal for seal, receipt in self._receipts.items() if receipt.has_inputs)
        offered_blocks = {block for block, seal in seals.items() if seal in offered}
        return select_target(campaign, sorted(shards, key=lambda shard: shard not in seals), offered_blocks)

    def _start_handoff(
        self,
        offer: Offer,
        sites: Sequence[str],
        now: float,
        preferred_sites: Sequence[str] = (),
        *,
        is_windowed: bool = False,
    ) -> list[Handoff]:
        """Return a handoff of `offer` to one of `sites`, if one is needed and may start."""
        receipt = self._receipts.get(offer.seal)
        if not sites or (receipt and (receipt.has_inputs or not offer.with_inputs)):
            return []
        if handoffs := self._handoffs.get(offer):
            if len(handoffs) > 1 or not handoffs[0].is_overdue:
                return []
            site, is_windowed = _find_other_site(sites, handoffs[0].site), True
        else:
            site = self._choose_first_site(offer, preferred_sites or sites)
            link = self._links[site]
            if link.overdue_bytes and not link.has_capacity(now, is_windowed=is_windowed):
                # Overdue handoffs may never release their capacity.
                site, is_windowed = _find_other_site(sites, site), True
        if site is None or not self._links[site].has_capacity(now, is_windowed=is_windowed):
            return []
        handoff = Handoff(offer, site, is_windowed, now)
        self._handoffs.setdefault(offer, []).append(handoff)
        self._links[site].add_handoff(handoff)
        return [handoff]

    def _choose_first_site(self, offer: Offer, sites: Sequence[str]) -> str:
        """Prefer a site that has the manifest or is fetching it, and otherwise the least loaded."""
        handoffs = self._handoffs.get(Offer(offer.seal, not offer.with_inputs))
        partner = self._receipts.get(offer.seal) or (handoffs[-1] if handoffs else None)
        if partner and partner.site in sites:
            return partner.site
        return min(sites, key=lambda site: self._links[site].offered_bytes)

    def _remove_handoff(self, handoff: Handoff) -> None:
        self._handoffs[handoff.offer].remove(handoff)
        if not self._handoffs[handoff.offer]:
            del self._handoffs[handoff.offer]
        self._links[handoff.site].remove_handoff(handoff)


def _find_other_site(sites: Sequence[str], excluded_site: str) -> str | None:
    return next((site for site in sites if site != excluded_site), None)
