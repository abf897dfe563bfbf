"""Keeps a reply's body in an unlinked temporary file, so that it is complete before a byte is sent."""

import asyncio
import contextlib
import hashlib
import os
import tempfile
import weakref
from collections.abc import AsyncGenerator

from skyledger.release.serve.catalog import CatalogFile
from skyledger.system.disk import Buffer
from skyledger.system.errors import SkyledgerError


async def spool_contents(contents: Buffer) -> CatalogFile:
    async def iterate_contents() -> AsyncGenerator[Buffer, None]:
        yield contents

    return await spool_chunks(iterate_contents())


async def spool_chunks(chunks: AsyncGenerator[Buffer, None]) -> CatalogFile:
    def write_chunk(chunk: Buffer) -> None:
        file.write(chunk)
        file.flush()
        file_hash.update(chunk)

    async def read_range(offset: int, size: int) -> bytes:
        return await asyncio.to_thread(os.pread, descriptor, size, offset)

    file_hash = hashlib.sha256()
    try:
        with tempfile.TemporaryFile() as file:
            async with contextlib.aclosing(chunks):
                async for chunk in chunks:
                    await asyncio.to_thread(write_chunk, chunk)
            file_size, descriptor = file.tell(), os.dup(file.fileno())
    except OSError as error:
        raise SkyledgerError(f"cannot write a temporary file: {error.strerror}") from error
    weakref.finalize(read_range, os.close, descriptor)  # A download may outlive the cache entry.
    return CatalogFile(file_size, read_range, file_hash.digest())
