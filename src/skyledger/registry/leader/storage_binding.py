"""Binds the site to one `storage` setting, so that another or an unmounted one never looks like a loss."""

import math
import time
from collections.abc import Iterator

from skyledger.net.rpc import ErrorCode, RpcError
from skyledger.net.validation import REHEARSAL_ID_PREFIX
from skyledger.protocol.problems import Problem, ProblemKind
from skyledger.protocol.site_storage import GenerationChange, format_adoption
from skyledger.protocol.storage import StorageStatus, StoreHeartbeat
from skyledger.registry.entries import GenerationWritten, StorageBound
from skyledger.registry.leader.context import LeaderContext
from skyledger.system.clock import get_time

GENERATION_INTERVAL_S = 4.0


class StorageBinding:
    def __init__(self, context: LeaderContext) -> None:
        self._context = context
        self._refused_urls: dict[str, str | None] = {}  # By store.
        self._requested_generation = 0
        self._requested_at = -math.inf
        self._pending_store: str | None = None  # It got the latest request, and has not reported a write.
        self._is_committing = False
        context.problem_sources.append(self._describe_refusals)

    async def admit_store(self, heartbeat: StoreHeartbeat) -> bool:
        """Return whether the store may create the marker. Raises REVOKED if it has another storage."""
        status, machine = heartbeat.storage, self._context.machine
        url = status.url if status else None
        if url != machine.storage.url:
            if self._may_have_files():
                self._check_move(heartbeat.store, status)
            await self._context.commit_entry(StorageBound(url))
        self._refused_urls.pop(heartbeat.store, None)
        if status is None or machine.storage != StorageBound(url, has_marker=False):
            return False
        if status.has_marker:
            await self._context.commit_entry(StorageBound(url, has_marker=True))
        return not status.has_marker

    def advance_generation(self, heartbeat: StoreHeartbeat) -> GenerationChange | None:
        """R16.5: commit the generation that an admitted store has written, or return the next to write."""
        status, generation = heartbeat.storage, self._context.machine.storage_generation
        if status is None or not status.is_writable or heartbeat.disk_failure or self._is_committing:
            return None
        if (change := status.written_change) and change.previous == generation:
            # A slow commit must not delay the reply, or the store would seem silent.
            self._context.start_task(self._commit_generation, status.url, change)
            self._is_committing, self._pending_store = True, None
            return None
        # Heartbeats are periodic, so a store whose write hangs could otherwise get every request.
        interval_s = GENERATION_INTERVAL_S * (2 if heartbeat.store == self._pending_store else 1)
        if get_time() >= self._requested_at + interval_s:
            self._requested_at, self._pending_store = get_time(), heartbeat.store
            # With the wall clock, a registry that is restored from a backup does not repeat a number.
            self._requested_generation = 1 + max(
                generation, self._requested_generation, int(time.time() / GENERATION_INTERVAL_S)
            )
            return GenerationChange(generation, self._requested_generation)
        return None

    async def _commit_generation(self, url: str, change: GenerationChange) -> None:
        try:
            if self._context.machine.storage_generation == change.previous:
                await self._context.commit_entry(GenerationWritten(url, change.following))
        finally:
            self._is_committing = False

    def describe_adoption(self, marker_key: str) -> Iterator[Problem]:
        """Call only while no store is writable, because a writable one advances the generation."""
        if not self._is_committing:
            machine = self._context.machine
            yield Problem(
                ProblemKind.STORAGE,
                f"{self._context.site} waits for a current copy of {machine.storage.url}",
                "mount that copy; only if the mounted one is to replace the site's storage, "
                f"write '{format_adoption(machine.storage_generation)}' to {marker_key}",
            )

    def _check_move(self, store: str, status: StorageStatus | None) -> None:
        """Only a rehearsal may change its URL, to one at which `cluster restore` has put its files."""
        url, cluster_id = status.url if status else None, self._context.network.validator.hello.cluster_id
        may_move = (
            url and self._context.machine.storage.url and str(cluster_id).startswith(REHEARSAL_ID_PREFIX)
        )
        if not (may_move and status and status.has_marker):
            self._refused_urls[store] = url
            code = ErrorCode.UNAVAILABLE if may_move else ErrorCode.REVOKED
            raise RpcError(code, str(self._describe_refusal(url)))

    def _may_have_files(self) -> bool:
        machine = self._context.machine
        if machine.storage.url:
            return machine.storage.has_marker and bool(machine.campaigns)
        return any(
            campaign.state.has_plan or machine.audited_tokens for campaign in machine.campaigns.values()
        )

    def _describe_refusals(self) -> Iterator[Problem]:
        return map(self._describe_refusal, dict.fromkeys(self._refused_urls.values()))

    def _describe_refusal(self, url: str | None) -> Problem:
        site, bound_url = self._context.site, self._context.machine.storage.url
        actual, expected = (each or "the stores' own disks" for each in (url, bound_url))
        change = f'set sites.{site}.storage = "{bound_url}"' if bound_url else f"remove sites.{site}.storage"
        return Problem(
            ProblemKind.STORAGE,
            f"the storage of {site} cannot change to {actual}, because its files are on {expected}",
            f"{change} in the cluster file, and restart the site's stores",
        )
