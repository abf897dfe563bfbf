"""Says which state jobs are in and what they wait for, as this site's leader knows it."""

from collections.abc import Iterator
from dataclasses import dataclass
from typing import NamedTuple

from pyroaring import BitMap

from skyledger.ledger.exclusions import get_operator_exclusions
from skyledger.ledger.view import STALE_AFTER_S
from skyledger.protocol.codec import serialize_jobs
from skyledger.protocol.jobs import JobGroup, JobState, MissingInput
from skyledger.registry.block_states import BlockState
from skyledger.registry.campaign import SiteCampaign
from skyledger.registry.failure_queries import find_failure_message, is_excludable
from skyledger.registry.failures import ExhaustedState
from skyledger.registry.leader.checkpointing import Checkpointer
from skyledger.registry.leader.dispatch import Dispatcher
from skyledger.registry.leader.receiving import Receiver
from skyledger.registry.leader.reporting import Reporter
from skyledger.registry.scheduling.scheduler import Scheduler
from skyledger.system.clock import get_time

_EXHAUSTED_REMEDY = "needs `skyledger jobs retry`, `jobs exclude` or `pipeline update`"
_SURVEY_JOB_REMEDY = "needs `skyledger jobs retry` or `pipeline update`"


class _Part(NamedTuple):
    jobs: BitMap
    state: JobState
    detail: str
    quotes_failure: bool = False
    is_excluded: bool = False


@dataclass
class JobExplainer:
    dispatcher: Dispatcher
    reporter: Reporter
    receiver: Receiver
    checkpointer: Checkpointer | None

    def explain_jobs(self, campaign: SiteCampaign, block: int, jobs: BitMap) -> Iterator[JobGroup]:
        record = campaign.ledger.records[block]
        subsets: list[tuple[BitMap, str | None]] = [(campaign.remove_excluded_jobs(block, jobs), None)]
        subsets += [
            (jobs & excluded, reason) for excluded, reason in campaign.ledger.exclusions.get(block, ())
        ]
        excluded_jobs = _find_excluded_jobs(campaign, block)
        for subset, reason in subsets:
            parts = self._classify_jobs(campaign, block, subset, reason is not None)
            for part in _split_by_outcome(parts, excluded_jobs):
                if part.jobs:
                    inputs = self._list_missing_inputs(campaign, block) if part.state == "waiting" else []
                    yield JobGroup(
                        block=block,
                        jobs=serialize_jobs(part.jobs),
                        owner=record.owner,
                        epoch=record.epoch,
                        state=part.state,
                        detail=part.detail,
                        exclusion_reason=reason,
                        missing_inputs=inputs,
                        quotes_failure=part.quotes_failure,
                        is_excluded=part.is_excluded,
                    )

    def _classify_jobs(
        self, campaign: SiteCampaign, block: int, jobs: BitMap, is_excluded: bool
    ) -> Iterator[_Part]:
        record = campaign.ledger.records[block]
        match campaign.get_block_state(block):
            case BlockState.CANCELLED:
                yield _Part(jobs, "cancelled", f"campaign {campaign.name} was {campaign.ledger.closed_state}")
            case BlockState.ACCEPTED:
                yield _Part(jobs, "accepted", f"held by {', '.join(record.holders)}")
            case BlockState.REMOTE:
                detail = self._describe_silence(record.owner) or f"{record.owner} did not answer"
                yield _Part(jobs, "unknown", detail)
            case BlockState.MOVING:
                owner = campaign.progress[block].pending_owner
                yield _Part(jobs, "moving", f"waits for the ledger to move it to {owner}")
            case BlockState.SEALED if self.checkpointer:
                yield _Part(jobs, "sealed", self.checkpointer.describe_sealed_block(campaign, block))
            case _:
                yield from self._classify_owned_jobs(campaign, block, jobs, is_excluded)

    def _classify_owned_jobs(
        self, campaign: SiteCampaign, block: int, jobs: BitMap, is_excluded: bool
    ) -> Iterator[_Part]:
        progress = campaign.progress.get(block)
        if progress:
            remaining_count = campaign.graph.job_counts[block] - len(progress.done)
            awaited = f"{remaining_count:,} more job(s)" if remaining_count else "a store to seal it"
            yield _Part(jobs & progress.done, "done", f"its block waits for {awaited}")
            jobs = jobs - progress.done
        if (scheduler := self.dispatcher.get_scheduler(campaign.name)) is None:
            yield _Part(jobs, "waiting", f"{campaign.site} is fetching the plan")
            return
        for lease in scheduler.leases.list_leases(block, campaign.ledger.records[block].epoch):
            if leased := jobs & lease.jobs:
                age_s = get_time() - lease.granted_at
                detail = f"attempt {lease.attempt}, leased to {lease.worker} {age_s:.0f} s ago"
                yield _Part(leased, "running", detail)
                jobs = jobs - leased
        if progress and not is_excluded:
            exhausted = unexplained = jobs & progress.exhausted
            remedy = _EXHAUSTED_REMEDY if is_excludable(campaign, [block]) else _SURVEY_JOB_REMEDY
            reasons = [
                (_describe_exhaustion(state, remedy), subset)
                for state, subset in scheduler.attributor.classify_jobs(block)
            ]
            for reason, subset in (*reasons, (remedy, exhausted)):
                if selected := unexplained & subset:
                    unexplained = unexplained - selected
                    message = find_failure_message(campaign, block, selected.min())
                    yield _Part(selected, "exhausted", f"{reason}: {message}", quotes_failure=True)
            failed = jobs & progress.find_failed_jobs()
            if retrying := failed - exhausted:
                state, detail = self._describe_wait(scheduler, block, retrying.min())
                if state == "queued" and len(scheduler.leases.machines) > 1:
                    detail += ", preferring a machine that it has not tried"
                message = find_failure_message(campaign, block, retrying.min())
                yield _Part(retrying, state, f"{detail}; it failed with {message}", quotes_failure=True)
            jobs = jobs - failed
        if jobs:
            yield _Part(jobs, *self._describe_wait(scheduler, block, jobs.min()))

    def _describe_wait(self, scheduler: Scheduler, block: int, job: int) -> tuple[JobState, str]:
        campaign, site = scheduler.campaign, scheduler.campaign.site
        if inputs := self._list_missing_inputs(campaign, block):
            return (
                "waiting",
                f"needs {len(inputs)} of its {len(campaign.graph.all_inputs[block])} input blocks",
            )
        if campaign.ledger.is_paused or self.dispatcher.is_site_paused:
            return "paused", f"{'the campaign' if campaign.ledger.is_paused else f'site {site}'} is paused"
        if campaign.awaits_adoption(block):
            return "waiting", "its block adopts the first instance's results once a reader needs them"
        if campaign.awaits_reuse(block):
            return "waiting", "a worker and a store have yet to find the reusable results of its block"
        detail = f"{scheduler.queue.count_jobs_before(block, job):,} job(s) come first"
        if not self.dispatcher.knows_all_leases:
            return "queued", f"{detail}, and a new leader waits for the workers to list their leases"
        if not scheduler.leases.slot_count:
            return (
                "queued",
                f"{detail}, and no worker at {site} can run version {campaign.ledger.pipeline.version}",
            )
        ((demand, _),) = scheduler.queue.demands.split_jobs(block, BitMap([job]))
        if not scheduler.leases.count_concurrent_jobs(demand):
            return "queued", f"{detail}, and no worker at {site} has {demand}"
        if demand.time_limit_s:
            return (
                "queued",
                f"{detail}, and it needs a worker with {demand.time_limit_s} s before its time limit",
            )
        if (
            block not in scheduler.queue.unleased
            and scheduler.queue.find_shard_awaited_for_space() is not None
        ):
            return "queued", f"{detail}, and the stores of {site} have little free space"
        if scheduler.queue.is_throttled and block not in scheduler.queue.unleased:
            return "queued", f"{detail}, and {site} has reached policy.max_unaccepted_jobs"
        share = (
            "" if scheduler.leases.slot_limit is None else ", the campaign's share once other jobs have ended"
        )
        return "queued", f"{detail}, on {scheduler.leases.slot_count:,} slot(s){share}"

    def _describe_silence(self, site: str) -> str | None:
        age_s = self.reporter.collect_reports()[site].age_s
        return f"{site} has been silent for {age_s:.0f} s" if age_s > STALE_AFTER_S else None

    def _list_missing_inputs(self, campaign: SiteCampaign, block: int) -> list[MissingInput]:
        scheduler, missing = self.dispatcher.get_scheduler(campaign.name), []
        for source in campaign.graph.all_inputs[block]:
            job_count = campaign.graph.job_counts[source]
            if scheduler and scheduler.queue.is_unreadable(source):
                missing.append(
                    MissingInput(source, job_count, f"unreadable at {campaign.site}, which is repairing it")
                )
            elif campaign.get_input_manifest(block, source) is None:
                missing.append(
                    MissingInput(source, job_count, self._describe_transfer(campaign, block, source))
                )
        return missing

    def _describe_transfer(self, campaign: SiteCampaign, reader: int, block: int) -> str | None:
        record, stage = campaign.ledger.records[block], campaign.graph.get_stage(block)
        if record.seal is None:
            return None
        if stage.needs_approval and campaign.ledger.awaits_approval(stage.name):
            return f"waits for `skyledger campaign approve --stage {stage.name}`"
        is_local = stage.phase == campaign.graph.get_stage(reader).phase
        size = (is_local and record.seal.input_bytes) or record.seal.published_bytes
        sources = [site for site in record.holders if site != campaign.site]
        transfer = f"{size:,} bytes are in transfer from {' or '.join(sources)}"
        if failure := self.receiver.get_failed_transfer(record.seal):
            transfer += (
                f", which has failed for {get_time() - failure.attempt.started_at:.0f} s: {failure.cause}"
            )
        return "; ".join([transfer, *filter(None, map(self._describe_silence, sources))])


def _describe_exhaustion(state: ExhaustedState, remedy: str) -> str:
    if state in (ExhaustedState.PROVEN, ExhaustedState.CONFIRMING):
        return state
    return f"{remedy}, because {state}"


def _find_excluded_jobs(campaign: SiteCampaign, block: int) -> BitMap:
    if progress := campaign.progress.get(block):
        return progress.excluded
    return get_operator_exclusions(campaign.ledger.records[block].seal) or BitMap()


def _split_by_outcome(parts: Iterator[_Part], excluded_jobs: BitMap) -> Iterator[_Part]:
    for part in parts:
        yield part._replace(jobs=part.jobs - excluded_jobs)
        yield _Part(part.jobs & excluded_jobs, part.state, f"excluded; {part.detail}", is_excluded=True)
