"""A store's side of a row query. It reads only the footer, the key columns and the selected row groups."""

import asyncio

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
from skyledger.formats.row_groups import RowGroups
from skyledger.formats.rows_header import decode_rows, encode_rows
from skyledger.formats.sealing import build_manifest
from skyledger.net.leader import LeaderClient
from skyledger.net.rpc import ErrorCode, Identity, Network, RpcError
from skyledger.protocol.files import FileRef
from skyledger.protocol.storage import READ_ROWS, RowsRequest, SealRequest
from skyledger.protocol.store import FIRST_BULK_LANE
from skyledger.protocol.trace import QUERY_TIMEOUT_S, JobRecord, RowExtraction, SelectedRows
from skyledger.protocol.work import Completion
from skyledger.release.sparse_copy import SparseCopy
from skyledger.software.records import MAX_RECORD_COUNT, Record
from skyledger.software.search import RecordSearch, search_record
from skyledger.store.client import StoreClient
from skyledger.store.sealing import read_sources
from skyledger.system.concurrency import gather_results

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
        selection, copy = extraction.selection, SparseCopy(self._stores, file)
        manifest = await copy.open_manifest()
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
