"""Carries operators' exclusions over to a new campaign (R17.3, R18.5)."""

from collections import defaultdict
from collections.abc import Iterator, Sequence

import numpy as np
from msgspec.structs import replace
from pyroaring import BitMap

from skyledger.config.campaign import CampaignConfig
from skyledger.config.redaction import redact_credentials
from skyledger.ledger.exclusions import list_operator_exclusions
from skyledger.plan.expansion import PlanExpander
from skyledger.plan.matching import PlanMatcher, select_exposure_jobs
from skyledger.protocol.codec import serialize_jobs
from skyledger.protocol.control import AuditRecord, ExcludeJobs, JobSet
from skyledger.protocol.operator import CampaignRecords
from skyledger.system.errors import InputError


def carry_exclusions(
    predecessors: Sequence[tuple[CampaignRecords, PlanExpander]],
    expander: PlanExpander,
    config: CampaignConfig,
) -> list[AuditRecord]:
    """Return the exclusions with their jobs renumbered. Raise `InputError` if one may be obsolete."""
    carried, problems = [], []
    seen_jobs: defaultdict[int, BitMap] = defaultdict(BitMap)
    rerun_ids = [
        item for rule in config.list_rerun_rules() if rule.stage == "image" for item in rule.exposures
    ]
    for records, earlier in reversed(predecessors):  # The latest exclusion refers to the latest row.
        matcher = PlanMatcher(earlier, expander)
        for record, action in list_operator_exclusions(records.actions):
            jobs_by_block: defaultdict[int, BitMap] = defaultdict(BitMap)
            changed_ids = set()
            for block, jobs, changed_jobs in _match_jobs(matcher, action, rerun_ids):
                jobs -= seen_jobs[block]
                seen_jobs[block] |= jobs
                jobs_by_block[block] |= jobs - changed_jobs if config.keep_exclusions == "unchanged" else jobs
                if config.keep_exclusions is None and (indexes := list(jobs & changed_jobs)):
                    exposure_indexes = expander.expand_image_block(block).exposure_index[indexes]
                    changed_ids.update(expander.plan.exposures.ids[exposure_indexes].tolist())
            if changed_ids:
                problems.append(f"exposure {', '.join(map(str, sorted(changed_ids)))}: {record.reason!r}")
            if job_sets := [
                JobSet(block, serialize_jobs(jobs)) for block, jobs in jobs_by_block.items() if jobs
            ]:
                carried.append(
                    replace(record, reason=redact_credentials(record.reason), action=ExcludeJobs(job_sets))
                )
    if problems:
        summary = (
            "keep_exclusions: these excluded images have a changed row or detector, or a [[rerun]] rule; "
            'set keep_exclusions = "unchanged" to run them, or true to keep them excluded'
        )
        raise InputError("\n  ".join([summary, *problems]))
    return carried


def _match_jobs(
    matcher: PlanMatcher, action: ExcludeJobs, rerun_ids: Sequence[str]
) -> Iterator[tuple[int, BitMap, BitMap]]:
    """Yield a block of the new plan, its jobs that `action` excluded, and those of them that changed."""
    for job_set in action.jobs:
        jobs = np.array(BitMap.deserialize(job_set.jobs).to_array(), np.int64)
        for block, pairs in matcher.pair_jobs(job_set.block, jobs).items():
            is_changed = np.zeros(len(pairs.jobs), np.bool_)
            if not matcher.other.plan.graph.is_patch_block(block):
                is_changed |= ~matcher.find_unchanged_images(job_set.block)[pairs.jobs]
                is_changed |= select_exposure_jobs(matcher.other, block, rerun_ids)[pairs.other_jobs]
            yield block, BitMap(pairs.other_jobs), BitMap(pairs.other_jobs[is_changed])
