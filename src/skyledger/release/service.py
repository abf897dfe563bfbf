"""A store's side of `protocol.release`."""

import asyncio
from collections.abc import Callable

from cachetools import TTLCache

from skyledger.net.rpc import ErrorCode, Identity, Network, RpcError
from skyledger.plan.expansion import PlanExpander
from skyledger.plan.plan import decode_plan
from skyledger.protocol.files import FileRef
from skyledger.protocol.operator import PublishReply
from skyledger.protocol.release import (
    BUILD_RELEASE,
    COLLECT_FILES,
    COMPARE_ROWS,
    FIND_CREDENTIALS,
    FIND_FILE_CONFLICT,
    INDEX_FILES,
    INDEX_LEAVES,
    LIST_ENVIRONMENTS,
    VERIFY_SHARD,
    AcceptedBlock,
    AuditRequest,
    AuditResult,
    BuildRequest,
    FileEntries,
    FileQuery,
    LeafIndex,
    RowComparison,
    RowComparisonRequest,
    UseTotal,
)
from skyledger.protocol.software import COMPARE_SOFTWARE
from skyledger.release.accounting.comparing import compare_rows
from skyledger.release.building import build_release
from skyledger.release.environments import list_environments
from skyledger.release.external_inputs import collect_entries, find_stored_conflict, index_stored_manifests
from skyledger.release.leaf_index import index_leaves
from skyledger.release.reasons import find_sealed_credentials
from skyledger.release.software_comparison import RunningComparison
from skyledger.release.sources import StoreSource
from skyledger.release.verification.shard import verify_shard
from skyledger.store.client import StoreClient
from skyledger.system.clock import get_time

MAX_CONCURRENT_TASKS = 2  # Each may take a few hundred MB.
PLAN_LIFETIME_S = 60.0  # A plan is evicted this long after its last use.


class ReleaseService:
    def __init__(
        self, name: str, stores: StoreClient, check_routes: Callable[[], None] = lambda: None
    ) -> None:
        self._name = name
        self._stores = stores
        self._check_routes = check_routes
        self._task_slots = asyncio.Semaphore(MAX_CONCURRENT_TASKS)
        self._comparison_lock = asyncio.Lock()
        self._index_slots = asyncio.Semaphore(MAX_CONCURRENT_TASKS)  # A build also compares rows meanwhile.
        self._build_lock = asyncio.Lock()  # A build awaits tasks on this store, so it takes no slot.
        self._comparison = RunningComparison(stores)
        self._plan_lock = asyncio.Lock()
        self._check_lock = asyncio.Lock()
        self._expanders: TTLCache[FileRef, PlanExpander] = TTLCache(1, PLAN_LIFETIME_S, get_time)

    def register_handlers(self, network: Network) -> None:
        network.register_handler(BUILD_RELEASE, self._build_release)
        network.register_handler(INDEX_LEAVES, self._index_leaves)
        network.register_handler(FIND_CREDENTIALS, self._find_credentials)
        network.register_handler(LIST_ENVIRONMENTS, self._list_environments)
        network.register_handler(COMPARE_ROWS, self._compare_rows)
        network.register_handler(COMPARE_SOFTWARE, self._comparison.compare_uses)
        network.register_handler(VERIFY_SHARD, self._verify_shard)
        network.register_handler(INDEX_FILES, self._index_files)
        network.register_handler(COLLECT_FILES, lambda _, query: collect_entries(self._stores, query))
        network.register_handler(FIND_FILE_CONFLICT, self._find_file_conflict)

    async def evict_idle_plans(self) -> None:
        while True:
            await asyncio.sleep(PLAN_LIFETIME_S)
            self._expanders.expire()

    async def _build_release(self, _caller: Identity, request: BuildRequest) -> PublishReply:
        self._check_routes()  # A build calls the other sites' stores.
        async with self._build_lock:
            return await build_release(self._stores, request)

    async def _index_leaves(self, _caller: Identity, blocks: list[AcceptedBlock]) -> dict[str, LeafIndex]:
        async with self._index_slots:
            return await index_leaves(self._stores, blocks)

    async def _find_credentials(self, _caller: Identity, blocks: list[AcceptedBlock]) -> dict[int, str]:
        async with self._task_slots:
            return await find_sealed_credentials(self._stores, blocks)

    async def _list_environments(self, _caller: Identity, blocks: list[AcceptedBlock]) -> list[UseTotal]:
        async with self._task_slots:
            return await list_environments(self._stores, blocks)

    async def _compare_rows(self, _caller: Identity, request: RowComparisonRequest) -> list[RowComparison]:
        async with self._task_slots:
            return await compare_rows(
                self._stores, request, lambda: self._load_expander(request.plan), self._comparison_lock
            )

    async def _index_files(self, _caller: Identity, query: FileQuery) -> FileEntries:
        async with self._task_slots:
            return await index_stored_manifests(self._stores, query, lambda: self._load_expander(query.plan))

    async def _find_file_conflict(self, _caller: Identity, query: FileQuery) -> str:
        return await find_stored_conflict(self._stores, query, lambda: self._load_expander(query.plan))

    async def _verify_shard(self, _caller: Identity, request: AuditRequest) -> AuditResult:
        async with self._task_slots:
            expander = await self._load_expander(request.plan)
            source = StoreSource(self._stores, request.blocks)
            return await verify_shard(source, expander, request.audit, self._check_lock)

    async def _load_expander(self, file: FileRef) -> PlanExpander:
        async with self._plan_lock:
            expander = self._expanders.get(file)
            if expander is None:
                try:
                    contents = await self._stores.read_document(file, self._name)
                except RpcError as error:  # Even NOT_FOUND holds only for this site.
                    if error.is_overload:
                        raise
                    raise RpcError(ErrorCode.UNAVAILABLE, f"cannot read the plan: {error}") from error
                expander = PlanExpander(await asyncio.to_thread(decode_plan, contents))
            self._expanders[file] = expander
            return expander
