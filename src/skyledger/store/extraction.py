"""Sends row extractions to a store that has the manifest."""

from skyledger.net.rpc import RpcError
from skyledger.protocol.trace import EXTRACT_ROWS, QUERY_TIMEOUT_S, RowExtraction, SelectedRows
from skyledger.store.peers import StorePeers

MAX_ATTEMPTS = 4


async def request_rows(peers: StorePeers, extractions: list[RowExtraction]) -> list[SelectedRows]:
    """Make one call, to a local store with the first manifest. That store distributes the others."""
    manifest = extractions[0].manifest
    stores = (
        peers.list_likely_holders(manifest, peers.site, MAX_ATTEMPTS)
        if manifest
        else peers.choose_targets(b"", MAX_ATTEMPTS, ())
    )
    for store in stores:
        reply = await peers.call_store(store, EXTRACT_ROWS, extractions, timeout_s=QUERY_TIMEOUT_S)
        if not isinstance(reply, RpcError):
            return reply
    return [SelectedRows("unreachable")] * len(extractions)
