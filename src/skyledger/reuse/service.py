"""A store's side of `protocol.reuse`, with the plans of a successor and its sources in memory."""

import asyncio

from cachetools import TTLCache

from skyledger.net.leader import LeaderClient
from skyledger.net.rpc import Identity, Network
from skyledger.plan.expansion import PlanExpander
from skyledger.plan.matching import PlanMatcher
from skyledger.plan.plan import decode_plan
from skyledger.protocol.files import FileRef
from skyledger.protocol.reuse import (
    ADOPT_BLOCK,
    LIST_RECORDED_FILES,
    LIST_SOURCE_USES,
    MATCH_BLOCK,
    AdoptionReply,
    AdoptionRequest,
    MatchRequest,
    RecordedFiles,
)
from skyledger.protocol.software import SoftwareUse
from skyledger.protocol.work import Completion
from skyledger.reuse.adoption import adopt_block
from skyledger.reuse.block import BlockMatcher
from skyledger.store.client import StoreClient
from skyledger.system.clock import get_time

MAX_CONCURRENT_MATCHES = 4  # Each holds a manifest and a pack in memory.
MAX_CACHED_SOURCES = 8
PLAN_LIFETIME_S = 300.0  # A plan is evicted this long after its last use.


class ReuseService:
    def __init__(self, stores: StoreClient, leader: LeaderClient) -> None:
        self._stores = stores
        self._leader = leader
        self._slots = asyncio.Semaphore(MAX_CONCURRENT_MATCHES)
        self._plan_lock = asyncio.Lock()
        # By the plans of the successor and of the source.
        self._matchers: TTLCache[tuple[FileRef, FileRef], PlanMatcher] = TTLCache(
            MAX_CACHED_SOURCES, PLAN_LIFETIME_S, get_time
        )

    def register_handlers(self, network: Network) -> None:
        network.register_handler(ADOPT_BLOCK, self._adopt_block)
        network.register_handler(MATCH_BLOCK, self._match_block)
        network.register_handler(LIST_SOURCE_USES, self._list_source_uses)
        network.register_handler(LIST_RECORDED_FILES, self._list_recorded_files)

    async def _adopt_block(self, _caller: Identity, request: AdoptionRequest) -> AdoptionReply:
        async with self._slots:
            return await adopt_block(self._stores, request)

    async def _match_block(self, _caller: Identity, request: MatchRequest) -> list[Completion]:
        async with self._slots:
            block = BlockMatcher(self._stores, self._leader, request)
            for source in request.sources:
                if block.unmatched_jobs:
                    await block.match_source(source, await self._load_matcher(request.plan, source.plan))
            return block.completions

    async def _list_source_uses(
        self, _caller: Identity, request: MatchRequest
    ) -> list[tuple[SoftwareUse, bytes]]:
        async with self._slots:
            block, uses = BlockMatcher(self._stores, self._leader, request), []
            for source in request.sources:
                uses += await block.list_uses(source, await self._load_matcher(request.plan, source.plan))
            return uses

    async def _list_recorded_files(self, _caller: Identity, request: MatchRequest) -> RecordedFiles:
        (source,) = request.sources
        async with self._slots:
            block = BlockMatcher(self._stores, self._leader, request)
            return await block.list_recorded_files(
                source, await self._load_matcher(request.plan, source.plan)
            )

    async def evict_idle_plans(self) -> None:
        while True:
            await asyncio.sleep(PLAN_LIFETIME_S)
            self._matchers.expire()

    async def _load_matcher(self, plan: FileRef, source_plan: FileRef) -> PlanMatcher:
        async with self._plan_lock:
            if (matcher := self._matchers.get((plan, source_plan))) is None:
                siblings = (self._matchers.get(key) for key in list(self._matchers) if key[0] == plan)
                sibling = next(filter(None, siblings), None)
                expander = sibling.expander if sibling else await self._load_expander(plan)
                matcher = PlanMatcher(expander, await self._load_expander(source_plan))
            self._matchers[plan, source_plan] = matcher
            return matcher

    async def _load_expander(self, plan: FileRef) -> PlanExpander:
        contents = await self._stores.read_file(plan, list(self._stores.cluster.sites))
        return PlanExpander(await asyncio.to_thread(decode_plan, contents))
