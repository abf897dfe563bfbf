"""Loads a plan through a cache directory, so that repeated commands do not download or decode it."""

import asyncio
import logging
import os
import tempfile
from typing import Protocol

import msgspec

from skyledger.client.operator import OperatorClient
from skyledger.plan.mapped import read_mapped_plan, write_mapped_plan
from skyledger.plan.plan import Plan, decode_plan
from skyledger.protocol.files import FileRef
from skyledger.system.directories import get_cache_directory

logger = logging.getLogger(__name__)

MAX_CACHED_PLANS = 8


class PlanOwner(Protocol):
    """A `CampaignSpec`, or any other message that names a plan."""

    @property
    def plan(self) -> FileRef: ...


async def load_plan(client: OperatorClient, spec: PlanOwner) -> Plan:
    plan = await asyncio.to_thread(_read_cached_plan, spec.plan.digest)
    if plan is None:
        plan = await read_plan(client, spec)
        await asyncio.to_thread(_write_cached_plan, spec.plan.digest, plan)
    return plan


async def read_plan(client: OperatorClient, spec: PlanOwner) -> Plan:
    """Read the stored plan, and not a cached copy."""
    contents = await client.stores.read_file(spec.plan, list(client.cluster.sites))
    return await asyncio.to_thread(decode_plan, contents)


def _read_cached_plan(digest: bytes) -> Plan | None:
    try:
        return read_mapped_plan(get_cache_directory() / digest.hex())
    except (OSError, ValueError, msgspec.DecodeError):
        return None


def _write_cached_plan(digest: bytes, plan: Plan) -> None:
    directory = get_cache_directory()
    try:
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        with tempfile.NamedTemporaryFile(dir=directory, delete=False) as file:
            write_mapped_plan(plan, file)
        os.replace(file.name, directory / digest.hex())
        for path in sorted(directory.iterdir(), key=os.path.getmtime)[:-MAX_CACHED_PLANS]:
            path.unlink()
    except OSError as error:
        logger.debug("cannot cache the plan in %s: %s", directory, error)
