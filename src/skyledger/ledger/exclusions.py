"""What operators' exclusions did. Each is a request, which loses to a job's earlier outcome (R3)."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field

from pyroaring import BitMap

from skyledger.protocol.control import AuditRecord, ExcludeJobs, RetryJobs
from skyledger.protocol.files import Seal
from skyledger.protocol.operator import CampaignRecords


@dataclass
class ActionEffect:
    """The jobs that an action names, by block."""

    jobs: defaultdict[int, BitMap] = field(default_factory=lambda: defaultdict(BitMap))
    unaffected_jobs: defaultdict[int, BitMap] = field(default_factory=lambda: defaultdict(BitMap))
    unconfirmed_job_count: int = 0  # The number of `jobs` whose outcome the ledger does not have.


def list_operator_exclusions(records: Iterable[AuditRecord]) -> list[tuple[AuditRecord, ExcludeJobs]]:
    return [(record, record.action) for record in records if isinstance(record.action, ExcludeJobs)]


def get_operator_exclusions(seal: Seal | None) -> BitMap | None:
    """Return the jobs that operators excluded in an accepted block, or None if they are unknown."""
    if seal is None or (seal.operator_exclusions is None and seal.excluded_job_count):
        return None
    return BitMap.deserialize(seal.operator_exclusions) if seal.operator_exclusions else BitMap()


def iterate_effects(records: CampaignRecords) -> Iterator[tuple[AuditRecord, ActionEffect]]:
    """Yield each action before the publication with its effect on jobs."""
    covered_jobs: defaultdict[int, BitMap] = defaultdict(BitMap)
    for record in records.actions:
        effect, action = ActionEffect(), record.action
        for job_set in action.jobs if isinstance(action, ExcludeJobs | RetryJobs) else ():
            block = job_set.block
            jobs = requested_jobs = BitMap.deserialize(job_set.jobs)
            if isinstance(action, ExcludeJobs):
                jobs = jobs - covered_jobs[block]
                covered_jobs[block] |= jobs
                if (excluded_jobs := get_operator_exclusions(records.blocks[block].seal)) is None:
                    effect.unconfirmed_job_count += len(jobs)
                else:
                    jobs = jobs & excluded_jobs
            effect.jobs[block] |= jobs
            effect.unaffected_jobs[block] |= requested_jobs - jobs
        yield record, effect
