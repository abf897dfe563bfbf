"""The ledger's facts. The ledger's replicas and each site's copy are all instances of `Ledger`."""

import bisect
import itertools
from collections import Counter, defaultdict
from dataclasses import dataclass

from skyledger.protocol.files import FileRef
from skyledger.protocol.ledger import CampaignDelta, CampaignHeader, LedgerDelta
from skyledger.protocol.records import BlockRecord, CampaignSpec, MoveReason, OwnershipEvent


@dataclass(slots=True)
class SiteTotals:
    image_job_count: int = 0
    patch_job_count: int = 0
    accepted_image_job_count: int = 0
    accepted_patch_job_count: int = 0

    @property
    def job_count(self) -> int:
        return self.image_job_count + self.patch_job_count

    @property
    def accepted_job_count(self) -> int:
        return self.accepted_image_job_count + self.accepted_patch_job_count


class Campaign:
    """One campaign's records, with running totals and an index by the sequence of the last change."""

    def __init__(self, spec: CampaignSpec, sequence: int) -> None:
        self.spec = spec
        self.name = spec.name
        self.graph = spec.graph
        self.header = CampaignHeader()
        self.records: dict[int, BlockRecord] = {}
        self.history: list[OwnershipEvent] = []
        self.totals: defaultdict[str, SiteTotals] = defaultdict(SiteTotals)
        self.moved_job_counts: Counter[MoveReason] = Counter()
        self.output_row_count = 0
        self.catalog_row_count = 0
        self._creation_sequence = sequence
        self._block_sequences: dict[int, int] = {}  # In ascending order of sequence.
        self._history_sequences: list[int] = []

    @property
    def is_complete(self) -> bool:
        return all(totals.accepted_job_count == totals.job_count for totals in self.totals.values())

    @property
    def ownership_sequence(self) -> int:
        """The sequence from which a copy of the ledger has the current owners."""
        return self._history_sequences[-1] if self.history else self._creation_sequence

    def is_revoked(self, file: FileRef) -> bool:
        return file.epoch < self.records[file.block].epoch

    def list_unaccepted_readers(self, block: int) -> list[int]:
        return [reader for reader in self.graph.readers[block] if self.records[reader].seal is None]

    def list_documents(self) -> list[FileRef]:
        release = self.header.release
        return [self.spec.plan, *(release.documents.values() if release else ())]

    def list_shards(self, site: str) -> list[int]:
        return [shard for shard in range(self.graph.shard_count) if self.records[shard].owner == site]

    def list_unaccepted_blocks(self, site: str) -> list[int]:
        records = self.records.values()
        return sorted(record.block for record in records if record.owner == site and record.seal is None)

    def list_changed_records(self, base_sequence: int) -> list[BlockRecord]:
        changes = reversed(self._block_sequences.items())
        recent = itertools.takewhile(lambda change: change[1] > base_sequence, changes)
        return [self.records[block] for block, _ in recent][::-1]

    def put_record(self, record: BlockRecord, sequence: int) -> None:
        if (previous := self.records.get(record.block)) is not None:
            self._add_to_totals(previous, -1)
            del self._block_sequences[record.block]
        self._add_to_totals(record, 1)
        self.records[record.block] = record
        self._block_sequences[record.block] = sequence

    def append_event(self, event: OwnershipEvent, sequence: int) -> None:
        self.history.append(event)
        self._history_sequences.append(sequence)
        self.moved_job_counts[event.reason] += sum(self.graph.job_counts[item.block] for item in event.blocks)

    def build_delta(self, base_sequence: int) -> CampaignDelta:
        offset = bisect.bisect_right(self._history_sequences, base_sequence)
        spec = self.spec if self._creation_sequence > base_sequence else None
        records = self.list_changed_records(base_sequence)
        return CampaignDelta(self.name, spec, self.header, records, offset, self.history[offset:])

    def apply_delta(self, delta: CampaignDelta, sequence: int) -> None:
        self.header = delta.header
        for record in delta.blocks:
            self.put_record(record, sequence)
        for event in delta.history[len(self.history) - delta.history_offset :]:
            self.append_event(event, sequence)

    def _add_to_totals(self, record: BlockRecord, sign: int) -> None:
        totals = self.totals[record.owner]
        job_count = sign * self.graph.job_counts[record.block]
        accepted_job_count = job_count if record.seal else 0
        if self.graph.is_patch_block(record.block):
            totals.patch_job_count += job_count
            totals.accepted_patch_job_count += accepted_job_count
        else:
            totals.image_job_count += job_count
            totals.accepted_image_job_count += accepted_job_count
        if record.seal:
            self.output_row_count += sign * record.seal.output_row_count
            self.catalog_row_count += sign * record.seal.catalog_row_count


class Ledger:
    """The facts as of `sequence`, an index in the ledger's log."""

    def __init__(self) -> None:
        self.sequence = 0
        self.fenced_sites: tuple[str, ...] = ()
        self.campaigns: dict[str, Campaign] = {}

    @property
    def latest_campaign(self) -> Campaign | None:
        """The only campaign that can be unpublished."""
        return next(reversed(self.campaigns.values()), None)

    def build_delta(self, base_sequence: int) -> LedgerDelta:
        campaigns = [campaign.build_delta(base_sequence) for campaign in self.campaigns.values()]
        return LedgerDelta(base_sequence, self.sequence, self.fenced_sites, campaigns)

    def can_apply(self, delta: LedgerDelta) -> bool:
        return delta.base_sequence <= self.sequence < delta.sequence

    def apply_delta(self, delta: LedgerDelta) -> None:
        self.sequence = delta.sequence
        self.fenced_sites = delta.fenced_sites
        for change in delta.campaigns:
            if change.spec is not None and change.name not in self.campaigns:
                self.campaigns[change.name] = Campaign(change.spec, delta.sequence)
            self.campaigns[change.name].apply_delta(change, delta.sequence)
