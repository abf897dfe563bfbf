"""Holds the rows of large completions, which workers write to a majority of the nodes themselves (P1).

The completion's log entry names the holders. A holder restores its files from the others before it
votes with a new nonce, and whenever it finds one missing or corrupt.
"""

import asyncio
import errno
import itertools
import logging
import re
from collections.abc import Callable
from contextlib import closing
from functools import partial
from typing import TypeVar

from msgspec.structs import replace
from xxhash import xxh3_128_hexdigest as compute_digest

from skyledger.net.rpc import ErrorCode, Identity, Network, RpcError
from skyledger.protocol.spool import READ_SPOOL, SPOOL_LANE, SPOOL_ROWS, SpoolFile, SpoolReceipt
from skyledger.protocol.work import Completion, CompletionResult
from skyledger.raft.group import RaftGroup
from skyledger.registry.machine import RegistryMachine
from skyledger.registry.validation import validate_outcome
from skyledger.system.concurrency import gather_pair, process_items
from skyledger.system.disk import Buffer, Disk

logger = logging.getLogger(__name__)

DIRECTORY = "spool"
TEMPORARY_PREFIX = "temporary."
MAX_DISK_CALLS = 4  # The default executor has at least five threads, and the log's writes need one.
READ_TIMEOUT_S = 10.0
RETRY_INTERVAL_S = 0.5
SWEEP_INTERVAL_S = 5.0
SCRUB_BYTES_PER_S = 16 << 20

_FILE_NAME = re.compile(r"(\d+)\.(\d+)\.([0-9a-f]+)\.(.+)")  # The inverse of `_format_path`.

ResultT = TypeVar("ResultT")


class RowSpool:
    def __init__(
        self,
        node: str,
        network: Network,
        disk: Disk,
        group: RaftGroup[CompletionResult | None],
        machine: RegistryMachine,
    ) -> None:
        self._node = node
        self._network = network
        self._disk = disk
        self._group = group
        self._machine = machine
        self._files: dict[SpoolFile, None] = {}  # An ordered set, so that the scrub starts with old files.
        self._is_loaded = asyncio.Event()
        self._has_directory = False
        self._disk_calls = asyncio.Semaphore(MAX_DISK_CALLS)
        self._write_numbers = itertools.count()
        network.register_handler(SPOOL_ROWS, self._spool_rows)
        network.register_handler(READ_SPOOL, lambda _caller, file: self._read_local_copy(file))

    async def run(self) -> None:
        self._files = dict.fromkeys(await asyncio.to_thread(self._recover_directory))
        self._is_loaded.set()
        await gather_pair(self._run_sweeps(), self._run_scrub())

    async def restore_files(self) -> None:
        """Return once every file that the applied entries assign to this node is intact, or lost."""

        async def restore_until_done(item: tuple[SpoolFile, list[str]]) -> None:
            while not await self._restore_file(*item):
                await asyncio.sleep(RETRY_INTERVAL_S)

        await self._is_loaded.wait()
        await process_items(restore_until_done, self._list_assigned_files(), MAX_DISK_CALLS)

    async def load_rows(self, completion: Completion) -> Completion:
        """Return a log entry's `completion` with its rows. Raise DATA_LOSS if no holder has them."""
        if (spooled := completion.spooled) is None:
            return completion
        file = SpoolFile(completion.campaign, completion.block, completion.epoch, spooled.digest)
        rows = await self._read_any_copy(file, list(spooled.holders))
        return replace(completion, rows=rows, spooled=None)

    async def _spool_rows(self, _caller: Identity, completion: Completion) -> SpoolReceipt:
        campaign = self._machine.ledger.campaigns.get(completion.campaign)
        if campaign is None or not self._group.is_voter or not self._is_loaded.is_set():
            raise RpcError(ErrorCode.UNAVAILABLE, f"{self._node} has not caught up with its leader")
        validate_outcome(replace(completion, spooled=None), campaign.spec)
        digest = compute_digest(completion.rows)
        await self._store_file(
            SpoolFile(completion.campaign, completion.block, completion.epoch, digest), completion.rows
        )
        return SpoolReceipt(digest, self._group.nonce, self._group.leader)

    async def _run_sweeps(self) -> None:
        while True:
            await asyncio.sleep(SWEEP_INTERVAL_S)
            if obsolete_files := list(filter(self._is_obsolete, self._files)):
                for file in obsolete_files:
                    del self._files[file]
                await asyncio.to_thread(self._remove_files, obsolete_files)
            for file, holders in self._list_assigned_files():
                if self._group.is_voter and file not in self._files:
                    await self._restore_file(file, holders)

    async def _run_scrub(self) -> None:
        """Reading a corrupt file removes it from `_files`, so that the next sweep restores it."""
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

    def _list_assigned_files(self) -> list[tuple[SpoolFile, list[str]]]:
        return [
            (SpoolFile(name, block, campaign.ledger.records[block].epoch, rows.digest), list(rows.holders))
            for name, campaign in self._machine.campaigns.items()
            for block, progress in campaign.progress.items()
            for rows in progress.spooled_rows
            if self._node in rows.holders
        ]

    async def _restore_file(self, file: SpoolFile, holders: list[str]) -> bool:
        """Return False if a later attempt may succeed."""
        try:
            if not self._is_obsolete(file):
                rows = await self._read_any_copy(file, holders)
                if file not in self._files:
                    await self._store_file(file, rows)
        except RpcError as error:
            # DATA_LOSS is normal if the other holders have already applied the block's acceptance.
            logger.debug("cannot restore %s: %s", _format_path(file), error)
            return error.code is ErrorCode.DATA_LOSS
        return True

    async def _read_any_copy(self, file: SpoolFile, holders: list[str]) -> memoryview:
        errors = []
        for node in sorted(holders, key=lambda holder: holder != self._node):
            try:
                if node == self._node:
                    return await self._read_local_copy(file)
                return await self._network.call(
                    node, READ_SPOOL, file, timeout_s=READ_TIMEOUT_S, lane=SPOOL_LANE
                )
            except RpcError as error:
                errors.append(error)
        is_lost = all(error.code is ErrorCode.NOT_FOUND for error in errors)
        raise RpcError(ErrorCode.DATA_LOSS if is_lost else ErrorCode.UNAVAILABLE, "; ".join(map(str, errors)))

    async def _read_local_copy(self, file: SpoolFile) -> memoryview:
        await self._is_loaded.wait()
        if file in self._files:
            if rows := await self._call_disk(partial(self._read_file, file)):
                return memoryview(rows)
            self._files.pop(file, None)
        raise RpcError(ErrorCode.NOT_FOUND, f"{self._node} has no intact {_format_path(file)}")

    async def _store_file(self, file: SpoolFile, rows: Buffer) -> None:
        await self._call_disk(partial(self._write_file, file, rows, next(self._write_numbers)))
        self._files[file] = None

    async def _call_disk(self, function: Callable[[], ResultT]) -> ResultT:
        if failure := self._group.disk_failure:
            raise RpcError(ErrorCode.UNAVAILABLE, failure)
        try:
            async with self._disk_calls:
                return await asyncio.to_thread(function)
        except OSError as error:
            raise RpcError(ErrorCode.UNAVAILABLE, f"the spool of {self._node} failed: {error}") from error

    def _read_file(self, file: SpoolFile) -> bytes | None:
        """Return None if the file is missing, unreadable or corrupt."""
        try:
            with closing(self._disk.open_file(_format_path(file))) as handle:
                rows = handle.read(0, handle.get_size())
        except OSError as error:
            if error.errno not in (errno.ENOENT, errno.EIO):
                raise
            return None
        return rows if compute_digest(rows) == file.digest else None

    def _write_file(self, file: SpoolFile, rows: Buffer, write_number: int) -> None:
        """Write under a temporary name, because a repeated report must not tear an acknowledged file."""
        disk, temporary_path = self._disk, f"{DIRECTORY}/{TEMPORARY_PREFIX}{file.digest}.{write_number}"
        try:
            if not self._has_directory:
                disk.make_directory(DIRECTORY)
                disk.sync_directory("")
                self._has_directory = True
            with closing(disk.open_file(temporary_path, create=True)) as handle:
                handle.write(0, rows)
                handle.sync()
            disk.rename_file(temporary_path, _format_path(file))
            disk.sync_directory(DIRECTORY)
        except OSError:
            self._has_directory = False  # The directory may have been deleted.
            disk.remove_file(temporary_path)
            raise

    def _remove_files(self, files: list[SpoolFile]) -> None:
        for path in map(_format_path, files):
            try:
                self._disk.remove_file(path)
            except OSError as error:
                logger.warning("cannot remove %s until the next restart: %s", path, error)

    def _recover_directory(self) -> list[SpoolFile]:
        if DIRECTORY not in self._disk.list_directory(""):
            return []
        self._disk.sync_directory(DIRECTORY)  # The previous process may have been killed after a rename.
        files = []
        for name in self._disk.list_directory(DIRECTORY):
            if match := _FILE_NAME.fullmatch(name):
                files.append(SpoolFile(match[4], int(match[1]), int(match[2]), match[3]))
            elif name.startswith(TEMPORARY_PREFIX):
                self._disk.remove_file(f"{DIRECTORY}/{name}")
        return files


def _format_path(file: SpoolFile) -> str:
    return f"{DIRECTORY}/{file.block}.{file.epoch}.{file.digest}.{file.campaign}"
