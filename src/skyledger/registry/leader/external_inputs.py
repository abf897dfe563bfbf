"""Reports an external input that accepted jobs have read with two digests, while the campaign runs (R18.3).

This gives an operator early notice. Publication and `verify` repeat the comparison by themselves.
"""

import asyncio
import contextlib
from dataclasses import dataclass, field

from msgspec.structs import replace
from pyroaring import BitMap

from skyledger.config.cluster import Role
from skyledger.formats.file_index import MAX_MESSAGE_ENTRIES, FileIndex
from skyledger.ledger.campaign import Campaign
from skyledger.net.leader import LeaderClient
from skyledger.protocol.ledger import LedgerDelta
from skyledger.protocol.problems import Problem
from skyledger.protocol.release import (
    COLLECT_FILES,
    FIND_FILE_CONFLICT,
    MAX_KEY,
    AcceptedBlock,
    FileQuery,
    describe_file_conflict,
    list_input_names,
)
from skyledger.protocol.store import FIRST_BULK_LANE
from skyledger.registry.leader.context import CampaignContext
from skyledger.registry.leader.peers import Peers

MAX_QUERY_BLOCKS = 1024
QUERY_TIMEOUT_S = 300.0
MIN_INTERVAL_S = 0.25
CATCH_UP_TIMEOUT_S = 1.5


@dataclass(slots=True)
class _Comparison:
    names: list[str]
    with_local_keys: bool = True
    index: FileIndex = field(default_factory=lambda: FileIndex(MAX_MESSAGE_ENTRIES))
    blocks: BitMap = field(default_factory=BitMap)  # The blocks that `index` covers.


class ExternalInputMonitor:
    def __init__(self, context: CampaignContext, peers: Peers) -> None:
        self._context = context
        self._peers = peers
        self._stores = LeaderClient(context.network, context.cluster.list_nodes(context.site, Role.STORE))
        self._names: list[str] | None = None  # Of the external inputs.
        self._comparisons: list[_Comparison] = []
        self._problems: list[Problem] = []
        self._is_finished = asyncio.Event()

    def start(self) -> None:
        context = self._context
        context.problem_sources.append(lambda: self._problems if self._follow_campaign() else [])
        context.run_on_events(
            self._compare_blocks, context.watch_entries(LedgerDelta), min_interval_s=MIN_INTERVAL_S
        )

    async def wait_for_last_blocks(self) -> None:
        """Delay a status that would call the campaign complete just before a conflict blocks it."""
        if (campaign := self._follow_campaign()) and campaign.is_complete:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._is_finished.wait(), CATCH_UP_TIMEOUT_S)

    def _follow_campaign(self) -> Campaign | None:
        """Return the open campaign if it has external inputs."""
        campaign = self._context.campaign.ledger
        if campaign.is_closed:
            return None
        names = list_input_names(campaign.pipelines)
        if self._names != names:
            self._names = names
            self._comparisons = [_Comparison(names)]
            self._problems = []
            self._is_finished = asyncio.Event()
        return campaign if names else None

    async def _compare_blocks(self) -> float | None:
        if (campaign := self._follow_campaign()) is None or self._is_finished.is_set():
            return None
        # A pipeline update may replace these attributes during a call.
        comparisons, problems, is_finished = self._comparisons, self._problems, self._is_finished
        for comparison in comparisons:
            if not (blocks := (campaign.accepted_blocks - comparison.blocks)[:MAX_QUERY_BLOCKS]):
                continue
            if cause := await self._add_blocks(campaign, comparison, blocks):
                problems.append(describe_file_conflict(cause))
                is_finished.set()
            elif comparison.index.last_key < MAX_KEY:
                # An input with too many files is left to publication, so that it cannot hide the others.
                comparisons.remove(comparison)
                if comparison.with_local_keys:
                    comparisons += [_Comparison([name], with_local_keys=False) for name in comparison.names]
            return MIN_INTERVAL_S
        if campaign.is_complete:
            is_finished.set()
        return None

    async def _add_blocks(self, campaign: Campaign, comparison: _Comparison, blocks: BitMap) -> str | None:
        query = self._build_query(campaign, comparison, blocks)
        entries = await self._stores.call_once(
            COLLECT_FILES, query, timeout_s=QUERY_TIMEOUT_S, lane=FIRST_BULK_LANE
        )
        await asyncio.to_thread(comparison.index.add_entries, entries)
        cause = None
        if conflict := await asyncio.to_thread(comparison.index.find_conflict):
            query = replace(
                self._build_query(campaign, comparison, BitMap(conflict[1])), first_key=conflict[0]
            )
            cause = await self._stores.call_once(
                FIND_FILE_CONFLICT, query, timeout_s=QUERY_TIMEOUT_S, lane=FIRST_BULK_LANE
            )
        comparison.blocks |= blocks
        return cause

    def _build_query(self, campaign: Campaign, comparison: _Comparison, blocks: BitMap) -> FileQuery:
        records = map(campaign.records.__getitem__, blocks)
        return FileQuery(
            [AcceptedBlock(record.block, record.seal, record.holders) for record in records if record.seal],
            comparison.names,
            [site for site in self._context.other_sites if not self._peers.is_live(site)],
            campaign.spec.plan,
            campaign.pipelines,
            with_local_keys=comparison.with_local_keys,
        )
