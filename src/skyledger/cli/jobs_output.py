"""The human-readable output of the `jobs` commands."""

import itertools
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Any

from skyledger.cli.common import print_text
from skyledger.client.explanations import Explanation
from skyledger.client.listing import ListedStage
from skyledger.specs.stages import SHORTHAND_STAGES

MAX_LISTED_WORKERS = 6
_REMEDIES = (
    "`skyledger jobs retry --cause ID` after a repair",
    "`skyledger pipeline update` after a bug fix",
    "`skyledger jobs exclude --cause ID --reason TEXT` for unusable data",
)


def print_lines(lines: Iterable[str], silent_sites: Sequence[str]) -> None:
    for line in lines:
        print_text(line)
    for site in silent_sites:
        print(f"INCOMPLETE: {site} did not answer, so the state of its jobs is unknown")


def format_failures(answer: Mapping[str, Any]) -> Iterator[str]:
    yield f"failed jobs: {_format_counts(answer['exhausted_job_count'], answer['retrying_job_count'])}"
    for item in answer["causes"]:
        yield f"\n[{item.id}] {item.cause}"
        yield f"  jobs      {_format_counts(item.exhausted_job_count, item.retrying_job_count)}"
        if item.message != item.cause:
            yield f"  message   {item.message}"
        yield f"  examples  {', '.join(item.examples)}"
        yield f"  sites     {', '.join(f'{site} ({count:,})' for site, count in item.sites.items())}"
        yield f"  workers   {_join_names(item.workers[:MAX_LISTED_WORKERS], len(item.workers))}"
        yield f"  versions  {', '.join(item.versions)}"
        yield from (f"  waiting   {reason}" for reason in item.wait_reasons)
        yield f"  traceback `skyledger jobs logs --cause {item.id}`"
    if exhausted := [item for item in answer["causes"] if item.exhausted_job_count]:
        *remedies, last_remedy = _REMEDIES if any(item.is_excludable for item in exhausted) else _REMEDIES[:2]
        yield f"\nnext step: run {', '.join(remedies)}, or {last_remedy}"


def format_logs(answer: Mapping[str, Any]) -> Iterator[str]:
    if sites := answer["sites_with_dropped_reports"]:
        yield (
            f"the latest report of a selected job was not kept at {', '.join(sites)}; "
            "`skyledger jobs why` shows a job's cause, and `skyledger jobs retry` gives it a new report"
        )
    elif not answer["attempts"]:
        yield "no selected job has failed and still lacks an outcome"
    for item in answer["attempts"]:
        yield (
            f"=== {_join_names(item.jobs, item.job_count)}: attempt {item.attempt} on {item.worker} "
            f"({item.site}, epoch {item.epoch}, version {item.pipeline_version})"
        )
        if item.log is None:
            yield item.message
        else:
            yield item.message.partition("\n")[0]  # The rest of `message` repeats the end of the log.
            yield f"--- log\n{item.log.rstrip()}"
        if item.log_error:
            yield f"--- the log is unreadable: {item.log_error}"


def format_explanations(answer: Mapping[str, Any]) -> Iterator[str]:
    for item in answer["jobs"]:
        detectors = f" detector {_format_ranges(item.detectors)}" if item.detectors else ""
        band = f" band {item.band}" if item.band is not None else ""
        yield f"{_format_stage(item.stage)}{answer['subject']}{detectors}{band}: {_describe_state(item)}"
        for source in item.waits_for:
            stage = _format_stage(source.stage) or "input "
            yield f"  {source.job_count:,} {stage}job(s): {_describe_state(source)}"
        if item.omitted_block_count:
            yield f"  and {item.omitted_block_count:,} more input block(s)"


def format_retry(answer: Mapping[str, Any]) -> Iterator[str]:
    yield from _format_selection(answer)
    verb = "would retry" if answer["dry_run"] else "retrying"
    yield f"{verb} {answer['retried_job_count']:,} exhausted job(s)"


def format_exclusion(answer: Mapping[str, Any]) -> Iterator[str]:
    yield from _format_selection(answer)
    yield f"{'would exclude' if answer['dry_run'] else 'excluded'} {answer['excluded_job_count']:,} job(s)"
    if job_count := answer["already_excluded_job_count"]:
        yield f"{job_count:,} selected job(s) were already excluded"
    if job_count := answer["unconfirmed_job_count"]:
        yield (
            f"{job_count:,} more job(s) are at a silent, fenced or lagging site, and will be excluded unless "
            "that site's result is accepted; repeat the command to find out"
        )


def _format_selection(answer: Mapping[str, Any]) -> Iterator[str]:
    if listing := answer.get("selection"):
        for stage in listing.stages:
            yield from (f"{_format_stage(stage.name)}{line}" for line in _format_stage_jobs(stage))
        if listing.unlisted_job_count:
            yield f"and {listing.unlisted_job_count:,} more job(s)"


def _format_stage_jobs(stage: ListedStage) -> Iterator[str]:
    for item in stage.exposures:
        detectors = f" detector {_format_ranges(item.detectors)}" if item.detectors else ""
        yield f"exposure {item.exposure_id}{detectors}"
    for band in sorted(set(stage.bands)):
        patches = [patch for patch, item in zip(stage.patches, stage.bands, strict=True) if item == band]
        yield f"patch {_format_ranges(patches)} band {band}"
    if stage.patches and not stage.bands:
        yield f"patch {_format_ranges(stage.patches)}"
    if not (stage.exposures or stage.patches):
        yield "survey"


def _format_stage(name: str) -> str:
    """The key of a job implies the shorthand's stage."""
    return "" if name in (stage.name for stage in SHORTHAND_STAGES) else f"{name} "


def _format_counts(exhausted_count: int, retrying_count: int) -> str:
    return f"{exhausted_count:,} exhausted, {retrying_count:,} still retrying"


def _describe_state(item: Explanation) -> str:
    text = f"{item.state} (block {item.block}, {item.owner}, epoch {item.epoch}): {item.detail}"
    return (
        text
        if item.exclusion_reason is None
        else f"{text}; covered by the exclusion {item.exclusion_reason!r}"
    )


def _join_names(names: Sequence[str], total_count: int) -> str:
    return ", ".join(names) + (f" and {total_count - len(names):,} more" if total_count > len(names) else "")


def _format_ranges(values: Sequence[int | str]) -> str:
    """Return ascending `values` as, for example, "0-3,7,N4"."""
    groups = itertools.groupby(
        enumerate(values), key=lambda item: item[1] - item[0] if isinstance(item[1], int) else item[1]
    )
    runs = ([value for _, value in group] for _, group in groups)
    return ",".join(f"{run[0]}-{run[-1]}" if len(run) > 1 else str(run[0]) for run in runs)
