"""Blocking operations on files that are not complete, verified and durable yet."""

import hashlib
from collections.abc import Iterable, Sequence
from contextlib import ExitStack, closing, suppress

from pyroaring import BitMap

from skyledger.net.rpc import ErrorCode, RpcError
from skyledger.protocol.files import FileRef
from skyledger.protocol.store import Piece
from skyledger.store.container import count_chunks, encode_prefix, open_container
from skyledger.store.layout import (
    PARTIAL_DIRECTORY,
    TEMPORARY_DIRECTORY,
    create_directories,
    format_partial_path,
    list_files,
)
from skyledger.system.disk import Disk

PROBE_BYTES = 1 << 20
MAX_PROBE_BYTES = 32 << 20
MAX_OPEN_FILES = 16


class StagingArea:
    def __init__(self, disk: Disk, *, syncs_files: bool) -> None:
        """`syncs_files` is false if a commit copies the files elsewhere."""
        self._disk = disk
        self._syncs_files = syncs_files

    def prepare_directories(self) -> None:
        create_directories(self._disk)
        for name in self._disk.list_directory(TEMPORARY_DIRECTORY):
            self._disk.remove_file(f"{TEMPORARY_DIRECTORY}/{name}")

    def write_files(self, items: Sequence[tuple[Piece, str]]) -> None:
        """Verify and write pieces that are whole files, each to its path."""
        for piece, path in items:
            verify_piece(piece)
            with open_container(self._disk, path, piece.file, create=True) as container:
                container.write_chunks(0, piece.data)
                if self._syncs_files:
                    container.handle.sync()

    def write_small_files(self, items: Sequence[tuple[Piece, str]]) -> None:
        """Write verified whole files to their paths. They share the first fsync's commit of the journal."""
        for start in range(0, len(items), MAX_OPEN_FILES):
            with ExitStack() as stack:
                handles = []
                for piece, path in items[start : start + MAX_OPEN_FILES]:
                    handles.append(
                        handle := stack.enter_context(closing(self._disk.open_file(path, create=True)))
                    )
                    handle.write(0, encode_prefix(piece.file, piece.data) + piece.data)
                if self._syncs_files:
                    for handle in handles[1:]:
                        handle.evict_cache()  # Starts the writeback without waiting for it.
                    for handle in handles:
                        handle.sync()

    def list_partial_files(self) -> list[FileRef]:
        return list_files(self._disk, PARTIAL_DIRECTORY)

    def find_missing_chunks(self, file: FileRef) -> BitMap:
        """Checksums identify the chunks that survived a crash, so partial files need no fsync."""
        with suppress(OSError), open_container(self._disk, format_partial_path(file), file) as container:
            return BitMap(container.iterate_missing_chunks())
        return BitMap(range(count_chunks(file.size)))

    def write_piece(self, piece: Piece) -> None:
        with open_container(
            self._disk, format_partial_path(piece.file), piece.file, create=True
        ) as container:
            container.write_chunks(piece.offset, piece.data)

    def finish_partial_file(self, file: FileRef) -> None:
        with open_container(self._disk, format_partial_path(file), file) as container:
            container.verify_header()
            _verify_digest(file, container.compute_digest())
            if self._syncs_files:
                container.handle.sync()

    def remove_paths(self, paths: Iterable[str]) -> None:
        for path in paths:
            with suppress(OSError):  # The next start finds whatever remains.
                self._disk.remove_file(path)

    def probe_disk(self, size: int) -> bool:
        """Return whether `size` more bytes and a margin fit. Only a write detects a quota."""
        path = f"{TEMPORARY_DIRECTORY}/probe"
        try:
            if (free_bytes := self._disk.get_free_bytes()) is not None and free_bytes < size:
                return False
            for directory in (PARTIAL_DIRECTORY, TEMPORARY_DIRECTORY):
                self._disk.make_directory(directory)
            with closing(self._disk.open_file(path, create=True)) as handle:
                handle.write(0, bytes(min(size + PROBE_BYTES, MAX_PROBE_BYTES)))
                handle.sync()
        except OSError:
            return False
        finally:
            self.remove_paths([path])
        return True


def verify_piece(piece: Piece) -> None:
    """`piece` is a whole file."""
    _verify_digest(piece.file, hashlib.sha256(piece.data).digest())


def _verify_digest(file: FileRef, digest: bytes) -> None:
    if digest != file.digest:
        raise RpcError(ErrorCode.INVALID, f"the bytes sent for {file} have digest {digest.hex()[:16]}")
