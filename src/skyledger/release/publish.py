"""An operator's side of publication (R10). The registry derives the release, so the operator only asks."""

from skyledger.client.operator import OperatorClient
from skyledger.net.rpc import ErrorCode, RpcError
from skyledger.protocol.records import Release
from skyledger.system.errors import ReleaseRefusedError


async def resolve_release_campaign(client: OperatorClient, campaign: str | None) -> str:
    """Return `campaign`, or else the latest. Raise `ReleaseRefusedError` if the site cannot know that one."""
    try:
        return await client.resolve_campaign(campaign)
    except RpcError as error:
        if error.code != ErrorCode.UNAVAILABLE:
            raise
        reasons = [_describe_stale_view(client.site), "a later campaign may exist; pass --campaign"]
        raise ReleaseRefusedError(reasons, is_permanent=False) from error


async def check_release(
    client: OperatorClient, campaign: str | None = None, *, allows_mixed_software: bool = False
) -> str:
    """Return the campaign's name, or raise `ReleaseRefusedError` if publication would. Commits nothing."""
    name = await resolve_release_campaign(client, campaign)
    await _request_release(client, name, is_check_only=True, allows_mixed_software=allows_mixed_software)
    return name


async def publish_release(
    client: OperatorClient, campaign: str | None = None, *, allows_mixed_software: bool = False
) -> Release:
    """Return the campaign's release, committing it first if there is none. Raises `ReleaseRefusedError`."""
    name = await resolve_release_campaign(client, campaign)
    release = await _request_release(
        client, name, is_check_only=False, allows_mixed_software=allows_mixed_software
    )
    assert release is not None
    return release


async def _request_release(
    client: OperatorClient, campaign: str, *, is_check_only: bool, allows_mixed_software: bool
) -> Release | None:
    reply = await client.request_publication(
        campaign, is_check_only=is_check_only, allows_mixed_software=allows_mixed_software
    )
    if reply.release:  # A release is write-once, so a stale copy of the ledger also proves it.
        return reply.release
    status = await client.get_status(campaign)
    if status.stale and (reply.refusal_reasons or not status.release):
        reasons = [_describe_stale_view(client.site), *reply.refusal_reasons]
        raise ReleaseRefusedError(reasons, is_permanent=False)
    if reply.refusal_reasons:
        raise ReleaseRefusedError(reply.refusal_reasons, is_permanent=reply.is_permanent)
    return None


def _describe_stale_view(site: str) -> str:
    return (
        f"{site} has no ledger quorum, so its view is stale: "
        "another site may find the campaign complete, or already published"
    )
