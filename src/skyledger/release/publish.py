"""An operator's side of publication (R10). The registry derives the release, so the operator only asks."""

from skyledger.client.operator import OperatorClient
from skyledger.protocol.records import Release
from skyledger.system.errors import ReleaseRefusedError


async def check_release(client: OperatorClient, campaign: str | None = None) -> str:
    """Return the campaign's name, or raise `ReleaseRefusedError` if publication would. Commits nothing."""
    name = (await client.get_outline(campaign)).name
    await _request_release(client, name, is_check_only=True)
    return name


async def publish_release(client: OperatorClient, campaign: str | None = None) -> Release:
    """Return the campaign's release, committing it first if there is none. Raises `ReleaseRefusedError`."""
    release = await _request_release(client, (await client.get_outline(campaign)).name, is_check_only=False)
    assert release is not None
    return release


async def _request_release(client: OperatorClient, campaign: str, *, is_check_only: bool) -> Release | None:
    reply = await client.request_publication(campaign, is_check_only=is_check_only)
    if not reply.refusal_reasons:
        return reply.release
    if not (await client.get_status(campaign)).stale:
        raise ReleaseRefusedError(reply.refusal_reasons, is_permanent=reply.is_permanent)
    warning = (
        f"{client.site} has no ledger quorum, so its view is stale: "
        "another site may find the campaign complete, or already published"
    )
    raise ReleaseRefusedError([warning, *reply.refusal_reasons], is_permanent=False)
