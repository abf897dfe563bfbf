"""Which sealed blocks to copy to which site, and which are ready for a checkpoint (R5, R6).

Manifests and published outputs must cross a link in any case, so they go at once. INPUT packs that only
this site reads go only if they lie on the frontier of a frozen *target* set of patch blocks. The next
target is frozen when the last is accepted, so a slow link gets rare checkpoints with short frontiers.
"""

import math
from collections import Counter
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from skyledger.ledger.rules import select_acceptable_blocks
from skyledger.protocol.files import Seal
from skyledger.protocol.ledger import CheckpointBlock, Receipt
from skyledger.protocol.sites import Offer
from skyledger.registry.campaign import SiteCampaign

MIN_OFFERS_PER_SITE = 256  # The limit is this and one for each of its stores.
MAX_OFFERS_PER_SITE = 768  # Leaves room for other calls on the connection, which runs at most 1,024.
FAILURE_BACKOFF_S = 1.0
# A transfer cannot be recalled, and a frontier block stops being one when its last reader is sealed. So
# only about this many seconds of frontier bytes are offered at a time.
FRONTIER_WINDOW_S = 2.0
MIN_FRONTIER_BYTES_PER_STORE = 1_400_000  # A transfer can be slow because one store is, not the link.


@dataclass(frozen=True, slots=True)
class Handoff:
    offer: Offer
    site: str
    is_frontier: bool
    started_at: float


@dataclass(frozen=True, slots=True)
class _HandoffFailure:
    started_at: float  # Of the first attempt in this term.
    site: str  # Of the latest attempt, like `cause`.
    cause: str


class CheckpointPlanner:
    def __init__(self, campaign: SiteCampaign, store_counts: Mapping[str, int]) -> None:
        self.campaign = campaign
        self._store_counts = store_counts
        self._handoffs: dict[Offer, Handoff] = {}
        self._receipts: dict[Seal, Receipt] = {}
        self._failures: dict[Seal, _HandoffFailure] = {}
        self._target: dict[int, Seal] = {}
        self._frozen_at = float("-inf")
        self._failed_at: dict[str, float] = {}
        self._offer_counts: Counter[str] = Counter()
        self._offered_bytes: Counter[str] = Counter()
        self._frontier_bytes: Counter[str] = Counter()
        self._frontier_windows: dict[str, int] = {site: self._get_min_window(site) for site in store_counts}
        self._deliveries = dict.fromkeys(store_counts, (-math.inf, 0.0))  # Time, and a decaying sum of bytes.

    def start_handoffs(self, live_sites: Sequence[str], now: float) -> list[Handoff]:
        sites = [
            site for site in live_sites if now - self._failed_at.get(site, float("-inf")) > FAILURE_BACKOFF_S
        ]
        seals, graph = self._list_seals(), self.campaign.graph
        frontier = self._find_frontier(seals, now)
        started = []
        for block, seal in seals.items():
            if reader_sites := [site for site in self.campaign.list_reader_sites(block) if site in sites]:
                started += self._start_handoff(Offer(seal, True), reader_sites, now, is_frontier=False)
                continue
            if graph.is_patch_block(block) or all(
                reader in seals for reader in self.campaign.ledger.list_unaccepted_readers(block)
            ):
                started += self._start_handoff(Offer(seal, False), sites, now, is_frontier=False)
            if block in frontier:
                started += self._start_handoff(Offer(seal, True), sites, now, is_frontier=True)
        return started

    def finish_handoff(self, handoff: Handoff, receipt: Receipt, now: float) -> None:
        self._remove_handoff(handoff)
        self._failures.pop(handoff.offer.seal, None)
        if receipt.has_inputs or handoff.offer.seal not in self._receipts:
            self._receipts[handoff.offer.seal] = receipt
        if not handoff.offer.with_inputs:  # INPUT packs may have been pushed long before their offer.
            self._deliveries[handoff.site] = (
                now,
                self._sum_recent_bytes(handoff.site, now) + handoff.offer.size,
            )
        if handoff.is_frontier:
            change = (
                handoff.offer.size
                if now - handoff.started_at < FRONTIER_WINDOW_S
                else -handoff.offer.size // 2
            )
            window = self._frontier_windows[handoff.site] + change
            self._frontier_windows[handoff.site] = max(window, self._get_min_window(handoff.site))

    def fail_handoff(self, handoff: Handoff, cause: str, now: float) -> None:
        self._remove_handoff(handoff)
        self._failed_at[handoff.site] = now
        started_at = self._failures.get(handoff.offer.seal, handoff).started_at
        self._failures[handoff.offer.seal] = _HandoffFailure(started_at, handoff.site, cause)

    def describe_handoff(self, seal: Seal, now: float) -> str | None:
        """Return for how long and why `seal` lacks a receipt, or None if no request for one is open."""
        if failure := self._failures.get(seal):
            age_s, cause = now - failure.started_at, failure.cause
            return f"has waited {age_s:.0f} s for a receipt; the offer to {failure.site} failed: {cause}"
        if handoff := self._handoffs.get(Offer(seal, False)) or self._handoffs.get(Offer(seal, True)):
            age_s, size = now - handoff.started_at, handoff.offer.size
            return f"has waited {age_s:.0f} s for a receipt; {handoff.site} is fetching {size:,} bytes"
        return None

    def select_checkpoint(self) -> list[CheckpointBlock]:
        seals = self._list_seals().values()
        self._receipts = {seal: self._receipts[seal] for seal in seals if seal in self._receipts}
        if self._failures:
            self._failures = {seal: self._failures[seal] for seal in seals if seal in self._failures}
        get_schema_id = self.campaign.facts.schemas.get_schema_id
        candidates = {
            seal.manifest.block: CheckpointBlock(seal, item, get_schema_id(seal.manifest.block))
            for seal, item in self._receipts.items()
        }
        return select_acceptable_blocks(self.campaign.ledger, self.campaign.site, candidates)

    def _get_min_window(self, site: str) -> int:
        return MIN_FRONTIER_BYTES_PER_STORE * self._store_counts[site]

    def _sum_recent_bytes(self, site: str, now: float) -> float:
        """Return the bytes of manifests and published outputs that `site` takes in `FRONTIER_WINDOW_S`."""
        delivered_at, byte_count = self._deliveries[site]
        return byte_count * math.exp((delivered_at - now) / FRONTIER_WINDOW_S)

    def _list_seals(self) -> dict[int, Seal]:
        return {block: progress.seal for block, progress in self.campaign.progress.items() if progress.seal}

    def _find_frontier(self, seals: dict[int, Seal], now: float) -> set[int]:
        """Return the image blocks whose INPUT packs must be copied before the target can be accepted."""
        graph, ledger = self.campaign.graph, self.campaign.ledger
        self._target = {block: seal for block, seal in self._target.items() if seals.get(block) == seal}
        if not self._target and now - self._frozen_at >= self.campaign.policy.checkpoint_interval_s:
            self._target = {block: seal for block, seal in seals.items() if graph.is_patch_block(block)}
            if self._target:
                self._frozen_at = now
            elif self.campaign.exceeds_unaccepted_limit():
                return set(seals)
        return {
            block
            for shard in self._target
            for block in graph.inputs[shard]
            if any(reader not in self._target for reader in ledger.list_unaccepted_readers(block))
        }

    def _start_handoff(
        self, offer: Offer, sites: Sequence[str], now: float, *, is_frontier: bool
    ) -> list[Handoff]:
        """Return a handoff of `offer` to the least loaded of `sites`, if one is needed and may start."""
        receipt = self._receipts.get(offer.seal)
        if (
            not sites
            or offer in self._handoffs
            or (receipt and (receipt.has_inputs or not offer.with_inputs))
        ):
            return []
        # A site that has the manifest, or is fetching it, is spared a second transfer.
        partner = receipt or self._handoffs.get(Offer(offer.seal, not offer.with_inputs))
        site = (
            partner.site
            if partner and partner.site in sites
            else min(sites, key=self._offered_bytes.__getitem__)
        )
        if self._offer_counts[site] >= min(
            MIN_OFFERS_PER_SITE + self._store_counts[site], MAX_OFFERS_PER_SITE
        ):
            return []
        # Busy stores make handoffs slow even on a fast link, so its proven rate overrides their duration.
        window = max(self._frontier_windows[site], self._sum_recent_bytes(site, now))
        if is_frontier and self._frontier_bytes[site] >= window:
            return []
        handoff = self._handoffs[offer] = Handoff(offer, site, is_frontier, now)
        self._add_load(handoff, 1)
        return [handoff]

    def _remove_handoff(self, handoff: Handoff) -> None:
        del self._handoffs[handoff.offer]
        self._add_load(handoff, -1)

    def _add_load(self, handoff: Handoff, sign: int) -> None:
        self._offer_counts[handoff.site] += sign
        self._offered_bytes[handoff.site] += sign * handoff.offer.size
        self._frontier_bytes[handoff.site] += sign * handoff.offer.size * handoff.is_frontier
