"""`skyledger.Client`. Modules that import numpy or pyarrow are imported on use, so that `status` is quick."""

import asyncio
import logging
import os
from collections.abc import Awaitable, Callable, Coroutine
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Any, TypeVar

from skyledger.api import connection
from skyledger.api.results import PublishedRelease, SubmittedCampaign
from skyledger.client.operator import OperatorClient
from skyledger.client.quorums import find_quorum_problems
from skyledger.net.rpc import RpcError
from skyledger.protocol.control import SetShare
from skyledger.protocol.operator import FINAL_STATES, Status
from skyledger.protocol.software import Waivers
from skyledger.system.errors import InputError

if TYPE_CHECKING:
    from skyledger.client.reuse_estimate import ReuseEstimate
    from skyledger.protocol.release import CandidateSelection
    from skyledger.release.layout import ReleaseSummary

logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT")
PathArgument = str | os.PathLike[str]

POLL_INTERVAL_S = 1.0


class Client:
    """Drives campaigns as an operator of `site`, by default the first whose key is beside the cluster file.

    Each method connects, blocks and disconnects, and is safe to repeat. `campaign` defaults to the newest
    open one, or else the one that closed last. With several open, a method that changes one needs its name.
    Failures raise `SkyledgerError`: `InputError` for bad input, and `ReleaseRefusedError` with its `reasons`.
    """

    def __init__(
        self,
        cluster: PathArgument,
        site: str | None = None,
        *,
        report_message: Callable[[str], None] = logger.warning,
    ) -> None:
        """`cluster` is the cluster file's path. `report_message` gets warnings and progress."""
        self._cluster_path = Path(cluster)
        self._site = site
        self._report_message = report_message

    def submit_campaign(
        self,
        campaign_path: PathArgument,
        *,
        supersede: bool | str = False,
        max_discarded_job_count: int | None = None,
    ) -> SubmittedCampaign:
        """Plan a campaign file and start it. The options are `submit --supersede --discard-done`.

        With several open campaigns, `supersede` is the name of one.
        """
        from skyledger.api.submission import Submission

        return self._run_operation(
            partial(
                Submission(Path(campaign_path), self._report_message).submit_plan,
                supersedes=supersede,
                max_discarded_job_count=max_discarded_job_count,
                run_commit=self._run_commit,
            )
        )

    def estimate_reuse(
        self, campaign_path: PathArgument, *, supersede: bool | str = False
    ) -> "ReuseEstimate":
        """Return which jobs `submit_campaign` would reuse, and why the others would run."""
        from skyledger.api.submission import Submission

        submission = Submission(Path(campaign_path), self._report_message)
        return self._run_operation(partial(submission.estimate_reuse, supersedes=supersede))

    def set_share(self, share: float, campaign: str | None = None, *, reason: str = "") -> Status:
        """Change the campaign's weight among the open ones. Running jobs finish."""

        async def commit_share(client: OperatorClient) -> Status:
            name = await client.resolve_campaign(campaign)
            await client.commit_action(name, SetShare(share), reason)
            return await client.get_status(name)

        return self._run_operation(commit_share)

    def get_status(self, campaign: str | None = None) -> Status:
        return self._run_operation(partial(_get_explained_status, campaign=campaign))

    def wait_for_campaign(
        self,
        campaign: str | None = None,
        *,
        timeout_s: float | None = None,
        report_status: Callable[[Status], None] = lambda _: None,
    ) -> Status:
        """Return the first status whose `state` is complete, published, blocked, cancelled or superseded.

        `report_status` gets one status per second. Raise `TimeoutError` after `timeout_s`.
        """

        async def poll_status(client: OperatorClient) -> Status:
            name = campaign
            async with asyncio.timeout(timeout_s):
                while True:
                    report_status(status := await _get_explained_status(client, name))
                    if status.state in FINAL_STATES:
                        return status
                    name = status.campaign  # A successor's completion must not pass for this campaign's.
                    await asyncio.sleep(POLL_INTERVAL_S)

        return self._run_operation(poll_status)

    def publish_release(
        self,
        campaign: str | None = None,
        *,
        wait: bool = False,
        timeout_s: float | None = None,
        allow_mixed_software: bool = False,
        allow_unobserved: bool = False,
        allow_lost_rows: bool = False,
        allow_unconfirmed_rows: bool = False,
        allow_border_conflicts: bool = False,
    ) -> PublishedRelease:
        """Commit the release. With `wait`, first wait for the campaign, and retry transient failures."""
        from skyledger.release import publish
        from skyledger.release.waiting import publish_when_complete

        if timeout_s is not None and not wait:
            raise InputError("timeout_s requires wait=True")
        waivers = Waivers(
            allow_mixed_software,
            allow_unobserved,
            allow_lost_rows,
            allow_unconfirmed_rows,
            allow_border_conflicts,
        )

        async def publish_campaign(client: OperatorClient) -> PublishedRelease:
            if wait:
                name, release = await publish_when_complete(
                    client, campaign, self._report_message, timeout_s, waivers=waivers
                )
            else:
                name = await publish.resolve_release_campaign(client, campaign)
                release = await publish.publish_release(client, name, waivers=waivers)
            try:
                accounts = await publish.read_row_accounts(client, release)
            except RpcError as error:  # The release is committed, so the call has succeeded.
                self._report_message(
                    f"warning: cannot read the release's counts of dropped and duplicated rows: {error}"
                )
                accounts = None
            return PublishedRelease(name, release.root_digest.hex(), accounts)

        return self._run_operation(publish_campaign)

    def export_release(
        self,
        output_directory: PathArgument,
        campaign: str | None = None,
        *,
        candidate: "CandidateSelection | None" = None,
    ) -> "ReleaseSummary":
        """Copy the published release into a directory that is absent, empty or already that export."""
        from skyledger.release.export import export_release

        def copy_release(client: OperatorClient) -> Awaitable["ReleaseSummary"]:
            open_client = partial(connection.open_operator, self._cluster_path, client.site)
            return export_release(
                client, Path(output_directory), campaign, candidate=candidate, open_client=open_client
            )

        return self._run_operation(copy_release)

    def _run_operation(self, operation: Callable[[OperatorClient], Awaitable[ResultT]]) -> ResultT:
        return connection.run_as_operator(self._cluster_path, self._site, operation)

    async def _run_commit(self, commit: Coroutine[Any, Any, int]) -> int:
        """The command overrides this to handle SIGTERM, which a library must leave to its caller."""
        return await commit


async def _get_explained_status(client: OperatorClient, campaign: str | None) -> Status:
    """Add the names of the awaited nodes if the ledger has no quorum."""
    status = await client.get_status(campaign)
    if status.stale:
        status.add_problems(find_quorum_problems(client.site, await client.poll_registry_nodes(client.site)))
    return status
