"""Routes queries for jobs' provenance to a site that has the manifest, and there to a store."""

from msgspec.structs import replace

from skyledger.net.rpc import ErrorCode, Identity, RpcError
from skyledger.protocol.records import BlockRecord
from skyledger.protocol.trace import (
    MAX_QUERY_RECORDS,
    QUERY_ROWS,
    QUERY_TIMEOUT_S,
    RowExtraction,
    RowQuery,
    RowSelection,
    SelectedRows,
)
from skyledger.registry.block_states import BlockState
from skyledger.registry.campaign import SiteCampaign
from skyledger.registry.leader.context import LeaderContext
from skyledger.registry.leader.peers import Peers
from skyledger.registry.leader.sealing import build_seal_request
from skyledger.system.concurrency import gather_results


class RowRouter:
    def __init__(self, context: LeaderContext, peers: Peers) -> None:
        self._context = context
        self._peers = peers

    async def query_rows(self, caller: Identity, query: RowQuery) -> list[SelectedRows]:
        selections = query.selections
        size = sum(max(len(selection.jobs) + len(selection.images), 1) for selection in selections)
        if size > MAX_QUERY_RECORDS:
            raise RpcError(ErrorCode.INVALID, f"{size} rows exceed a query's limit of {MAX_QUERY_RECORDS}")
        records = [
            self._context.get_campaign_of_block(query.campaign, item.block).ledger.records[item.block]
            for item in selections
        ]
        if caller.site != self._context.site:
            return await self._query_stores(query)

        results = [
            SelectedRows("unreachable" if record.seal or query.includes_provisional else "unaccepted")
            for record in records
        ]

        async def query_site(site: str, indexes: list[int]) -> None:
            part = replace(query, selections=[selections[index] for index in indexes])
            for index, rows in zip(indexes, await self._query_site(site, part), strict=True):
                results[index] = rows

        candidates = [iter(self._list_sites(record)) for record in records]
        for _ in self._context.cluster.sites:
            by_site: dict[str, list[int]] = {}
            for index, rows in enumerate(results):
                if rows.state == "unreachable" and (site := next(candidates[index], None)):
                    by_site.setdefault(site, []).append(index)
            await gather_results(query_site(site, indexes) for site, indexes in by_site.items())
        return results

    def _list_sites(self, record: BlockRecord) -> list[str]:
        holders = record.holders or (record.owner,)
        return [site for site in (self._context.site, *self._peers.list_live_sites()) if site in holders]

    async def _query_site(self, site: str, query: RowQuery) -> list[SelectedRows]:
        if site == self._context.site:
            return await self._query_stores(query)
        try:
            return await self._peers.call_leader(site, QUERY_ROWS, query, timeout_s=QUERY_TIMEOUT_S)
        except RpcError:
            return [SelectedRows("unreachable")] * len(query.selections)

    async def _query_stores(self, query: RowQuery) -> list[SelectedRows]:
        campaign = self._context.get_campaign(query.campaign)
        extractions = [
            self._locate_rows(campaign, selection, includes_provisional=query.includes_provisional)
            for selection in query.selections
        ]
        located = [extraction for extraction in extractions if extraction]
        replies = iter(await self._context.stores.extract_rows(located) if located else ())
        return [next(replies) if extraction else SelectedRows("unaccepted") for extraction in extractions]

    def _locate_rows(
        self, campaign: SiteCampaign, selection: RowSelection, *, includes_provisional: bool
    ) -> RowExtraction | None:
        block = selection.block
        match campaign.get_block_state(block):
            case BlockState.ACCEPTED if seal := campaign.ledger.records[block].seal:
                return RowExtraction(selection, "accepted", seal.manifest)
            case _ if not (includes_provisional and selection.jobs):
                return None
            case BlockState.SEALED if seal := campaign.get_local_seal(block):
                return RowExtraction(selection, "provisional", seal.manifest)
            case BlockState.PARTIAL | BlockState.DONE if selection.jobs[0] in campaign.progress[block].done:
                request = build_seal_request(campaign, block, [self._context.node])
                return RowExtraction(selection, "provisional", None, request)
        return None
