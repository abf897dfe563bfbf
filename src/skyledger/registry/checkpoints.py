"""Which sealed blocks to copy to which site, and which are ready for a checkpoint (R5, R6).

Manifests and published outputs must cross a link in any case, so they go at once. A block without a local
edge needs nothing else. INPUT packs that only this site reads go only if they lie on the frontier of a
*target* set of groups. While the links keep up, that is all the sealed ones. Otherwise it is chosen for a
short frontier, and may include unfinished ones.
One missing receipt can block the whole target, so an overdue offer is *hedged*: a third site gets it too.
A block that is *stuck* even then leaves the target, with the groups that read it.
"""

import itertools
from collections import Counter
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass

from pyroaring import BitMap

from skyledger.ledger.rules import select_acceptable_blocks
from skyledger.plan.phases import BlockGroup
from skyledger.protocol.files import Seal
from skyledger.protocol.ledger import CheckpointBlock, Receipt
from skyledger.protocol.sites import CopyBacklog, Offer
from skyledger.registry.campaign import SiteCampaign
from skyledger.registry.copy_routing import HANDOFF_LATENCY_S, CopyRouter
from skyledger.registry.frontier import (
    find_frontier,
    list_sealed_groups,
    select_closed_receipts,
    select_group_prefix,
    select_target,
)
from skyledger.registry.outbound import IDLE_TIMEOUT_S, MIN_OVERDUE_AGE_S, WINDOW_S, Handoff, OutboundLink
from skyledger.specs.stages import compute_heights

FAILURE_BACKOFF_S = 1.0
CONGESTION_TIMEOUT_S = 2 * WINDOW_S  # Long enough for the next handoff to prove slow too.
MAX_TARGET_AGE_S = 10.0
STUCK_AFTER_S = IDLE_TIMEOUT_S + MIN_OVERDUE_AGE_S  # The hedge has had time to succeed.
NEGLIGIBLE_BORDER_RATIO = 0.05  # To the bytes that must cross a link.
MAX_TARGET_BLOCKS = 8192  # A checkpoint is one ledger entry, of at most about twice as many blocks.
REVIEW_INTERVAL_S = 0.4  # Between the scans of all open handoffs.
MAX_REROUTED_BLOCKS = 256  # The deferred blocks that one review routes again.


@dataclass(frozen=True, slots=True)
class _HandoffFailure:
    started_at: float  # The start of the first attempt in this term.
    site: str  # The other fields describe the latest attempt.
    cause: str
    failed_at: float


class CheckpointPlanner:
    def __init__(self, campaign: SiteCampaign, store_counts: Mapping[str, int]) -> None:
        self.campaign = campaign
        self._heights = compute_heights(campaign.graph.stages)
        self.low_space_sites: set[str] = set()
        self._fenced_sites: frozenset[str] = frozenset()
        self._links = {site: OutboundLink(store_count) for site, store_count in store_counts.items()}
        self._router = CopyRouter(store_counts)
        self._deferred_blocks: dict[int, int] = {}  # With the size of each offer, the oldest first.
        self._handoffs: dict[Offer, list[Handoff]] = {}  # The oldest first, and at most one for each site.
        self._seals: dict[int, Seal] = {}  # `campaign.seals`, as of the last call.
        self._accepted_blocks = campaign.ledger.accepted_blocks.copy()  # As of the last call.
        self._ledger_version = (0, 0)  # The `ownership_sequence` and the action count at the last call.
        self._receipts: dict[int, Receipt] = {}  # By block in `_seals`.
        self._failures: dict[int, _HandoffFailure] = {}  # By block in `_seals`.
        self._dirty_blocks: dict[int, None] = {}  # Only these blocks can need a new handoff.
        # The total sealed bytes that must cross a link, and those that can lie on a frontier.
        self._required_bytes = self._border_bytes = 0
        self._sites: list[str] = []  # The sites that could take offers at the last call.
        self._target: dict[int, Seal | None] = {}
        self._frontier: set[int] = set()
        self._stuck_blocks: set[int] = set()
        self._selected_at = self._congested_at = self._reviewed_at = float("-inf")

    def start_handoffs(
        self, live_sites: Sequence[str], now: float, ranks: Mapping[int, int] | None = None
    ) -> list[Handoff]:
        """`ranks` numbers the site's blocks, and lists them, in the order in which the site runs them."""
        live_sites = [site for site in live_sites if site not in self._fenced_sites]
        sites = [site for site in live_sites if now - self._links[site].failed_at > FAILURE_BACKOFF_S]
        self._follow_campaign()
        if sites != self._sites:  # A block is exported only to a site that is live.
            self._sites = sites
            self._mark_dirty(self._seals)
        if is_review := now - self._reviewed_at >= REVIEW_INTERVAL_S:
            self._review_handoffs(now)
            self._router.clear_deferred_bytes()
            oldest_blocks = itertools.islice(self._deferred_blocks, MAX_REROUTED_BLOCKS)
            self._dirty_blocks = dict.fromkeys(oldest_blocks) | self._dirty_blocks
        self._update_target(ranks or {}, now)
        started: list[Handoff] = []
        for block in list(self._dirty_blocks):
            if not any(self._links[site].has_capacity(now, is_windowed=False) for site in sites):
                break
            offers = self._list_offers(block, sites)
            for offer, receivers in offers:
                if self._needs_handoff(offer):
                    started += self._start_handoff(offer, sites, now, receivers)
            waiting = [offer for offer, _ in offers if self._needs_handoff(offer)]
            if all(offer.with_inputs for offer in waiting):
                self._deferred_blocks.pop(block, None)
            if not any(offer.with_inputs or block not in self._deferred_blocks for offer in waiting):
                del self._dirty_blocks[block]
        if is_review and self._router.has_saturated_link(sites, now):
            started += self._hedge_slow_handoffs(sites, now)
        return started

    def describe_backlog(self, now: float) -> CopyBacklog:
        return self._router.describe_backlog(self._sites, sum(self._deferred_blocks.values()), now)

    def set_fenced_sites(self, sites: frozenset[str]) -> None:
        """R6: the ledger refuses the receipts of `sites`, so their blocks are offered again."""
        if sites != self._fenced_sites:
            self._fenced_sites = sites
            void_sites = sites - {self.campaign.site}  # Its own are never offered again.
            self._receipts = {
                block: item for block, item in self._receipts.items() if item.site not in void_sites
            }
            self._mark_dirty(self._seals)

    def record_traffic(
        self, site: str, received_bytes: int, reported_at: float, backlog_bytes: int = 0
    ) -> None:
        """Record what the stores of `site` report to have received from this site, and to be fetching."""
        self._links[site].record_traffic(received_bytes, reported_at)
        self._router.record_traffic(site, received_bytes, backlog_bytes, reported_at)

    def finish_handoff(self, handoff: Handoff, receipt: Receipt, now: float) -> None:
        self._remove_handoff(handoff)
        self._links[handoff.site].record_delivery(handoff, now)
        if self._seals.get(block := handoff.offer.seal.manifest.block) == handoff.offer.seal:
            self._failures.pop(block, None)
            if receipt.site in self._fenced_sites:
                self._mark_dirty([block])
            elif receipt.has_inputs or block not in self._receipts:
                self._receipts[block] = receipt

    def fail_handoff(self, handoff: Handoff, cause: str, now: float) -> None:
        self._remove_handoff(handoff)
        self._links[handoff.site].failed_at = now
        if self._seals.get(block := handoff.offer.seal.manifest.block) == handoff.offer.seal:
            started_at = self._failures.get(block, handoff).started_at
            self._failures[block] = _HandoffFailure(started_at, handoff.site, cause, now)
            self._mark_dirty([block])

    def describe_handoff(self, seal: Seal, now: float) -> str | None:
        """Return for how long and why `seal` lacks a receipt, or None if no request for one is open."""
        if failure := self._failures.get(seal.manifest.block):
            age_s, cause = now - failure.started_at, failure.cause
            return f"has waited {age_s:.0f} s for a receipt; the offer to {failure.site} failed: {cause}"
        if handoffs := self._handoffs.get(Offer(seal, False)) or self._handoffs.get(Offer(seal, True)):
            transfers = "; ".join(f"{each.site} is fetching {each.offer.size:,} bytes" for each in handoffs)
            return f"has waited {now - handoffs[0].started_at:.0f} s for a receipt; {transfers}"
        return None

    def select_checkpoint(self, unconfirmed_blocks: BitMap | None = None) -> list[CheckpointBlock]:
        """The receipts of `unconfirmed_blocks` do not count."""
        self._follow_campaign()
        if self.campaign.ledger.spec.required_site_count == 1 and self.campaign.site in self._fenced_sites:
            return []  # The ledger would refuse its own receipts.
        schemas, final_schema = self.campaign.state.schemas, self.campaign.ledger.catalog_schema
        receipts = self._limit_receipts()
        if unconfirmed_blocks:
            receipts = {block: item for block, item in receipts.items() if block not in unconfirmed_blocks}
        candidates = {
            block: CheckpointBlock(self._seals[block], receipt, schemas.get_digest(block, final_schema))
            for block, receipt in select_closed_receipts(self.campaign, receipts).items()
        }
        return select_acceptable_blocks(self.campaign.ledger, self.campaign.site, candidates)

    def _limit_receipts(self) -> Mapping[int, Receipt]:
        """Of a large backlog, return the target's blocks, and the others that are acceptable alone."""
        receipts, graph = self._receipts, self.campaign.graph
        if len(receipts) <= MAX_TARGET_BLOCKS:
            return receipts
        independent = (
            block
            for block, item in receipts.items()
            if not graph.inputs[block]
            and (item.has_inputs or not self.campaign.ledger.list_unaccepted_readers(block))
        )
        inputs = (source for block in self._target for source in graph.inputs[block])
        blocks = itertools.chain(self._target, inputs, itertools.islice(independent, MAX_TARGET_BLOCKS))
        return {block: receipts[block] for block in blocks if block in receipts}

    def _mark_dirty(self, blocks: Iterable[int]) -> None:
        self._dirty_blocks |= dict.fromkeys(filter(self._seals.__contains__, blocks))

    def _follow_campaign(self) -> None:
        """Take in the seals, acceptances and reassignments since the last call."""
        ledger, seals = self.campaign.ledger, self.campaign.seals
        changed = list(ledger.accepted_blocks - self._accepted_blocks)
        self._accepted_blocks.update(changed)
        if self._ledger_version != (version := (ledger.ownership_sequence, len(ledger.actions))):
            self._ledger_version = version
            changed += self._seals | seals
        else:
            changed += reversed(
                [*itertools.takewhile(lambda block: block not in self._seals, reversed(seals))]
            )
        for block in changed:
            if self._seals.get(block) != seals.get(block):
                for table in (self._seals, self._receipts, self._failures, self._dirty_blocks):
                    table.pop(block, None)
                self._deferred_blocks.pop(block, None)
                if block in seals:
                    self._seals[block] = seal = seals[block]
                    if ledger.spec.required_site_count == 1:  # R25.5
                        self._receipts[block] = Receipt(seal, self.campaign.site, has_inputs=True)
                    self._required_bytes += Offer(seal, with_inputs=False).size
                    self._border_bytes += seal.input_bytes * ledger.get_phase(block).is_border(block)
            self._mark_dirty((*ledger.graph.inputs[block], block))

    def _review_handoffs(self, now: float) -> None:
        """Detect overdue handoffs, stuck blocks and congestion."""
        self._reviewed_at = now
        self._stuck_blocks = {
            block
            for block, failure in self._failures.items()
            if now - failure.failed_at < MAX_TARGET_AGE_S
            and failure.failed_at - failure.started_at > STUCK_AFTER_S
        }
        for handoffs in self._handoffs.values():
            for handoff in handoffs:
                self._links[handoff.site].mark_if_overdue(handoff, now)
            if handoffs[0].is_overdue:
                offer = handoffs[0].offer
                self._mark_dirty([offer.seal.manifest.block])
                if now - handoffs[0].started_at > STUCK_AFTER_S and self._lacks_receipt(offer):
                    self._stuck_blocks.add(offer.seal.manifest.block)
            elif now - handoffs[0].started_at > WINDOW_S:
                self._congested_at = now

    def _update_target(self, ranks: Mapping[int, int], now: float) -> None:
        campaign, seals = self.campaign, self._seals
        # A short frontier delays acceptance, and relieves only a link whose load is mostly INPUT packs.
        is_costly = self._border_bytes > self._required_bytes
        is_congested = is_costly and now - self._congested_at < CONGESTION_TIMEOUT_S
        target, age_s = self._target, now - self._selected_at
        if not is_congested:
            target = {block: seal for block, seal in target.items() if seal and seals.get(block) == seal}
        # Once its frontier is offered, a target's slow transfers cannot delay the next target.
        is_late = age_s >= MAX_TARGET_AGE_S and not any(
            self._needs_handoff(Offer(seals[block], True))
            for block in (self._frontier & self._dirty_blocks.keys()) - self._stuck_blocks
        )
        if age_s >= campaign.policy.checkpoint_interval_s and (is_congested or is_late or not target):
            groups = self._list_sealed_groups()
            if is_congested:
                # Above the limit, the site starts no further shard.
                groups = self._select_short_frontier(
                    groups, {} if campaign.exceeds_unaccepted_limit() else ranks
                )
            blocks = select_group_prefix(campaign, groups, MAX_TARGET_BLOCKS)
            if target := {block: seals.get(block) for block in blocks}:
                self._selected_at = now
        if not target or target.keys() != self._target.keys() or campaign.ledger.awaits_supersession:
            frontier = self._find_frontier(target)
            if added := frontier - self._frontier:
                self._mark_dirty(filter(added.__contains__, seals))
            self._frontier = frontier
        self._target = target

    def _list_sealed_groups(self) -> list[BlockGroup]:
        """Omit those that wait for a stuck block, unless all do."""
        graph, stuck_blocks = self.campaign.graph, self._stuck_blocks & self._seals.keys()
        groups = list_sealed_groups(self.campaign, self._seals)
        waiting_blocks = stuck_blocks.union(*map(graph.readers.__getitem__, stuck_blocks))
        return list(filter(waiting_blocks.isdisjoint, groups)) or groups

    def _find_frontier(self, target: Collection[int]) -> set[int]:
        """Return the blocks whose INPUT packs must be copied before `target` can be accepted."""
        campaign, seals = self.campaign, self._seals
        if campaign.ledger.awaits_supersession:  # The unfinished readers will never run.
            readers = campaign.ledger.list_unaccepted_readers
            frontier = {block for block in seals if any(reader not in seals for reader in readers(block))}
            return frontier | find_frontier(campaign, target) if len(seals) > MAX_TARGET_BLOCKS else frontier
        if not target and campaign.exceeds_unaccepted_limit():
            return set(filter(campaign.count_sealed_jobs, seals))
        return find_frontier(campaign, target)

    def _select_short_frontier(self, sealed: list[BlockGroup], ranks: Mapping[int, int]) -> list[BlockGroup]:
        campaign, ledger = self.campaign, self.campaign.ledger

        def iterate_unsealed_groups() -> Iterator[BlockGroup]:
            listed = set(itertools.chain.from_iterable(sealed))
            for block in filter(ledger.unaccepted_blocks[campaign.site].__contains__, ranks):
                if (group := ledger.get_phase(block).get_group(block)) and listed.isdisjoint(group):
                    listed.update(group)
                    if part := tuple(filter(campaign.is_assigned, group)):
                        yield part

        groups = itertools.chain(
            sorted(sealed, key=lambda group: ranks.get(group[0], len(ranks))), iterate_unsealed_groups()
        )
        offered_blocks = {offer.seal.manifest.block for offer in self._handoffs if offer.with_inputs}
        offered_blocks.update(block for block, receipt in self._receipts.items() if receipt.has_inputs)
        return select_target(campaign, groups, offered_blocks)

    def _list_offers(self, block: int, sites: Sequence[str]) -> list[tuple[Offer, list[str]]]:
        """Return the offers that `block` requires, each with its preferred receivers, if it has any."""
        seal = self._seals[block]
        if reader_sites := [site for site in self.campaign.list_reader_sites(block) if site in sites]:
            return [(Offer(seal, True), reader_sites)]
        # A reused block has no sealed jobs. Its outputs have crossed a link before, so any copy is extra.
        ledger = self.campaign.ledger
        is_border = ledger.get_phase(block).is_border(block) and self.campaign.count_sealed_jobs(block)
        if is_border and self._border_bytes < NEGLIGIBLE_BORDER_RATIO * self._required_bytes:
            return [(Offer(seal, True), list(sites))]  # No shard then waits for a neighbour's transfer.
        offers: list[tuple[Offer, list[str]]] = []
        # The blocks below a chain of stages wait long, and would all leave at the end of their phase.
        is_early = self._heights[ledger.graph.get_stage_name(block)] > 1
        if is_early or all(reader in self._seals for reader in ledger.list_unaccepted_readers(block)):
            # A site that reads the block across a barrier needs these files too, and would fetch them later.
            owners = {ledger.records[reader].owner for reader in ledger.graph.barrier_readers[block]}
            offers.append((Offer(seal, False), list(filter(owners.__contains__, sites))))
        if block in self._frontier:
            offers.append((Offer(seal, True), []))
        return offers

    def _lacks_receipt(self, offer: Offer) -> bool:
        receipt = self._receipts.get(offer.seal.manifest.block)
        return receipt is None or (offer.with_inputs and not receipt.has_inputs)

    def _needs_handoff(self, offer: Offer) -> bool:
        if not self._lacks_receipt(offer):
            return False
        handoffs = self._handoffs.get(offer)
        return not handoffs or (len(handoffs) == 1 and handoffs[0].is_overdue)

    def _start_handoff(
        self, offer: Offer, sites: Sequence[str], now: float, receivers: Sequence[str]
    ) -> list[Handoff]:
        """Return a handoff of `offer` to one of `sites`, if a link has capacity for it."""
        is_windowed, is_movable = offer.with_inputs and not receivers, False
        if handoffs := self._handoffs.get(offer):
            site, is_windowed = self._choose_other_site(sites, handoffs[0].site), True
        else:
            failure = self._failures.get(offer.seal.manifest.block)
            if failure and failure.failed_at - failure.started_at > MIN_OVERDUE_AGE_S:
                # Any receipt gets the block accepted, and a reader's site then fetches it by itself.
                receivers = [site for site in sites if site != failure.site]
            is_movable = not offer.with_inputs and len(receivers or sites) > 1
            if (site := self._choose_first_site(offer, receivers or sites, now)) is None:
                self._deferred_blocks[offer.seal.manifest.block] = offer.size
                return []
            link = self._links[site]
            if link.overdue_bytes and not link.has_capacity(now, is_windowed=is_windowed):
                # Overdue handoffs may never release their capacity.
                site, is_windowed = self._choose_other_site(sites, site), True
        if site is None or not self._links[site].has_capacity(now, is_windowed=is_windowed):
            return []
        return [self._add_handoff(Handoff(offer, site, is_windowed, now, is_movable=is_movable))]

    def _hedge_slow_handoffs(self, sites: Sequence[str], now: float) -> list[Handoff]:
        """Start with the newest, whose transfers a slow link has not begun."""
        started, later_bytes = [], Counter[str]()
        roomy_sites = [site for site in sites if site not in self.low_space_sites]
        for handoffs in reversed(list(self._handoffs.values())):
            if (offer := (first := handoffs[0]).offer).with_inputs:
                continue
            is_single = first.is_movable and len(handoffs) == 1 and self._lacks_receipt(offer)
            if is_single and now - first.started_at > HANDOFF_LATENCY_S:
                site = self._router.choose_hedge_site(first, later_bytes[first.site], roomy_sites, now)
                if site and self._links[site].has_capacity(now, is_windowed=False):
                    started.append(self._add_handoff(Handoff(offer, site, False, now)))
            later_bytes[first.site] += offer.size
        return started

    def _choose_first_site(self, offer: Offer, sites: Sequence[str], now: float) -> str | None:
        """Prefer a site that has the manifest or is fetching it, and otherwise the least loaded.

        Return None to defer the offer.
        """
        handoffs = self._handoffs.get(Offer(offer.seal, not offer.with_inputs))
        partner = self._receipts.get(offer.seal.manifest.block) or (handoffs[-1] if handoffs else None)
        if partner and partner.site in sites:
            return partner.site
        sites = [site for site in sites if site not in self.low_space_sites] or sites
        if not offer.with_inputs and len(sites) > 1 and self._router.has_saturated_link(sites, now):
            return self._router.route_copy(offer.size, sites, now)
        return min(sites, key=lambda site: self._links[site].offered_bytes)

    def _choose_other_site(self, sites: Sequence[str], excluded_site: str) -> str | None:
        def get_rank(site: str) -> tuple[int, bool, int]:
            return (
                self._links[site].overdue_bytes,
                site in self.low_space_sites,
                self._links[site].offered_bytes,
            )

        return min((site for site in sites if site != excluded_site), key=get_rank, default=None)

    def _add_handoff(self, handoff: Handoff) -> Handoff:
        self._handoffs.setdefault(handoff.offer, []).append(handoff)
        self._links[handoff.site].add_handoff(handoff)
        self._router.add_handoff(handoff)
        return handoff

    def _remove_handoff(self, handoff: Handoff) -> None:
        self._handoffs[handoff.offer].remove(handoff)
        if not self._handoffs[handoff.offer]:
            del self._handoffs[handoff.offer]
        self._links[handoff.site].remove_handoff(handoff)
        self._router.remove_handoff(handoff)
