"""What every storage backend provides (R16). `tests/blobs/test_contract.py` runs it on each.

Calls block, and may come from several threads. Keys are relative paths with "/". Failures are `OSError`s, of
which only `FileNotFoundError` says that a key is absent. A call that fails may still have taken effect.
"""

from collections.abc import Iterable
from typing import Protocol, runtime_checkable

from skyledger.system.disk import Buffer

DELETION_LIFETIME_S = 10


class ThrottledError(OSError):
    """The storage asks for fewer requests. That says nothing about a blob, or about the storage's health."""


class Blob(Protocol):
    def read(self, offset: int, size: int) -> bytes:
        """Return `size` bytes, or fewer at the end of the blob."""

    def get_size(self) -> int: ...

    def close(self) -> None: ...


class BlobStore(Protocol):
    cache_lifetime_s: float  # How long another machine's write may stay invisible.

    def put_blob(self, key: str, parts: Iterable[Buffer], size: int) -> None:
        """Atomically and durably set `key` to the concatenated `parts`, which have `size` bytes."""

    def open_blob(self, key: str) -> Blob: ...

    def has_blob(self, key: str) -> bool:
        """Return whether `key` exists now, whatever this machine has cached. It may write to the storage."""

    def sync_blobs(self, keys: Iterable[str]) -> None:
        """Make visible blobs durable. Their `put_blob` may still be running, or may have crashed."""

    def delete_blob(self, key: str) -> None:
        """Delete `key` if it exists."""

    def delete_old_versions(self, key: str) -> None:
        """Free the earlier contents of `key`, if the backend keeps them."""

    def get_free_bytes(self) -> int | None:
        """Return None if the backend reports no limit."""

    def list_names(self, directory: str) -> list[str]:
        """Return the sorted names of the blobs and directories in `directory`, or none if it is absent."""


@runtime_checkable
class ExpiringDeletions(Protocol):
    """What a backend without renames provides instead, so that a delayed deletion has no effect (R16.3)."""

    def fetch_deadline(self, key: str) -> float:
        """Return the server's time plus `DELETION_LIFETIME_S`. `key` need not exist."""

    def delete_blob(self, key: str, deadline: float | None = None) -> None:
        """Raises `PermissionError` if the server receives the request after `deadline` on its own clock."""
