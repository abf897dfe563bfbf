"""Time as the event loop sees it, so that a simulated loop controls every timeout."""

import asyncio
import contextlib


def get_time() -> float:
    """Return monotonic seconds."""
    return asyncio.get_running_loop().time()


async def wait_for_event(event: asyncio.Event, timeout_s: float | None) -> None:
    """Wait until `event` is set or `timeout_s` has passed, then clear it."""
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(timeout_s):
            await event.wait()
    event.clear()
