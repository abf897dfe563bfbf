"""Binds the site to one `storage` setting, so that another or an unmounted one never looks like a loss."""

from collections.abc import Iterator

from skyledger.net.rpc import ErrorCode, RpcError
from skyledger.protocol.problems import Problem, ProblemKind
from skyledger.protocol.storage import StoreHeartbeat
from skyledger.registry.entries import StorageBound
from skyledger.registry.leader.context import LeaderContext


class StorageBinding:
    def __init__(self, context: LeaderContext) -> None:
        self._context = context
        self._refused_urls: dict[str, str | None] = {}  # By store.
        context.problem_sources.append(self._describe_refusals)

    async def admit_store(self, heartbeat: StoreHeartbeat) -> bool:
        """Return whether the store may create the marker. Raises REVOKED if it has another storage."""
        status, machine = heartbeat.storage, self._context.machine
        url = status.url if status else None
        if url != machine.storage.url:
            if self._may_have_files():
                self._refused_urls[heartbeat.store] = url
                raise RpcError(ErrorCode.REVOKED, str(self._describe_refusal(url)))
            await self._context.commit_entry(StorageBound(url))
        self._refused_urls.pop(heartbeat.store, None)
        if status is None or machine.storage != StorageBound(url, has_marker=False):
            return False
        if status.has_marker:
            await self._context.commit_entry(StorageBound(url, has_marker=True))
        return not status.has_marker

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
