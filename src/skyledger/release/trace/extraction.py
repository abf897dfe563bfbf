"""A store's side of a row query. It reads only the footer, the key columns and the selected row groups."""

import asyncio
import mmap
from collections.abc import Sequence

from cachetools import LRUCache
from msgspec.structs import replace
from pyroaring import BitMap

from skyledger.formats.manifest import Manifest
from skyledger.formats.records import (
    find_jobs,
    list_index_columns,
    read_records,
    select_rows,
)
from skyledger.formats.reused_rows import SourceRows
from skyledger.formats.row_groups import RowGroups, get_footer_size
from skyledger.formats.rows_header import decode_rows, encode_rows
from skyledger.formats.sealing import build_manifest
from skyledger.net.leader import LeaderClient
from skyledger.net.rpc import ErrorCode, Identity, Network, RpcError
from skyledger.protocol.files import FileRef
from skyledger.protocol.storage import READ_ROWS, RowsRequest, SealRequest
from skyledger.protocol.store import FIRST_BULK_LANE
from skyledger.protocol.trace import QUERY_TIMEOUT_S, JobRecord, RowExtraction, SelectedRows
from skyledger.protocol.work import Completion
from skyledger.software.records import MAX_RECORD_COUNT, Record
from skyledger.software.search import RecordSearch, search_record
from skyledger.store.client import StoreClient
from skyledger.store.sealing import read_sources
from skyledger.system.concurrency import gather_results

FIRST_READ_BYTES = 256 << 10  # The whole of most patch manifests, and the footer of most others.
MAX_CONCURRENT_EXTRACTIONS = 4


class RowExtractor:
    def __init__(self, network: Network, stores: StoreClient) -> None:
        self._network = network
        self._stores = stores
        self._slots = asyncio.Semaphore(MAX_CONCURRENT_EXTRACTIONS)
        # By record and key. Most blocks name the same few records.
        self._searches: LRUCache[tuple[FileRef, str], RecordSearch] = LRUCache(MAX_RECORD_COUNT)

    async def extract_rows(self, _caller: Identity, extractions: list[RowExtraction]) -> list[SelectedRows]:
        if len(extractions) != 1:
            replies = await gather_results(self._stores.extract_rows([item]) for item in extractions)
            return [rows for (rows,) in replies]
        (extraction,) = extractions
        try:
            async with self._slots:
                if extraction.manifest:
                    return [await self._read_manifest_rows(extraction.manifest, extraction)]
                assert extraction.unsealed_block
                records = await self._read_logged_row(extraction.unsealed_block, extraction.selection.jobs[0])
                return [SelectedRows(extraction.state, records)]
        except RpcError:
            return [SelectedRows("unreachable")]
        except (LookupError, ValueError) as error:
            message = f"cannot read the selected rows of block {extraction.selection.block}: {error!r}"
            raise RpcError(ErrorCode.INVALID, message) from error

    async def _read_manifest_rows(self, file: FileRef, extraction: RowExtraction) -> SelectedRows:
        selection, copy = extraction.selection, _SparseCopy(self._stores, file)
        await copy.load_suffix(FIRST_READ_BYTES)
        await copy.load_suffix(get_footer_size(copy.contents))
        manifest = await asyncio.to_thread(Manifest, copy.contents)
        groups = RowGroups(manifest)
        await copy.load_ranges(groups.locate_columns(list_index_columns(manifest, selection)))
        jobs = await asyncio.to_thread(find_jobs, manifest, selection)
        await copy.load_ranges(groups.locate_rows(jobs))
        searches = {}
        if key := selection.external_file:
            searches = {item.digest.hex(): await self._search_record(item, key) for item in manifest.records}
        return await asyncio.to_thread(select_rows, manifest, selection, jobs, extraction.state, searches)

    async def _search_record(self, file: FileRef, key: str) -> RecordSearch:
        if (search := self._searches.get((file, key))) is None:
            contents = await self._stores.read_file(file)
            search = await asyncio.to_thread(lambda: search_record(Record.decode(contents), key))
            self._searches[file, key] = search
        return search

    async def _read_logged_row(self, request: SealRequest, job: int) -> list[JobRecord]:
        """Find the first completion with `job` (R3), and read it as if it were a whole block."""
        registry, indexes = LeaderClient(self._network, request.registry_nodes), request.log_indexes
        while indexes:
            reply = await registry.call(
                READ_ROWS, RowsRequest(indexes), timeout_s=QUERY_TIMEOUT_S, lane=FIRST_BULK_LANE
            )
            indexes = indexes[len(reply.completions) :]
            for completion in reply.completions:
                if job in BitMap.deserialize(completion.jobs):
                    sources = await read_sources(self._stores, [completion])
                    return await asyncio.to_thread(_read_completion_row, request, completion, sources, job)
        raise LookupError(f"no completion has job {job}")


def _read_completion_row(
    request: SealRequest, completion: Completion, sources: dict[FileRef, SourceRows], job: int
) -> list[JobRecord]:
    jobs, rows = BitMap.deserialize(completion.jobs), decode_rows(completion.rows)
    index = jobs.rank(job) - 1
    rows = replace(rows, exclusions={index: rows.exclusions[job]} if job in rows.exclusions else {})
    renumbered = replace(completion, jobs=BitMap(range(len(jobs))).serialize(), rows=encode_rows(rows))
    _, contents = build_manifest(replace(request, job_count=len(jobs)), [renumbered], sources)
    return read_records(Manifest(contents), [index])


class _SparseCopy:
    """A stored file of which only the loaded ranges are valid. The others are untouched virtual memory."""

    def __init__(self, stores: StoreClient, file: FileRef) -> None:
        self.contents = memoryview(mmap.mmap(-1, file.size))
        self._stores = stores
        self._file = file
        self._suffix_offset = file.size

    async def load_suffix(self, size: int) -> None:
        offset = max(self._file.size - size, 0)
        await self.load_ranges([(offset, self._suffix_offset - offset)])
        self._suffix_offset = min(offset, self._suffix_offset)

    async def load_ranges(self, ranges: Sequence[tuple[int, int]]) -> None:
        """Load each (offset, size)."""
        missing = [(self._file, offset, size) for offset, size in ranges if offset < self._suffix_offset]
        for (_, offset, size), data in zip(missing, await self._stores.read_ranges(missing), strict=True):
            self.contents[offset : offset + size] = data
