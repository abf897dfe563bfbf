"""Carries operators' exclusions over to a new campaign (R17.3, R18.5)."""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from pyroaring import BitMap

from skyledger.client.renamed_jobs import RenameResolver, Replacements
from skyledger.config.campaign import CampaignConfig
from skyledger.config.redaction import redact_credentials
from skyledger.ledger.exclusions import list_operator_exclusions
from skyledger.plan.expansion import PlanExpander
from skyledger.plan.matching import PlanMatcher, select_exposure_jobs
from skyledger.protocol.codec import serialize_jobs
from skyledger.protocol.control import AuditRecord, ExcludeJobs, JobSet
from skyledger.protocol.operator import CampaignRecords
from skyledger.specs.reuse import RerunRule
from skyledger.system.errors import InputError

_CHANGE_MESSAGE = (
    "keep_exclusions: these excluded jobs have a changed row, detector or patch_order, or a [[rerun]] rule, "
    "or are further images of an exposure that was excluded as far as the earlier cone or table had it; "
    'set keep_exclusions = "unchanged" to run them, or true to keep them excluded'
)
_AMBIGUITY_MESSAGE = (
    "keep_exclusions: the new plan may have these excluded jobs under another exposure id, detector name or "
    "patch_order, or in another stage; remove their rows from the exposure table, or set keep_exclusions = "
    '"unchanged" and repeat '
    "`skyledger jobs exclude` before workers start them"
)


class DistantPredecessor(NamedTuple):
    """A predecessor's predecessor. Its exclusions carry over for the jobs that `later_plans` all lack."""

    records: CampaignRecords
    expander: PlanExpander
    later_plans: Sequence[PlanExpander]


class _ExclusionHistory:
    """Relates a distant predecessor's excluded jobs to the plans between it and the new campaign."""

    def __init__(
        self, earlier: PlanExpander, later_plans: Sequence[PlanExpander], excluded_jobs: dict[int, BitMap]
    ) -> None:
        self._matchers = [PlanMatcher(earlier, later) for later in later_plans]
        # A trial's operator has decided only about the exposures in its cone.
        self._resolvers = [
            RenameResolver(matcher, excluded_jobs, requires_evidence=matcher.other.plan.cone is not None)
            for matcher in self._matchers
        ]

    def list_undecided_names(self, resolver: RenameResolver, action: ExcludeJobs) -> list[str]:
        """Return the ambiguous names of `resolver` for the jobs of `action` that all later plans omitted.

        If a later plan had a job, or the same ambiguity, the operator of that campaign has decided.
        """
        omitted_jobs = {}
        for job_set in action.jobs:
            jobs = BitMap.deserialize(job_set.jobs)
            for matcher in self._matchers:
                jobs -= _find_paired_jobs(matcher, job_set.block, jobs)
            if jobs:
                omitted_jobs[job_set.block] = np.array(jobs.to_array(), np.int64)
        decided_names = {
            name
            for later in self._resolvers
            for name in later.find_replacements(omitted_jobs).ambiguous_names
        }
        names = resolver.find_replacements(omitted_jobs).ambiguous_names
        return [name for name in names if name not in decided_names]


def carry_exclusions(
    predecessors: Sequence[tuple[CampaignRecords, PlanExpander]],
    expander: PlanExpander,
    config: CampaignConfig,
    distant_predecessors: Sequence[DistantPredecessor] = (),
    *,
    resolves_renames: bool = True,
) -> list[AuditRecord]:
    """Return the exclusions with their jobs renumbered. Raise `InputError` if one may be obsolete."""
    carried, changes, ambiguities = [], [], []
    seen_jobs: defaultdict[int, BitMap] = defaultdict(BitMap)
    rules = config.list_rerun_rules()
    # The latest exclusion refers to the latest row.
    nearest = [DistantPredecessor(records, earlier, ()) for records, earlier in reversed(predecessors)]
    for records, earlier, later_plans in (*nearest, *distant_predecessors):
        matcher = PlanMatcher(earlier, expander)
        excluded_jobs = collect_excluded_jobs(records.actions)
        resolver = RenameResolver(matcher, excluded_jobs) if resolves_renames else None
        history = _ExclusionHistory(earlier, later_plans, excluded_jobs)
        later_matchers = [PlanMatcher(expander, later) for later in later_plans]
        for record, action in list_operator_exclusions(records.actions):
            jobs_by_block: defaultdict[int, BitMap] = defaultdict(BitMap)
            changed_ids, changed_patches = set(), set()
            matches, ambiguous_names = _match_jobs(matcher, resolver, action, rules)
            for block, (jobs, changed_jobs) in matches.items():
                jobs -= seen_jobs[block]
                for later in later_matchers:
                    jobs -= _find_paired_jobs(later, block, jobs)
                seen_jobs[block] |= jobs
                jobs_by_block[block] |= jobs - changed_jobs if config.keep_exclusions == "unchanged" else jobs
                if config.keep_exclusions is None and (indexes := list(jobs & changed_jobs)):
                    if (job_keys := expander.expand_jobs(block)).patch is not None:
                        changed_patches.update(job_keys.patch[indexes].tolist())
                    elif job_keys.exposure_index is not None:
                        changed_ids.update(
                            expander.plan.exposures.ids[job_keys.exposure_index[indexes]].tolist()
                        )
            for kind, keys in (("exposure", changed_ids), ("patch", changed_patches)):
                if keys:
                    changes.append(f"{kind} {', '.join(map(str, sorted(keys)))}: {record.reason!r}")
            if resolver and ambiguous_names and later_plans:
                ambiguous_names = history.list_undecided_names(resolver, action)
            if ambiguous_names and config.keep_exclusions != "unchanged":
                ambiguities.append(f"{', '.join(ambiguous_names)} of {records.spec.name}: {record.reason!r}")
            if job_sets := [
                JobSet(block, serialize_jobs(jobs)) for block, jobs in jobs_by_block.items() if jobs
            ]:
                carried.append(
                    replace(record, reason=redact_credentials(record.reason), action=ExcludeJobs(job_sets))
                )
    if problems := [
        "\n  ".join([summary, *lines])
        for summary, lines in ((_CHANGE_MESSAGE, changes), (_AMBIGUITY_MESSAGE, ambiguities))
        if lines
    ]:
        raise InputError("\n".join(problems))
    return carried


def collect_excluded_jobs(records: Iterable[AuditRecord]) -> dict[int, BitMap]:
    jobs: dict[int, BitMap] = {}
    for _, action in list_operator_exclusions(records):
        for job_set in action.jobs:
            jobs.setdefault(job_set.block, BitMap()).update(BitMap.deserialize(job_set.jobs))
    return jobs


def _find_paired_jobs(matcher: PlanMatcher, block: int, jobs: BitMap) -> BitMap:
    pairs = matcher.pair_jobs(block, np.array(jobs.to_array(), np.int64)) if jobs else {}
    return BitMap.union(BitMap(), *(BitMap(item.jobs) for item in pairs.values()))


def _match_jobs(
    matcher: PlanMatcher, resolver: RenameResolver | None, action: ExcludeJobs, rules: Sequence[RerunRule]
) -> tuple[dict[int, tuple[BitMap, BitMap]], list[str]]:
    """Return the new plan's jobs that `action` excluded, and those of them that changed, by block.

    The list is `Replacements.ambiguous_names`.
    """
    matches: defaultdict[int, tuple[BitMap, BitMap]] = defaultdict(lambda: (BitMap(), BitMap()))
    excluded_jobs, graph = {}, matcher.other.plan.graph
    for job_set in action.jobs:
        excluded_jobs[job_set.block] = np.array(BitMap.deserialize(job_set.jobs).to_array(), np.int64)
        for block, pairs in matcher.pair_jobs(job_set.block, excluded_jobs[job_set.block]).items():
            matches[block][0].update(pairs.other_jobs)
            matches[block][1].update(
                pairs.other_jobs[~matcher.find_unchanged_jobs(job_set.block)[pairs.jobs]]
            )
    replacements = resolver.find_replacements(excluded_jobs) if resolver else Replacements({}, [])
    for (block, job), has_changed in replacements.jobs.items():
        matches[block][0].add(job)
        if has_changed:
            matches[block][1].add(job)
    for block, (jobs, changed_jobs) in matches.items():
        stage = graph.get_stage(block)
        for rule in () if stage.dimension.has_patch else rules:
            if rule.exposures and rule.matches_stage(matcher.other.plan.pipeline, stage.name):
                is_selected = select_exposure_jobs(matcher.other, block, rule.exposures, rule.bands)
                changed_jobs |= jobs & BitMap(np.flatnonzero(is_selected))
    return matches, replacements.ambiguous_names
