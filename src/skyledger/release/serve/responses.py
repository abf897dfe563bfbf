"""HTTP responses for immutable files: validators and byte ranges (RFC 9110)."""

import asyncio
import contextlib
import fcntl
import logging
import sys
import termios
from collections.abc import AsyncGenerator, Iterable

from aiohttp import hdrs, web

from skyledger.release.serve.catalog import CatalogFile
from skyledger.system.disk import Buffer
from skyledger.system.errors import SkyledgerError

logger = logging.getLogger(__name__)

CHUNK_BYTES = 1 << 20
MIN_CHUNK_BYTES = 1 << 15
MAX_BUFFERED_BYTES = 16 << 20  # Shared by all downloads, so their chunks shrink as their number grows.
STALL_TIMEOUT_S = 30.0  # For a client to read `MIN_CHUNK_BYTES`.

_active_downloads: set[object] = set()


def build_cache_headers(etag: str) -> dict[str, str]:
    """Caches must revalidate: a URL names a campaign, and a rerun under that name is another release."""
    return {hdrs.ETAG: f'"{etag}"', hdrs.CACHE_CONTROL: "no-cache"}


def check_preconditions(request: web.Request, etag: str) -> None:
    if request.if_match and not any(tag.value in (etag, "*") and not tag.is_weak for tag in request.if_match):
        raise web.HTTPPreconditionFailed
    if any(tag.value in (etag, "*") for tag in request.if_none_match or ()):
        raise web.HTTPNotModified(headers=build_cache_headers(etag))


async def stream_file(
    request: web.Request, file: CatalogFile, etag: str, content_type: str
) -> web.StreamResponse:
    """Answer a GET or HEAD request, holding one chunk in memory at a time."""
    check_preconditions(request, etag)
    headers = {hdrs.ACCEPT_RANGES: "bytes", hdrs.CONTENT_TYPE: content_type, **build_cache_headers(etag)}
    response = web.StreamResponse(headers=headers)
    start, stop = 0, file.size
    if byte_range := _select_range(request, file.size, etag):
        start, stop = byte_range
        response.set_status(web.HTTPPartialContent.status_code)
        response.headers[hdrs.CONTENT_RANGE] = f"bytes {start}-{stop - 1}/{file.size}"
    response.content_length = stop - start
    return await send_chunks(request, response, iterate_file(file, start, stop))


async def iterate_file(file: CatalogFile, offset: int, stop: int) -> AsyncGenerator[Buffer, None]:
    _active_downloads.add(download := object())
    try:
        while offset < stop:
            share = max(MIN_CHUNK_BYTES, MAX_BUFFERED_BYTES // len(_active_downloads))
            size = min(CHUNK_BYTES, share, stop - offset)
            yield await file.read_range(offset, size)
            offset += size
    finally:
        _active_downloads.remove(download)


async def iterate_chunks(parts: Iterable[bytes]) -> AsyncGenerator[Buffer, None]:
    """Join small parts, and let other requests run between large ones."""
    pending = b""
    for part in parts:
        if len(pending := pending + part) >= MIN_CHUNK_BYTES:
            yield pending
            pending = b""
            await asyncio.sleep(0)
    yield pending


async def send_chunks(
    request: web.Request, response: web.StreamResponse, chunks: AsyncGenerator[Buffer, None]
) -> web.StreamResponse:
    """Send the body, and drop a client that stops reading: it would keep its request slot forever."""
    if request.method == hdrs.METH_HEAD:
        return response
    try:
        async with contextlib.aclosing(chunks):
            async for chunk in chunks:
                await response.prepare(request)  # After the first read, whose failure gets an error status.
                for offset in range(0, len(chunk), MIN_CHUNK_BYTES):
                    await _write_piece(
                        request, response, memoryview(chunk)[offset : offset + MIN_CHUNK_BYTES]
                    )
    except ConnectionError:
        _abort_connection(request)
    except SkyledgerError as error:
        if not response.prepared:
            raise
        logger.warning("aborting the response to %s: %s", request.path, error, extra={"path": request.path})
        _abort_connection(request)  # The client sees an incomplete body.
    return response


async def _write_piece(request: web.Request, response: web.StreamResponse, piece: memoryview) -> None:
    """A write resumes only once megabytes have left the socket, so its duration does not show a stall."""

    def check_progress(previous_count: int) -> None:
        if previous_count - (count := _count_undelivered_bytes(request)) < MIN_CHUNK_BYTES:
            _abort_connection(request)
        else:
            timers.append(loop.call_later(STALL_TIMEOUT_S, check_progress, count))

    loop = asyncio.get_running_loop()
    first_count = _count_undelivered_bytes(request) + len(piece)
    timers = [loop.call_later(STALL_TIMEOUT_S, check_progress, first_count)]
    try:
        await response.write(piece)
    finally:
        timers[-1].cancel()


def _count_undelivered_bytes(request: web.Request) -> int:
    if (transport := request.transport) is None or transport.is_closing():
        return 0
    count = fcntl.ioctl(transport.get_extra_info("socket").fileno(), termios.TIOCOUTQ, bytes(4))
    return transport.get_write_buffer_size() + int.from_bytes(count, sys.byteorder)


def _abort_connection(request: web.Request) -> None:
    if request.transport is not None:
        request.transport.abort()


def _select_range(request: web.Request, size: int, etag: str) -> tuple[int, int] | None:
    """Return None for the whole file, which is a valid answer to a malformed or multiple range."""
    if hdrs.RANGE not in request.headers or request.headers.get(hdrs.IF_RANGE, f'"{etag}"') != f'"{etag}"':
        return None
    try:
        start, stop, _ = request.http_range.indices(size)
    except ValueError:
        return None
    if start >= stop:
        raise web.HTTPRequestRangeNotSatisfiable(headers={hdrs.CONTENT_RANGE: f"bytes */{size}"})
    return start, stop
