"""HTTP responses for immutable files: validators and byte ranges (RFC 9110)."""

import logging

from aiohttp import hdrs, web

from skyledger.release.serve.catalog import CatalogFile
from skyledger.system.errors import SkyledgerError

logger = logging.getLogger(__name__)

CHUNK_BYTES = 1 << 20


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
    if request.method == hdrs.METH_HEAD:
        return response
    try:
        for offset in range(start, stop, CHUNK_BYTES):
            chunk = await file.read_range(offset, min(CHUNK_BYTES, stop - offset))
            await response.prepare(request)  # After the first read, so that its failure gets an error status.
            await response.write(chunk)
    except ConnectionError:
        response.force_close()
    except SkyledgerError as error:
        if not response.prepared:
            raise
        logger.warning("aborting the response to %s: %s", request.path, error, extra={"path": request.path})
        response.force_close()  # The client sees fewer bytes than Content-Length.
    return response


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
