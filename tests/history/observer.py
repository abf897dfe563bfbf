"""`python -m tests.history.observer`: one site's recorded operator and release reader."""

import asyncio
import contextlib
import itertools
import random
import tempfile
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from skyledger.cli.common import ClusterOption, run_coroutine
from skyledger.client.ancestors import read_ancestry
from skyledger.client.operator import OperatorClient
from skyledger.config.campaign import CampaignConfig, load_campaign
from skyledger.config.cluster import ClusterConfig, Role, load_cluster
from skyledger.net.rpc import Identity
from skyledger.net.transport import open_network
from skyledger.pipeline.versions import adopt_digest_forms, pin_pipeline
from skyledger.plan.builder import build_plan
from skyledger.plan.plan import Plan
from skyledger.protocol import control
from skyledger.protocol.operator import CLOSED_STATES
from skyledger.release.export import export_release
from skyledger.release.publish import publish_release
from skyledger.system.concurrency import open_background_tasks
from skyledger.system.errors import ReleaseRefusedError, SkyledgerError
from tests.history.checker.history import CONCURRENT_CAMPAIGN
from tests.history.checker.release import hash_tree
from tests.history.command import CommandRunner, create_reason
from tests.history.operations import RacingOperator
from tests.history.recorder import Recorder, RecordingNetwork, create_site_recorder
from tests.history.workload import read_readable_sites

STATUS_INTERVAL_S = 0.25
STATUS_TIMEOUT_S = 3.0
RECORDS_INTERVAL_S = 1.0
FAILURES_INTERVAL_S = 1.0
PUBLISH_INTERVAL_S = 1.5
EXPORT_INTERVAL_S = 1.0
SUBMIT_INTERVAL_S = 5.0
EXPORT_IDLE_RATIO = 3.0
PAUSE_INTERVAL_S = 5.0
PAUSE_RATE = 0.15


class Observer:
    def __init__(
        self,
        client: OperatorClient,
        recorder: Recorder,
        campaign: CampaignConfig,
        plan: Plan,
        names_campaign: bool,
    ) -> None:
        self.has_exported = asyncio.Event()
        self._has_campaign = asyncio.Event()
        self._earlier_campaign: str | None = None
        self._client = client
        self._recorder = recorder
        self._campaign = campaign
        self._plan = plan
        self._name = campaign.name if names_campaign else None

    async def run(self, operator: RacingOperator | None) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(_repeat_operation(self._poll_status, STATUS_INTERVAL_S))
            tasks.create_task(_repeat_operation(self._publish_earlier_campaign, PUBLISH_INTERVAL_S))
            await self._has_campaign.wait()
            if operator:
                tasks.create_task(_repeat_operation(operator.resolve_failures, FAILURES_INTERVAL_S))
                tasks.create_task(_repeat_operation(operator.run_step, STATUS_INTERVAL_S))
            if self._name == CONCURRENT_CAMPAIGN:
                tasks.create_task(_repeat_operation(self._toggle_pause, PAUSE_INTERVAL_S))
            for operation, interval_s in (
                (partial(self._client.get_records, self._name), RECORDS_INTERVAL_S),
                (self._resubmit_campaign, SUBMIT_INTERVAL_S),
                (self._publish_release, PUBLISH_INTERVAL_S),
                (self._read_release, EXPORT_INTERVAL_S),
            ):
                tasks.create_task(_repeat_operation(operation, interval_s))

    async def _toggle_pause(self) -> None:
        """Any site's operator ends a pause, since the one that started it may be gone."""
        if (await self._client.get_status(self._name)).state == "paused":
            await self._client.commit_action(self._name, control.Resume(), create_reason())
        elif random.random() < PAUSE_RATE:
            await self._client.commit_action(self._name, control.Pause(), create_reason())

    async def _resubmit_campaign(self) -> None:
        ancestry = await read_ancestry(self._client, self._campaign, supersedes=False)
        # The first submission may have been from another directory, whose files the plan lists.
        (submitted, *_) = (await self._client.get_outline(self._campaign.name)).pipelines
        pipeline = msgspec.structs.replace(self._plan.pipeline, submitted_files=submitted.submitted_files)
        pipeline = adopt_digest_forms(pipeline, [submitted], self._client.get_record_key())
        await self._client.submit_campaign(self._campaign, replace(self._plan, pipeline=pipeline), ancestry)

    async def _poll_status(self) -> None:
        name = (await self._client.get_status(self._name, timeout_s=STATUS_TIMEOUT_S)).campaign
        if name == self._campaign.name:
            self._has_campaign.set()
        else:
            self._earlier_campaign = name

    async def _publish_earlier_campaign(self) -> None:
        if self._earlier_campaign:
            status = await self._client.get_status(self._earlier_campaign)
            # With reuse, it may be complete before it is superseded or cancelled.
            if not self._campaign.reuse_from or status.state in CLOSED_STATES:
                await publish_release(self._client, self._earlier_campaign)

    async def _publish_release(self) -> None:
        try:
            await publish_release(self._client, self._name)
        except ReleaseRefusedError as error:
            if error.is_permanent:
                self._recorder.append_event("permanent_refusal", campaign=self._name, reasons=error.reasons)

    async def _read_release(self) -> None:
        started_at, root_digest, message = time.monotonic(), None, None
        with tempfile.TemporaryDirectory(prefix="skyledger-reader-") as parent:
            directory = Path(parent, "release")
            try:
                root_digest = (await export_release(self._client, directory, self._name)).root_digest
            except SkyledgerError as error:
                message = str(error)
            tree_digest = await asyncio.to_thread(hash_tree, directory) if directory.exists() else None
        self._recorder.append_event(
            "export", campaign=self._name, release=root_digest, tree_digest=tree_digest, error=message
        )
        if root_digest:
            self.has_exported.set()
            await asyncio.sleep(EXPORT_IDLE_RATIO * (time.monotonic() - started_at))


async def _repeat_operation(operation: Callable[[], Awaitable[object]], interval_s: float) -> None:
    while True:
        with contextlib.suppress(SkyledgerError):  # The checker judges the recorded failure.
            await operation()
        await asyncio.sleep(interval_s)


@contextlib.asynccontextmanager
async def open_observer(
    history_directory: Path,
    cluster_path: Path,
    site: str,
    campaign: CampaignConfig,
    plan: Plan,
    operator_seed: int | None,
    names_campaign: bool = False,
) -> AsyncIterator[Observer]:
    """Yield a running observer. With an `operator_seed` it also issues random commands.

    Without `names_campaign`, its queries concern the site's default campaign.
    """
    cluster, identity = load_cluster(cluster_path), Identity(site, Role.OPERATOR)
    with contextlib.closing(
        create_site_recorder(history_directory, cluster, site, Role.OPERATOR)
    ) as recorder:
        recorder.append_event(
            "settings", readable_sites=read_readable_sites(campaign), link_caps=_list_link_caps(cluster)
        )
        async with (
            open_network(
                cluster, cluster_path.parent, identity, f"{site}-operator-{campaign.name}"
            ) as network,
            open_background_tasks() as start_task,
        ):
            client = OperatorClient(RecordingNetwork(network, recorder), cluster)
            observer = Observer(client, recorder, campaign, plan, names_campaign)
            operator = None
            if operator_seed is not None:
                runner = CommandRunner(history_directory, cluster_path, site)
                operator = RacingOperator(client, runner, campaign, plan, operator_seed)
            start_task(observer.run(operator))
            yield observer


def _list_link_caps(cluster: ClusterConfig) -> list[tuple[str, str, float]]:
    """The lower of two sites' caps applies to both directions."""
    return [
        (site, peer, min(caps))
        for site, peer in itertools.combinations(cluster.sites, 2)
        if (caps := {cluster.get_link_cap(site, peer), cluster.get_link_cap(peer, site)} - {None})
    ]


def build_pinned_plan(campaign: CampaignConfig, directory: str | Path) -> Plan:
    """Return the plan that `submit` builds."""
    plan = build_plan(campaign)
    return replace(plan, pipeline=pin_pipeline(plan.pipeline, directory))


def observe_campaign(
    history_directory: Path,
    campaign_path: Path,
    cluster_path: ClusterOption,
    site: Annotated[str, typer.Option()],
    operator_seed: Annotated[int | None, typer.Option(help="Also issue random commands.")] = None,
) -> None:
    """Wait for the campaign, then poll, resubmit, publish and export it. Exit after the first export."""
    campaign = load_campaign(campaign_path)
    plan = build_pinned_plan(campaign, campaign_path.parent)

    async def wait_for_export() -> None:
        async with open_observer(
            history_directory, cluster_path, site, campaign, plan, operator_seed
        ) as observer:
            await observer.has_exported.wait()

    run_coroutine(wait_for_export())
    print(f"{site} exported the release")


if __name__ == "__main__":
    typer.run(observe_campaign)
