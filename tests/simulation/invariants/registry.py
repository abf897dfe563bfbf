"""R2 to R4 and P1, checked against an independent record of the outcomes in each site's log."""

from collections import Counter, defaultdict

import numpy as np
from pyroaring import BitMap

from skyledger.formats.rows_header import decode_rows, get_record_dtype
from skyledger.protocol.control import ExcludeJobs
from skyledger.protocol.files import FileRef
from skyledger.protocol.records import CampaignSpec
from skyledger.protocol.work import Completion, CompletionResult, CompletionStatus
from skyledger.registry.entries import Entry, PendingReassignment
from skyledger.registry.machine import RegistryMachine
from tests.simulation.invariants.files import FileIndex
from tests.simulation.invariants.ledger import CampaignFacts, LedgerChecker, copy_facts
from tests.simulation.invariants.schemas import SchemaChecker
from tests.simulation.invariants.violations import check_rule

VersionKey = tuple[str, int, int]  # Campaign, block and epoch.
Outcome = tuple[bytes | None, ...]  # The SHA-256 of each output; all None if the job is excluded.


def summarize_registry(machine: RegistryMachine) -> object:
    """Return the state that must be equal on all replicas at one log index."""
    return machine.ledger.sequence, [
        (
            dict(campaign.ledger.records),
            dict(campaign.state.receipts),
            {
                block: (list(progress.done), progress.seal, [rows.log_index for rows in progress.rows])
                for block, progress in campaign.progress.items()
            },
        )
        for campaign in machine.campaigns.values()
    ]


def _list_outputs(spec: CampaignSpec, block: int) -> tuple[str, ...]:
    return spec.pipeline.stages[spec.graph.get_stage_name(block)].outputs


def _decode_outcomes(completion: Completion, spec: CampaignSpec) -> dict[int, Outcome]:
    rows, output_count = decode_rows(completion.rows), len(_list_outputs(spec, completion.block))
    dtype = get_record_dtype(spec.pipeline, spec.graph.get_stage(completion.block))
    digests = np.frombuffer(rows.records, dtype)["sha256"].tolist()
    return {
        job: (None,) * output_count if job in rows.exclusions else tuple(row)
        for job, row in zip(BitMap.deserialize(completion.jobs), digests, strict=True)
    }


class RegistryChecker:
    def __init__(self, files: FileIndex, ledger: LedgerChecker, pack_copies: int) -> None:
        self.outcomes: defaultdict[VersionKey, dict[int, Outcome]] = defaultdict(dict)
        self.manifests: dict[VersionKey, FileRef] = {}
        self.entry_counts: Counter[str] = Counter()
        self.schemas = SchemaChecker()
        self._pending_moves: set[VersionKey] = set()
        self._files = files
        self._ledger = ledger
        self._pack_copies = pack_copies

    def count_done_jobs(self, view: CampaignFacts, site: str | None = None) -> int:
        records = (record for record in view.records.values() if site in (None, record.owner))
        return sum(len(self.outcomes[view.spec.name, record.block, record.epoch]) for record in records)

    def check_entry(self, machine: RegistryMachine, entry: Entry, verdict: CompletionResult | None) -> None:
        """Check the first replica that has applied `entry`."""
        site, views = machine.site, self._ledger.history.get(machine.ledger.sequence)
        check_rule("P2", copy_facts(machine.ledger) == views, "%s's copy is not a prefix of the ledger", site)
        self.entry_counts[type(entry).__name__] += 1
        if isinstance(entry, Completion):
            self._check_completion(site, views[entry.campaign], entry, verdict)
        elif isinstance(entry, PendingReassignment):
            self._pending_moves.update(
                (entry.campaign, move.block, move.expected_epoch) for move in entry.moves
            )
        for name, view in views.items():
            for block, record in view.records.items():
                if record.owner == site and record.seal is None:
                    progress, key = machine.campaigns[name].progress.get(block), (name, block, record.epoch)
                    done, expected = set(progress.done if progress else ()), self.outcomes[key].keys()
                    check_rule(
                        "P1", done == expected, "%s has done jobs %s; expected %s", key, done, expected
                    )
                    self._check_seal(
                        site, view, key, progress.seal.manifest if progress and progress.seal else None
                    )

    def check_inputs(self, site: str, view: CampaignFacts, block: int, inputs: list[FileRef]) -> None:
        blocks = sorted(manifest.block for manifest in inputs)
        check_rule("R1", blocks == view.list_input_blocks(block), "block %d reads blocks %s", block, blocks)
        for manifest in inputs:
            record = view.records[manifest.block]
            if manifest.block in view.spec.graph.barrier_inputs[block]:
                check_rule(
                    "approval", not view.awaits_approval(manifest.block), "%s reads %s", site, manifest
                )
                is_accepted = manifest == view.get_manifest(manifest.block)
                check_rule(
                    "R23.1", is_accepted, "%s reads %s across a barrier under %s", site, manifest, record
                )
            local = self.manifests.get((view.spec.name, record.block, record.epoch))
            readable = view.get_manifest(record.block) or (local if record.owner == site else None)
            check_rule("R4", manifest == readable, "%s reads %s under %s", site, manifest, record)

    def check_acknowledgement(self, completion: Completion, verdict: CompletionResult) -> None:
        key = (completion.campaign, completion.block, completion.epoch)
        missing = set(BitMap.deserialize(completion.jobs)) - self.outcomes[key].keys()
        check_rule("P1", verdict.is_revoked or not missing, "jobs %s of %s are not committed", missing, key)

    def _check_completion(
        self, site: str, view: CampaignFacts, completion: Completion, verdict: CompletionResult
    ) -> None:
        key, record = (
            (completion.campaign, completion.block, completion.epoch),
            view.records[completion.block],
        )
        is_owned = (record.owner, record.epoch) == (site, completion.epoch)
        if verdict.status == CompletionStatus.REVOKED:
            self.entry_counts["revoked completion"] += 1
            check_rule(
                "P3", not is_owned or key in self._pending_moves, "%s refused its own block %s", site, key
            )
            return
        check_rule("P2", is_owned, "%s recorded %s under %s", site, key, record)
        results = set(BitMap.deserialize(completion.jobs)) - {*completion.excluded_jobs, *self.outcomes[key]}
        is_excluded = not results.isdisjoint(_find_excluded_jobs(view, completion.block))
        is_refused = verdict.status == CompletionStatus.EXCLUDED
        check_rule("R3", is_excluded == is_refused, "%s: exclusions contradict %s", key, verdict)
        if is_refused:
            self.entry_counts["result of an excluded job"] += 1
            return
        self.schemas.check_verdict(view, completion, verdict)
        if verdict.is_revoked:
            return
        for pack in completion.list_files():
            self._check_copies(site, pack)
        outcomes = (
            self._read_reused_outcomes(view, completion)
            if completion.reused
            else _decode_outcomes(completion, view.spec)
        )
        duplicates, expected = (
            set(BitMap.deserialize(verdict.duplicate_jobs)),
            outcomes.keys() & self.outcomes[key],
        )
        check_rule(
            "R3", duplicates == expected, "%s has duplicates %s; expected %s", key, duplicates, expected
        )
        self.entry_counts["duplicate completion"] += bool(duplicates)
        self.outcomes[key] = outcomes | self.outcomes[key]

    def _read_reused_outcomes(self, view: CampaignFacts, completion: Completion) -> dict[int, Outcome]:
        file, source_jobs = completion.reused.manifest, np.frombuffer(completion.reused.source_jobs, "<u4")
        if file.campaign == completion.campaign:
            is_first = view.find_repeating_block(file.block) == completion.block
            check_rule("repeats", is_first and file == view.get_manifest(file.block), "%s is adopted", file)
        else:
            check_rule("R17.2", file.campaign in view.list_sources(), "%s is not of a source", file)
        self.entry_counts["reused completion"] += 1
        self.entry_counts["repacked completion"] += file.campaign != completion.campaign and bool(
            decode_rows(completion.rows).records
        )
        self.entry_counts["copied pack"] += len(completion.reused.copies)
        names = [f"{name}_sha256" for name in _list_outputs(view.spec, completion.block)]
        rows = self._files.get_manifest(file).read_columns(names).to_pylist()
        jobs = BitMap.deserialize(completion.jobs)
        return {job: tuple(rows[index].values()) for job, index in zip(jobs, source_jobs, strict=True)}

    def _check_seal(self, site: str, view: CampaignFacts, key: VersionKey, file: FileRef | None) -> None:
        if key in self.manifests:
            check_rule("R3", file == self.manifests[key], "%s replaced %s", file, self.manifests[key])
        elif file is not None:
            self.manifests[key] = file
            self._check_copies(site, file)
            manifest = self._files.get_manifest(file)
            self.check_inputs(site, view, file.block, manifest.header.inputs)
            names = [f"{name}_sha256" for name in _list_outputs(view.spec, file.block)]
            columns = manifest.read_columns(names).to_pydict()
            rows = dict(enumerate(zip(*(columns[name] for name in names), strict=True)))
            check_rule("R3", rows == self.outcomes[key], "%s lacks the first outcome of a job", file)

    def _check_copies(self, site: str, file: FileRef) -> None:
        copy_count = self._files.count_synced_copies(file)[site]
        rule = "R16" if f"{site}-storage" in self._files.disks else "R2"
        check_rule(rule, copy_count >= self._pack_copies, "%s is registered with %d copies", file, copy_count)


def _find_excluded_jobs(view: CampaignFacts, block: int) -> BitMap:
    actions = [record.action for record in view.actions if isinstance(record.action, ExcludeJobs)]
    job_sets = [item for action in actions for item in action.jobs if item.block == block]
    return BitMap().union(*(BitMap.deserialize(item.jobs) for item in job_sets))
