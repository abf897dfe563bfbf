"""Holds the rows of large completions, which workers write to a majority of the nodes themselves (P1).

The completion's log entry names the holders. A holder restores its files from the others before it
votes with a new nonce, and whenever it finds one missing, corrupt or unreadable. While a holder is down,
the other nodes copy its files too, if they have space. In a grown registry, an added node also holds each
file that only two of the initial nodes have.
"""

import asyncio
import itertools
import logging
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial
from typing import TypeVar

from msgspec.structs import replace
from xxhash import xxh3_128_hexdigest as compute_digest

from skyledger.net.rpc import ErrorCode, Identity, Network, RpcError
from skyledger.protocol.operator import GET_NODE_STATUS
from skyledger.protocol.spool import READ_SPOOL, SPOOL_LANE, SPOOL_ROWS, SpoolFile, SpoolReceipt
from skyledger.protocol.work import Completion, CompletionResult, SpooledRows
from skyledger.raft.group import RaftGroup
from skyledger.registry.machine import RegistryMachine
from skyledger.registry.spool_files import SpoolDirectory, format_path
from skyledger.registry.validation import validate_outcome
from skyledger.system.clock import get_time
from skyledger.system.concurrency import gather_pair, gather_results, process_items
from skyledger.system.disk import Buffer, is_out_of_descriptors
from skyledger.system.disk_retry import DiskRetrier

logger = logging.getLogger(__name__)

MAX_DISK_CALLS = 4  # The default executor has at least five threads, and the log's writes need one.
READ_TIMEOUT_S = 10.0
RETRY_INTERVAL_S = 0.5
SWEEP_INTERVAL_S = 5.0
SCRUB_BYTES_PER_S = 16 << 20
HOLDER_TIMEOUT_S = 10.0  # A holder that returns within this time costs no extra copies.
RESERVED_BYTES = 10**9  # Extra copies leave this much free for the logs and for new reports.

ResultT = TypeVar("ResultT")


class RowSpool:
    def __init__(
        self,
        node: str,
        network: Network,
        directory: SpoolDirectory,
        group: RaftGroup[CompletionResult | None],
        machine: RegistryMachine,
    ) -> None:
        self._node = node
        self._network = network
        self._directory = directory
        self._group = group
        self._machine = machine
        self._members = sorted([node, *group.peers])
        self._files: dict[SpoolFile, None] = {}  # An ordered set, so that the scrub starts with old files.
        self._extra_files: set[SpoolFile] = set()  # This process has copied them for a down holder.
        self._reported_files: set[SpoolFile] = set()  # This process may have issued receipts for them.
        self._evicted_files: set[SpoolFile] = set()  # Their removal is in progress.
        self._is_loaded = asyncio.Event()
        self._damaged_files: set[SpoolFile] = set()  # Those of `_files` whose last read failed.
        self._restore_errors: dict[SpoolFile, str] = {}
        self._is_sweep_restoring = False
        self._down_since: dict[str, float] = {}  # By holder.
        self._silent_peers: set[str] = set()  # Reads try them last, or each would wait for a timeout.
        self._disk_calls = asyncio.Semaphore(MAX_DISK_CALLS)
        self._retrier = DiskRetrier("the spool")
        self._write_numbers = itertools.count()
        network.register_handler(SPOOL_ROWS, self._spool_rows)
        network.register_handler(READ_SPOOL, lambda _caller, file: self._read_local_copy(file))

    async def recover_files(self) -> None:
        """Call before the group runs, so that a node that has lost a file starts with a new nonce."""
        self._files = dict.fromkeys(
            await self._retrier.run_call(partial(self._directory.recover_files, self._group.discard_nonce))
        )
        self._is_loaded.set()

    @property
    def pause_cause(self) -> str | None:
        """Why `recover_files` has not returned."""
        return self._retrier.failure

    def describe_restore_failure(self) -> str | None:
        if error := next(reversed(self._restore_errors.values()), None):
            return f"cannot restore {len(self._restore_errors)} of its spool files: {error}"
        return None

    def is_restoring(self) -> bool:
        """Return whether the node may lack a file that it should hold, as of the latest sweep."""
        return not self._is_loaded.is_set() or self._is_sweep_restoring

    async def run(self) -> None:
        await self._is_loaded.wait()
        await gather_pair(self._run_sweeps(), self._run_scrub())

    async def restore_files(self) -> None:
        """Return once every file that the applied entries assign to this node is intact, or lost."""

        async def restore_until_done(item: tuple[SpoolFile, list[str]]) -> None:
            while not await self._restore_file(*item):
                await asyncio.sleep(RETRY_INTERVAL_S)

        await self._is_loaded.wait()
        await process_items(restore_until_done, self._list_assigned_files({self._node}), MAX_DISK_CALLS)

    async def load_rows(self, completion: Completion) -> Completion:
        """Return a log entry's `completion` with its rows. Raise DATA_LOSS if no holder has them."""
        if (spooled := completion.spooled) is None:
            return completion
        file = SpoolFile(completion.campaign, completion.block, completion.epoch, spooled.digest)
        rows = await self._read_any_copy(file, self._list_holders(spooled))
        return replace(completion, rows=rows, spooled=None)

    async def _spool_rows(self, _caller: Identity, completion: Completion) -> SpoolReceipt:
        campaign = self._machine.ledger.campaigns.get(completion.campaign)
        if campaign is None or not self._group.is_voter or not self._is_loaded.is_set():
            raise RpcError(ErrorCode.UNAVAILABLE, f"{self._node} has not caught up with its leader")
        validate_outcome(replace(completion, spooled=None), campaign.spec)
        digest = compute_digest(completion.rows)
        file = SpoolFile(completion.campaign, completion.block, completion.epoch, digest)
        if file in self._evicted_files:
            raise RpcError(ErrorCode.UNAVAILABLE, f"{self._node} is removing {format_path(file)}")
        self._reported_files.add(file)
        await self._store_file(file, completion.rows)
        return SpoolReceipt(digest, self._group.nonce, self._group.leader)

    async def _run_sweeps(self) -> None:
        while True:
            await asyncio.sleep(SWEEP_INTERVAL_S)
            if obsolete_files := list(filter(self._is_obsolete, self._files)):
                for file in obsolete_files:
                    del self._files[file]
                await asyncio.to_thread(self._directory.remove_files, obsolete_files)
            self._reported_files = set(itertools.filterfalse(self._is_obsolete, self._reported_files))
            self._extra_files.intersection_update(self._files)
            with suppress(OSError):  # The disk monitor reports a failed disk.
                await self._evict_extra_files()
            self._damaged_files.intersection_update(self._files)
            if self._files:
                await asyncio.to_thread(self._directory.restore_markers, list(self._files))
            if self._group.is_voter:
                await self._restore_missing_files()

    async def _evict_extra_files(self) -> None:
        """Remove the extra copies once half of RESERVED_BYTES is used. No receipt may depend on them (P1)."""
        if self._extra_files and await asyncio.to_thread(self._directory.get_free_bytes) < RESERVED_BYTES / 2:
            assigned_files = dict(self._list_assigned_files({self._node}))
            self._evicted_files = self._extra_files.difference(self._reported_files, assigned_files)
            self._extra_files.clear()
            files = [file for file in self._files if file in self._evicted_files]
            for file in files:
                del self._files[file]
            await asyncio.to_thread(self._directory.remove_files, files)
            self._evicted_files.clear()

    async def _restore_missing_files(self) -> None:
        files = dict(self._list_assigned_files({self._node, *await self._find_down_holders()}))
        files.update(self._list_assigned_files({self._node}))  # Two entries may name one file.
        self._restore_errors = {file: error for file, error in self._restore_errors.items() if file in files}
        for file, holders in files.items():
            if not self._is_intact(file) or file in self._restore_errors:
                self._is_sweep_restoring = True
                await self._restore_file(file, holders)
        self._is_sweep_restoring = False

    async def _find_down_holders(self) -> list[str]:
        async def is_down(node: str) -> bool:
            try:
                status = await self._network.call(node, GET_NODE_STATUS, None, timeout_s=READ_TIMEOUT_S)
            except RpcError as error:
                return not error.is_overload
            self._silent_peers.discard(node)
            return bool(status.disk_failure) or not status.registry.is_voter

        holders = {node for _, _, rows in self._iterate_rows() for node in self._list_holders(rows)}
        peers = [node for node in self._group.peers if node in holders]
        down_peers = itertools.compress(peers, await gather_results(map(is_down, peers)))
        self._down_since = {node: self._down_since.get(node, get_time()) for node in down_peers}
        return [node for node, since in self._down_since.items() if get_time() - since >= HOLDER_TIMEOUT_S]

    async def _run_scrub(self) -> None:
        """Reading a damaged file records it, so that the next sweep restores it."""
        while True:
            for file in list(self._files):
                try:
                    await asyncio.sleep(len(await self._read_local_copy(file)) / SCRUB_BYTES_PER_S)
                except RpcError as error:
                    if not self._is_obsolete(file):
                        logger.warning("the spool's scrub failed: %s", error)
            await asyncio.sleep(SWEEP_INTERVAL_S)

    def _is_obsolete(self, file: SpoolFile) -> bool:
        """Until its epoch is accepted or revoked, even a file that no entry names may yet be reported."""
        if (campaign := self._machine.ledger.campaigns.get(file.campaign)) is None:
            return False
        record = campaign.records[file.block]
        return campaign.is_abandoned or (record.epoch, record.seal is not None) > (file.epoch, False)

    def _is_intact(self, file: SpoolFile) -> bool:
        return file in self._files and file not in self._damaged_files

    def _list_holders(self, rows: SpooledRows) -> list[str]:
        """R12.11: the last nodes extend a majority of the initial nodes to one of all nodes."""
        holders = list(rows.holders)
        if (missing_count := len(self._members) // 2 + 1 - len(holders)) > 0:
            holders += [node for node in self._members if node not in holders][-missing_count:]
        return holders

    def _iterate_rows(self) -> Iterator[tuple[str, int, SpooledRows]]:
        for name, campaign in self._machine.campaigns.items():
            for block, progress in campaign.progress.items():
                for rows in progress.spooled_rows:
                    yield name, block, rows

    def _list_assigned_files(self, nodes: set[str]) -> list[tuple[SpoolFile, list[str]]]:
        campaigns = self._machine.campaigns
        return [
            (
                SpoolFile(name, block, campaigns[name].ledger.records[block].epoch, rows.digest),
                holders,
            )
            for name, block, rows in self._iterate_rows()
            if not nodes.isdisjoint(holders := self._list_holders(rows))
        ]

    async def _restore_file(self, file: SpoolFile, holders: list[str]) -> bool:
        """Return False if a later attempt may succeed."""
        try:
            if not self._is_obsolete(file):
                if self._node not in holders and file not in self._files:
                    await self._check_free_space()
                    self._extra_files.add(file)
                rows = await self._read_any_copy(file, holders)
                if not self._is_intact(file):
                    await self._store_file(file, rows)
        except RpcError as error:
            # DATA_LOSS is normal if the other holders have already applied the block's acceptance.
            is_transient = error.code is not ErrorCode.DATA_LOSS
            level = logging.WARNING if is_transient and not self._restore_errors else logging.DEBUG
            logger.log(level, "cannot restore %s: %s", format_path(file), error)
            if is_transient:
                self._restore_errors[file] = str(error)
                return False
        self._restore_errors.pop(file, None)
        return True

    async def _check_free_space(self) -> None:
        if await self._call_disk(self._directory.get_free_bytes) < RESERVED_BYTES:
            message = f"copying a down holder's files needs {RESERVED_BYTES:,} free bytes"
            raise RpcError(ErrorCode.UNAVAILABLE, message)

    async def _read_any_copy(self, file: SpoolFile, holders: list[str]) -> memoryview:
        """Nodes other than `holders` may have made a copy, but a silent one does not delay a loss."""
        errors = []
        peers = sorted(self._group.peers, key=lambda node: (node in self._silent_peers, node not in holders))
        for node in (self._node, *peers):
            try:
                if node == self._node:
                    return await self._read_local_copy(file)
                return await self._network.call(
                    node, READ_SPOOL, file, timeout_s=READ_TIMEOUT_S, lane=SPOOL_LANE
                )
            except RpcError as error:
                if error.code is ErrorCode.UNREACHABLE:
                    self._silent_peers.add(node)
                if node in holders or error.code not in (ErrorCode.UNREACHABLE, ErrorCode.NOT_FOUND):
                    errors.append(error)
        is_lost = all(error.code is ErrorCode.NOT_FOUND for error in errors)
        raise RpcError(ErrorCode.DATA_LOSS if is_lost else ErrorCode.UNAVAILABLE, "; ".join(map(str, errors)))

    async def _read_local_copy(self, file: SpoolFile) -> memoryview:
        """A damaged file stays in `_files` and is read again, and no I/O error proves its loss (R22)."""
        await self._is_loaded.wait()
        if file in self._files:
            result = await self._call_disk(partial(self._read_file, file))
            if isinstance(result, bytes):
                self._damaged_files.discard(file)
                return memoryview(result)
            self._damaged_files.add(file)
            if result:
                raise RpcError(
                    ErrorCode.UNAVAILABLE, f"{self._node} cannot read {format_path(file)}: {result}"
                )
        raise RpcError(ErrorCode.NOT_FOUND, f"{self._node} has no intact {format_path(file)}")

    async def _store_file(self, file: SpoolFile, rows: Buffer) -> None:
        await self._call_disk(partial(self._directory.write_file, file, rows, next(self._write_numbers)))
        self._files[file] = None
        self._damaged_files.discard(file)

    async def _call_disk(self, function: Callable[[], ResultT]) -> ResultT:
        if failure := self._group.disk_failure:
            raise RpcError(ErrorCode.UNAVAILABLE, failure)
        try:
            async with self._disk_calls:
                return await asyncio.to_thread(function)
        except OSError as error:
            raise RpcError(ErrorCode.UNAVAILABLE, f"the spool of {self._node} failed: {error}") from error

    def _read_file(self, file: SpoolFile) -> bytes | OSError | None:
        """Return the error if the file is unreadable, and None if the file is missing or corrupt."""
        try:
            return self._directory.read_file(file)
        except OSError as error:
            if is_out_of_descriptors(error):
                raise
            return error
