"""The ledger's facts about one campaign."""

import bisect
import itertools
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field

from pyroaring import BitMap

from skyledger.ledger.results import ResultTotals
from skyledger.plan.phases import Phase, list_phases
from skyledger.protocol import control
from skyledger.protocol.control import AuditRecord
from skyledger.protocol.files import FileRef
from skyledger.protocol.ledger import CampaignDelta, CampaignHeader
from skyledger.protocol.operator import CampaignState
from skyledger.protocol.problems import Problem
from skyledger.protocol.records import BlockRecord, CampaignSpec, CatalogSchema, MoveReason, OwnershipEvent
from skyledger.protocol.sites import SiteReport
from skyledger.protocol.storage import BlockKey
from skyledger.protocol.work import hash_pipeline
from skyledger.specs.stages import Dimension


@dataclass(slots=True)
class SiteTotals:
    """Each count is by stage."""

    job_counts: Counter[str] = field(default_factory=Counter)
    accepted_job_counts: Counter[str] = field(default_factory=Counter)
    excluded_job_counts: Counter[str] = field(default_factory=Counter)  # Among the accepted jobs.

    @property
    def job_count(self) -> int:
        return self.job_counts.total()

    @property
    def accepted_job_count(self) -> int:
        return self.accepted_job_counts.total()

    @property
    def unaccepted_job_count(self) -> int:
        return self.job_count - self.accepted_job_count

    def count_unaccepted_jobs(self, stage_name: str) -> int:
        return self.job_counts[stage_name] - self.accepted_job_counts[stage_name]


class Campaign:
    """One campaign's records, with running totals and an index by the sequence of the last change."""

    def __init__(self, spec: CampaignSpec, sequence: int) -> None:
        self.spec = spec
        self.name = spec.name
        self.graph = spec.graph
        self.job_count = sum(spec.graph.job_counts)
        self.phases = list_phases(spec.graph)
        self.survey_blocks = BitMap(
            spec.graph.stage_blocks[stage.name].start
            for stage in spec.graph.stages
            if stage.dimension is Dimension.SURVEY
        )
        self.repeating_stages = [stage for stage in spec.graph.stages if stage.repeats]
        self.header = CampaignHeader()
        self.records: dict[int, BlockRecord] = {}
        self.history: list[OwnershipEvent] = []
        self.actions: list[AuditRecord] = []
        self.max_excluded_fraction = spec.policy.max_excluded_fraction
        self.share = spec.share
        self.unapproved_stages = [stage.name for stage in spec.graph.stages if stage.needs_approval]
        self.priority_shards = BitMap()
        self.is_paused = False
        self.awaits_supersession = False
        self.is_cancelled = False
        self.superseded_by: str | None = None
        self.prune_sequence = 0  # Set once the campaign is pruned.
        # By block of an earlier campaign: this campaign's blocks that were accepted with a pack of it.
        self.reusing_blocks: defaultdict[BlockKey, set[int]] = defaultdict(set)
        self.pipeline = spec.pipeline  # The version for jobs that are not yet done.
        self.pipelines = [spec.pipeline]
        self.pipeline_digest = hash_pipeline(spec.plan, spec.pipeline)
        self.pipeline_digests = {self.pipeline_digest}
        self.catalog_schema: CatalogSchema | None = None
        self.exclusions: dict[int, list[tuple[BitMap, str]]] = {}  # By block: disjoint jobs, and the reason.
        self.totals: defaultdict[str, SiteTotals] = defaultdict(SiteTotals)
        self.unaccepted_blocks: defaultdict[str, BitMap] = defaultdict(BitMap)  # By owner.
        self.owned_blocks: defaultdict[str, BitMap] = defaultdict(BitMap)  # Accepted or not.
        self.blocks_without_repeated_packs = BitMap()  # See `BlockRecord.drops_repeated_packs`.
        self.moved_job_counts: Counter[MoveReason] = Counter()
        self.accepted_blocks = BitMap()
        self.held_blocks: defaultdict[str, BitMap] = defaultdict(BitMap)  # By site in `BlockRecord.holders`.
        self.results = ResultTotals()
        # The sequence number of the last change that may have made a job runnable.
        self.work_sequence = sequence
        self.creation_sequence = sequence
        self._schema_sequence = 0
        self._block_sequences: dict[int, int] = {}  # In ascending order of sequence.
        self._history_sequences: list[int] = []
        self._action_sequences: list[int] = []
        self._readable_sites: dict[tuple[str, ...], tuple[str, ...]] = {}  # By the planned sites.
        self._unreadable_blocks: dict[str, BitMap] = {}
        self._excluded_blocks = BitMap()  # The blocks whose jobs are all in `exclusions`, or all inherit one.

    @property
    def closed_state(self) -> CampaignState | None:
        if self.header.release is not None:
            return "published"
        return "cancelled" if self.is_cancelled else "superseded" if self.superseded_by else None

    @property
    def is_closed(self) -> bool:
        return self.closed_state is not None

    @property
    def is_abandoned(self) -> bool:
        """Whether it is closed without a release."""
        return self.is_cancelled or self.superseded_by is not None

    @property
    def is_pruned(self) -> bool:
        return self.prune_sequence > 0

    @property
    def is_discarded(self) -> bool:
        """Whether its accepted blocks are revoked too."""
        return self.is_cancelled or (self.is_abandoned and self.is_pruned)

    @property
    def is_complete(self) -> bool:
        return all(totals.accepted_job_count == totals.job_count for totals in self.totals.values())

    @property
    def ownership_sequence(self) -> int:
        """The sequence from which a copy of the ledger has the current owners."""
        return self._history_sequences[-1] if self.history else self.creation_sequence

    def find_catalog_problem(self) -> Problem | None:
        if "catalog" not in self.spec.pipeline.catalog_stage.publish:
            return None
        return self.results.find_catalog_problem(
            is_final=self.is_complete, allow_distant_rows=self.spec.policy.allow_distant_rows
        )

    def awaits_approval(self, stage_name: str) -> bool:
        """Return whether no job may read the stage's results until an operator approves them."""
        return stage_name in self.unapproved_stages

    def is_revoked(self, file: FileRef) -> bool:
        return file.epoch < self.records[file.block].epoch

    def list_unaccepted_readers(self, block: int) -> list[int]:
        """Return the blocks that have yet to read `block` over a local edge."""
        if self.superseded_by:
            return []
        return [reader for reader in self.graph.readers[block] if self.records[reader].seal is None]

    def list_documents(self) -> list[FileRef]:
        release = self.header.release
        return [self.spec.plan, *(release.documents.values() if release else ())]

    def list_shards(self, site: str, phase: Phase | None = None) -> list[int]:
        """Return the site's region in `phase`, or that of the catalog's stage if the phase has no groups."""
        if phase and phase.groups:
            return phase.list_shards(self.owned_blocks[site])
        return list(self.owned_blocks[site] & BitMap(range(self.graph.shard_count)))

    def get_phase(self, block: int) -> Phase:
        return self.phases[self.graph.get_phase(block)]

    def count_unaccepted_jobs(self, stage_name: str) -> int:
        return sum(totals.count_unaccepted_jobs(stage_name) for totals in self.totals.values())

    def list_unaccepted_blocks(self, site: str) -> list[int]:
        return list(self.unaccepted_blocks[site])

    def find_unrunnable_blocks(self, site: str) -> BitMap:
        """Return the blocks with a job whose raw image `site` cannot read. An excluded job reads none."""
        if site not in self._unreadable_blocks:
            blocks = range(self.graph.block_count) if self.graph.site_sets or self._readable_sites else ()
            self._unreadable_blocks[site] = BitMap(
                [item for item in blocks if not self.graph.can_run(item, site, self._readable_sites)]
            )
        return self._unreadable_blocks[site] - self._excluded_blocks

    def count_exclusions(self, block: int) -> int:
        return sum(len(jobs) for jobs, _ in self.exclusions.get(block, ()))

    def count_jobs(self, blocks: Iterable[int]) -> int:
        return sum(map(self.graph.job_counts.__getitem__, blocks))

    def iterate_done_blocks(self, report: SiteReport) -> Iterator[tuple[int, int]]:
        """Yield (block, done job count) for the site's unaccepted blocks whose reported epoch is current."""
        return self.select_current_counts(report, report.done_blocks)

    def count_excluded_jobs(self, reports: Iterable[SiteReport]) -> int:
        """Count the done jobs, accepted or not, whose outcome is an exclusion."""
        return self.results.excluded_job_count + sum(
            count
            for report in reports
            for _, count in self.select_current_counts(report, report.excluded_blocks)
        )

    def list_changed_records(self, base_sequence: int) -> list[BlockRecord]:
        changes = reversed(self._block_sequences.items())
        recent = itertools.takewhile(lambda change: change[1] > base_sequence, changes)
        return [self.records[block] for block, _ in recent][::-1]

    def put_record(self, record: BlockRecord, sequence: int) -> None:
        if (previous := self.records.get(record.block)) is not None:
            self._add_to_totals(previous, -1)
            self.unaccepted_blocks[previous.owner].discard(record.block)
            self.owned_blocks[previous.owner].discard(record.block)
            del self._block_sequences[record.block]
            self.accepted_blocks.discard(record.block)
            for site in previous.holders:
                self.held_blocks[site].discard(record.block)
        if previous is None or previous.seal is None:  # Otherwise only a holder is added.
            self.work_sequence = sequence
        self._add_to_totals(record, 1)
        if record.seal is None:
            self.unaccepted_blocks[record.owner].add(record.block)
        else:
            self.accepted_blocks.add(record.block)
            if record.seal.excluded_job_count == self.graph.job_counts[record.block]:
                name = self.graph.get_stage_name(record.block)
                for stage in (stage for stage in self.repeating_stages if stage.repeats == name):
                    self._excluded_blocks.add(self.graph.get_parallel_block(record.block, stage.name))
        for site in record.holders:
            self.held_blocks[site].add(record.block)
        self.owned_blocks[record.owner].add(record.block)
        if record.drops_repeated_packs:
            self.blocks_without_repeated_packs.add(record.block)
        for key in record.seal.reused_blocks if record.seal else ():
            self.reusing_blocks[key].add(record.block)
        self.records[record.block] = record
        self._block_sequences[record.block] = sequence

    def fix_catalog_schema(self, schema: CatalogSchema, sequence: int) -> None:
        if self.catalog_schema is None:
            self.catalog_schema = schema
            self._schema_sequence = self.work_sequence = sequence

    def append_event(self, event: OwnershipEvent, sequence: int) -> None:
        self.history.append(event)
        self._history_sequences.append(sequence)
        self.moved_job_counts[event.reason] += self.count_jobs(item.block for item in event.blocks)

    def append_action(self, record: AuditRecord, sequence: int) -> None:
        self.actions.append(record)
        self._action_sequences.append(sequence)
        self.work_sequence = sequence
        match record.action:
            case control.Pause() | control.PrepareSupersession() | control.Resume() as action:
                self.is_paused = action != control.Resume()
                self.awaits_supersession = action == control.PrepareSupersession()
            case control.Cancel():
                self.is_cancelled = True
            case control.Superseded(successor):
                self.superseded_by = successor
            case control.Prune():
                self.prune_sequence = sequence
            case control.RaiseExclusionLimit(fraction):
                self.max_excluded_fraction = fraction
            case control.SetShare(share):
                self.share = share
            case control.ApproveStage(stage_name):
                self.unapproved_stages = [name for name in self.unapproved_stages if name != stage_name]
            case control.Prioritize(_, shards):
                self.priority_shards = BitMap.deserialize(shards)
            case control.SetReadable(planned_sites, sites):
                self._readable_sites[planned_sites] = sites
                self._unreadable_blocks.clear()
            case control.UpdatePipeline(pipeline):
                self.pipeline, self.pipeline_digest = pipeline, hash_pipeline(self.spec.plan, pipeline)
                self.pipeline_digests.add(self.pipeline_digest)
                if pipeline not in self.pipelines:
                    self.pipelines.append(pipeline)
            case control.ExcludeJobs(job_sets):
                for job_set in job_sets:
                    self._add_exclusion(job_set, record.reason)

    def build_delta(self, base_sequence: int) -> CampaignDelta:
        history_offset = bisect.bisect_right(self._history_sequences, base_sequence)
        actions_offset = bisect.bisect_right(self._action_sequences, base_sequence)
        return CampaignDelta(
            name=self.name,
            spec=self.spec if self.creation_sequence > base_sequence else None,
            header=self.header,
            blocks=self.list_changed_records(base_sequence),
            history_offset=history_offset,
            history=self.history[history_offset:],
            actions_offset=actions_offset,
            actions=self.actions[actions_offset:],
            catalog_schema=self.catalog_schema if self._schema_sequence > base_sequence else None,
        )

    def apply_delta(self, delta: CampaignDelta, sequence: int) -> None:
        self.header = delta.header
        if delta.catalog_schema:
            self.fix_catalog_schema(delta.catalog_schema, sequence)
        for record in delta.blocks:
            self.put_record(record, sequence)
        for event in delta.history[len(self.history) - delta.history_offset :]:
            self.append_event(event, sequence)
        for action in delta.actions[len(self.actions) - delta.actions_offset :]:
            self.append_action(action, sequence)

    def select_current_counts(
        self, report: SiteReport, counts: Iterable[tuple[int, int, int]]
    ) -> Iterator[tuple[int, int]]:
        if report.campaign == self.name:
            for block, epoch, job_count in counts:
                record = self.records[block]
                if record.seal is None and (record.owner, record.epoch) == (report.site, epoch):
                    yield block, job_count

    def _add_exclusion(self, job_set: control.JobSet, reason: str) -> None:
        """A job keeps the reason of its first exclusion."""
        jobs = BitMap.deserialize(job_set.jobs)
        for excluded_jobs, _ in self.exclusions.get(job_set.block, ()):
            jobs -= excluded_jobs
        if jobs:
            self.exclusions.setdefault(job_set.block, []).append((jobs, reason))
            if self.count_exclusions(job_set.block) == self.graph.job_counts[job_set.block]:
                self._excluded_blocks.add(job_set.block)

    def _add_to_totals(self, record: BlockRecord, sign: int) -> None:
        totals, stage = self.totals[record.owner], self.graph.get_stage(record.block)
        job_count = sign * self.graph.job_counts[record.block]
        totals.job_counts[stage.name] += job_count
        if record.seal:
            totals.accepted_job_counts[stage.name] += job_count
            totals.excluded_job_counts[stage.name] += sign * record.seal.excluded_job_count
            self.results.add_seal(record.seal, stage, sign)
