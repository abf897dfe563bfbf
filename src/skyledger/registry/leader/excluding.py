"""Applies `on_exhausted = "exclude"`: has workers exclude the jobs that fail by their own fault."""

from msgspec.structs import replace
from pyroaring import BitMap

from skyledger.ledger.exclusion_limits import find_excess_failures
from skyledger.protocol.problems import Problem
from skyledger.protocol.work import Failure
from skyledger.registry.failure_queries import describe_failed_jobs, list_policy_exclusions
from skyledger.registry.failures import ExhaustedState
from skyledger.registry.leader.context import CampaignContext
from skyledger.registry.leader.dispatch import CampaignDispatcher
from skyledger.registry.leader.reporting import Reporter

REVIEW_INTERVAL_S = 0.25


class JobExcluder:
    def __init__(self, context: CampaignContext, dispatcher: CampaignDispatcher, reporter: Reporter) -> None:
        self._context = context
        self._dispatcher = dispatcher
        self._reporter = reporter
        self._excess_stages: set[str] = set()  # Those whose failures exceeded a limit at the last review.
        self._withheld: dict[int, BitMap] = {}  # By block: the proven jobs that a limit keeps from exclusion.

    def start(self) -> None:
        context = self._context
        context.problem_sources.append(self._describe_withheld_jobs)
        context.run_on_events(
            self._review_failures, context.watch_entries(Failure), min_interval_s=REVIEW_INTERVAL_S
        )

    def _describe_withheld_jobs(self) -> list[Problem]:
        """Only name the causes. Each observer derives the blocking problem from its own reports."""
        if not self._excess_stages or (scheduler := self._dispatcher.scheduler) is None:
            return []
        campaign = scheduler.campaign
        proven = scheduler.attributor.classify_all_jobs().get(ExhaustedState.PROVEN, {})
        jobs = {
            block: proven[block] for block in proven if campaign.get_stage_name(block) in self._excess_stages
        }
        return [replace(item, is_blocking=False) for item in describe_failed_jobs(campaign, jobs)[1]]

    async def _review_failures(self) -> float | None:
        campaign, scheduler = self._context.campaign, self._dispatcher.scheduler
        if campaign.policy.on_exhausted != "exclude" or not any(
            progress.exhausted for progress in campaign.progress.values()
        ):
            self._excess_stages, self._withheld = set(), {}
            return None
        if scheduler is None:
            self._withheld = {}
            return REVIEW_INTERVAL_S
        self._reporter.refresh_report(
            campaign.name
        )  # The limits must count every job that is excluded below.
        reports = [aged.report for aged in self._reporter.collect_reports(campaign.name).values()]
        self._excess_stages = stages = {
            stage for site, stage in find_excess_failures(campaign.ledger, reports) if site == campaign.site
        }
        for block, jobs in self._withheld.items():
            # The end of an outage may have ended the excess, so these jobs must be confirmed again.
            if block in campaign.progress and campaign.get_stage_name(block) not in stages:
                scheduler.attributor.reset_jobs(block, jobs)
        proven = scheduler.attributor.classify_all_jobs().get(ExhaustedState.PROVEN, {})
        self._withheld = {
            block: proven.pop(block) for block in list(proven) if campaign.get_stage_name(block) in stages
        }
        self._dispatcher.site.set_policy_exclusions(campaign.name, list_policy_exclusions(campaign, proven))
        return REVIEW_INTERVAL_S
