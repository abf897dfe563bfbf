"""Loads a campaign's plan through a cache directory, so that repeated commands do not download it."""

import asyncio
import hashlib
import logging
import os
import tempfile
from pathlib import Path
from typing import Protocol

from skyledger.client.operator import OperatorClient
from skyledger.plan.plan import Plan, decode_plan
from skyledger.protocol.files import FileRef

logger = logging.getLogger(__name__)

MAX_CACHED_PLANS = 16


class PlanOwner(Protocol):
    """A `CampaignSpec`, or any other message that names a plan."""

    @property
    def plan(self) -> FileRef: ...


async def load_plan(client: OperatorClient, spec: PlanOwner) -> Plan:
    contents = await asyncio.to_thread(_read_cached_plan, spec.plan.digest)
    if contents is None:
        contents = await client.stores.read_file(spec.plan, list(client.cluster.sites))
        await asyncio.to_thread(_write_cached_plan, spec.plan.digest, contents)
    return await asyncio.to_thread(decode_plan, contents)


def get_cache_directory() -> Path:
    user_directory = os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache")
    return Path(os.environ.get("SKYLEDGER_CACHE") or f"{user_directory}/skyledger", "plans")


def _read_cached_plan(digest: bytes) -> bytes | None:
    try:
        contents = (get_cache_directory() / digest.hex()).read_bytes()
    except OSError:
        return None
    return contents if hashlib.sha256(contents).digest() == digest else None


def _write_cached_plan(digest: bytes, contents: bytes) -> None:
    directory = get_cache_directory()
    try:
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        with tempfile.NamedTemporaryFile(dir=directory, delete=False) as file:
            file.write(contents)
        os.replace(file.name, directory / digest.hex())
        for path in sorted(directory.iterdir(), key=os.path.getmtime)[:-MAX_CACHED_PLANS]:
            path.unlink()
    except OSError as error:
        logger.debug("cannot cache the plan in %s: %s", directory, error)
