"""Stores the software records that completions name, within the site's limit on their number (R18)."""

from cachetools import LRUCache

from skyledger.protocol.files import NO_BLOCK, FileKind, FileRef
from skyledger.protocol.software import RecordDetail
from skyledger.protocol.work import StoreGeneration
from skyledger.software.records import MAX_RECORD_COUNT, Record, build_overflow_record
from skyledger.system.disk import Buffer

MAX_REMEMBERED_UPLOADS = 256
_OVERFLOW_CAUSE = f"the site has over {MAX_RECORD_COUNT:,} distinct records of the stage"


def describe_record_file(campaign: str, record: Record) -> FileRef:
    return FileRef(
        campaign, NO_BLOCK, 0, FileKind.DOCUMENT, bytes.fromhex(record.digest), len(record.encode())
    )


def reduce_record(record: Record, detail: RecordDetail) -> Record:
    if detail == RecordDetail.NONE:
        return build_overflow_record(_OVERFLOW_CAUSE)
    return record.summarize(_OVERFLOW_CAUSE) if detail == RecordDetail.SUMMARY else record


class RecordUploads:
    """An upload counts until the stores change. Until a completion names a record, nobody repairs it."""

    def __init__(self, campaign: str) -> None:
        self._campaign = campaign
        self._generations: LRUCache[str, StoreGeneration | None] = LRUCache(MAX_REMEMBERED_UPLOADS)

    def list_uploads(
        self, record: Record | None, generation: StoreGeneration | None
    ) -> list[tuple[FileRef, Buffer]]:
        if record is None or (generation and self._generations.get(record.digest) == generation):
            return []
        return [(describe_record_file(self._campaign, record), record.encode())]

    def confirm_upload(self, record: Record | None, generation: StoreGeneration | None) -> None:
        """`generation` was known before the upload. None makes the next completion repeat the upload."""
        if record:
            self._generations[record.digest] = generation
