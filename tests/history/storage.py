"""Gives a run one site on each storage backend, and injects faults into the storage."""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator, Iterator
from pathlib import Path
from random import Random
from typing import NamedTuple

from msgspec.structs import replace

from skyledger.config.cluster import Role
from skyledger.config.scenario import Scenario
from skyledger.testbed.cluster import Testbed
from tests.blobs.gateway import Gateway, S3Fault, open_gateway
from tests.blobs.seaweedfs import BUCKET, run_seaweedfs, use_s3_endpoint
from tests.history.mark import Phase, mark_fault
from tests.history.schedule import LAST_TRIGGER_S, MAX_DURATION_S

S3_URL = f"s3://{BUCKET}/history"
LONG_DURATION_S = 60.0
LONG_FAULT_RATE = 0.1

logger = logging.getLogger(__name__)


class StorageFault(NamedTuple):
    site: str
    s3_fault: S3Fault | None  # None unmounts a shared filesystem.
    at_s: float
    duration_s: float


def assign_backends(scenario: Scenario, shared_site: str, s3_site: str) -> Scenario:
    return replace(
        scenario, testbed=replace(scenario.testbed, storage={shared_site: "shared", s3_site: S3_URL})
    )


def draw_storage(seed: int, scenario: Scenario) -> tuple[Scenario, tuple[StorageFault, ...]]:
    random = Random(f"storage-{seed}")
    shared_site, s3_site = random.sample(scenario.sites, 2)

    def draw_fault(site: str, s3_fault: S3Fault | None) -> StorageFault:
        duration_s = (
            LONG_DURATION_S if random.random() < LONG_FAULT_RATE else random.uniform(1, MAX_DURATION_S)
        )
        return StorageFault(site, s3_fault, round(random.uniform(0, LAST_TRIGGER_S), 1), round(duration_s, 1))

    s3_faults = [draw_fault(s3_site, fault) for fault in random.sample(list(S3Fault), 3)]
    return assign_backends(scenario, shared_site, s3_site), (draw_fault(shared_site, None), *s3_faults)


@contextlib.asynccontextmanager
async def serve_s3(scenario: Scenario, directory: Path) -> AsyncIterator[Gateway | None]:
    if S3_URL not in scenario.testbed.storage.values():
        yield None
        return
    with run_seaweedfs(directory) as address:
        async with open_gateway(address) as gateway:
            with use_s3_endpoint(gateway.address):
                yield gateway


async def inject_storage_fault(
    testbed: Testbed, gateway: Gateway, history_directory: Path, fault: StorageFault
) -> None:
    """The checker sees it as a fault of all of the site's stores, which justifies no loss."""
    await asyncio.sleep(fault.at_s)
    action = f"s3_{fault.s3_fault.name.lower()}" if fault.s3_fault else "unmount"
    fault_id, store_count = f"{action}-{fault.at_s}", testbed.scenario.testbed.store_nodes
    mark_fault(history_directory, fault_id, Phase.BEGIN, action, fault.site, None, Role.STORE, store_count)
    directory = testbed.paths.get_shared_storage(fault.site)
    with gateway.inject_fault(fault.s3_fault) if fault.s3_fault else _hide_contents(directory):
        logger.info("storage fault started: %s", fault)
        mark_fault(history_directory, fault_id, Phase.ACTIVE)
        await asyncio.sleep(fault.duration_s)
        mark_fault(history_directory, fault_id, Phase.END)


@contextlib.contextmanager
def _hide_contents(directory: Path) -> Iterator[None]:
    """Leave an empty, writable mount point. Whatever is written there is hidden by the next mount."""
    hidden = directory.with_suffix(".unmounted")
    with contextlib.suppress(FileNotFoundError):  # The site may have been destroyed.
        directory.rename(hidden)
        directory.mkdir()
    try:
        yield
    finally:
        with contextlib.suppress(FileNotFoundError):
            directory.rename(directory.with_suffix(".mount-point"))
            hidden.rename(directory)
