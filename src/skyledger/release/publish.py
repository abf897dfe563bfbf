"""An operator's side of publication (R10). The registry derives the release, so the operator only asks."""

from skyledger.client.operator import OperatorClient
from skyledger.net.rpc import ErrorCode, RpcError
from skyledger.protocol.operator import PublishReply
from skyledger.protocol.records import Release
from skyledger.protocol.row_accounts import RowAccount
from skyledger.protocol.software import NO_WAIVERS, Waivers
from skyledger.release import layout
from skyledger.system.errors import ReleaseRefusedError


async def resolve_release_campaign(
    client: OperatorClient, campaign: str | None, *, is_check_only: bool = False
) -> str:
    """Return `campaign`, or else the latest. Raise `ReleaseRefusedError` if the site cannot know that one."""
    try:
        return await client.resolve_campaign(campaign, is_irreversible=not is_check_only)
    except RpcError as error:
        if error.code != ErrorCode.UNAVAILABLE:
            raise
        reasons = [_describe_stale_view(client.site), "a later campaign may exist; pass --campaign"]
        raise ReleaseRefusedError(reasons, is_permanent=False) from error


async def check_release(
    client: OperatorClient, campaign: str | None = None, *, waivers: Waivers = NO_WAIVERS
) -> tuple[str, dict[str, RowAccount]]:
    """Return the campaign's name and row accounts, or raise `ReleaseRefusedError` if publication would."""
    name = await resolve_release_campaign(client, campaign, is_check_only=True)
    reply = await _request_release(client, name, is_check_only=True, waivers=waivers)
    release = (await client.get_records(name)).release if not reply.row_accounts else None
    return name, await read_row_accounts(client, release) if release else reply.row_accounts


async def read_row_accounts(client: OperatorClient, release: Release) -> dict[str, RowAccount]:
    """A release before version 5 has none."""
    if (file := release.documents.get(layout.ROW_ACCOUNTS_PATH)) is None:
        return {}
    return layout.decode_row_accounts(await client.stores.read_file(file, list(client.cluster.sites)))


async def publish_release(
    client: OperatorClient, campaign: str | None = None, *, waivers: Waivers = NO_WAIVERS
) -> Release:
    """Return the campaign's release, committing it first if there is none. Raises `ReleaseRefusedError`."""
    name = await resolve_release_campaign(client, campaign)
    reply = await _request_release(client, name, is_check_only=False, waivers=waivers)
    assert reply.release is not None
    return reply.release


async def _request_release(
    client: OperatorClient, campaign: str, *, is_check_only: bool, waivers: Waivers
) -> PublishReply:
    reply = await client.request_publication(campaign, is_check_only=is_check_only, waivers=waivers)
    if reply.release:  # A release is write-once, so a stale copy of the ledger also proves it.
        return reply
    status = await client.get_status(campaign)
    if status.stale and (reply.refusal_reasons or not status.release):
        reasons = [_describe_stale_view(client.site), *reply.refusal_reasons]
        raise ReleaseRefusedError(reasons, is_permanent=False)
    if reply.refusal_reasons:
        raise ReleaseRefusedError(reply.refusal_reasons, is_permanent=reply.is_permanent)
    return reply


def _describe_stale_view(site: str) -> str:
    return (
        f"{site} has no ledger quorum, so its view is stale: "
        "another site may find the campaign complete, or already published"
    )
