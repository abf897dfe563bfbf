"""Stores the software records that completions name, within the site's limit on their number (R18)."""

from cachetools import LRUCache

from skyledger.protocol.files import NO_BLOCK, FileKind, FileRef
from skyledger.protocol.software import RecordDetail
from skyledger.protocol.work import StoreGeneration
from skyledger.software.recent import RecentSet
from skyledger.software.records import MAX_RECORD_COUNT, Record, build_overflow_record
from skyledger.system.disk import Buffer

MAX_REMEMBERED_UPLOADS = 256
MAX_REMEMBERED_NAMES = 200_000
_OVERFLOW_CAUSE = f"the site has over {MAX_RECORD_COUNT:,} distinct records of the stage"


def describe_record_file(campaign: str, record: Record) -> FileRef:
    return FileRef(
        campaign, NO_BLOCK, 0, FileKind.DOCUMENT, bytes.fromhex(record.digest), len(record.encode())
    )


class RecordReducer:
    """A summary keeps the files that several jobs have read, such as a flat field, for the release."""

    def __init__(self) -> None:
        self._digests = RecentSet[str](MAX_RECORD_COUNT)
        self._names: set[str] = set()
        self._repeated_names: set[str] = set()

    def add_record(self, record: Record) -> None:
        if record.digest not in self._digests:
            names = {name for aspect, name in record.facts if aspect == "content"}
            self._repeated_names |= names & self._names
            if len(self._names) > MAX_REMEMBERED_NAMES:
                self._names, self._repeated_names = set(), self._repeated_names & names
            self._names |= names
        self._digests.add(record.digest)

    def reduce_record(self, record: Record, detail: RecordDetail) -> Record:
        if detail == RecordDetail.NONE:
            return build_overflow_record(_OVERFLOW_CAUSE)
        is_summary = detail == RecordDetail.SUMMARY
        return record.summarize(_OVERFLOW_CAUSE, self._repeated_names) if is_summary else record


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
