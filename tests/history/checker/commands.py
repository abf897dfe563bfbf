"""A command line sends what its arguments say, and its exit code and output say what happened."""

import itertools
import json
from collections.abc import Iterator
from typing import Any

from tests.history.checker.actions import ActionLog
from tests.history.checker.attempts import list_exhausted_jobs
from tests.history.checker.history import Call, History
from tests.history.checker.release import Release

WRITE_METHODS = ("campaign.commit_action", "campaign.submit", "site.pause")
BAD_INPUT_EXIT_CODE = 2
SUPERSESSION_ACTIONS = ["prepare_supersession", "resume"]


def check_command_outputs(history: History, _release: Release) -> Iterator[str]:
    """The output is one JSON object, which describes an error unless the exit code is 0."""
    for call, reply in history.list_replies("command"):
        output = _parse_output(reply)
        if not output or output.get("exit_code", 0) != reply["exit_code"]:
            yield f"{_describe_command(call)} exited with {reply['exit_code']}: {reply['output']!r}"


def check_exit_codes(history: History, _release: Release) -> Iterator[str]:
    """Code 0 follows an acknowledged write, unless nothing was to change. Code 2 means no effect."""
    log = ActionLog(history)
    for call, reply in history.list_replies("command"):
        writes = _list_writes(history, call)
        is_acknowledged = any(write.reply for write in writes)
        is_logged = any(write.request.data.get("reason") in log.entries for write in writes)
        needs_write = not (is_acknowledged or _is_repeated_submission(history, call))
        if reply["exit_code"] == 0 and needs_write and _reports_change(_parse_output(reply)):
            yield f"{_describe_command(call)} succeeded without an acknowledged write"
        if reply["exit_code"] == 0 and _reports_omission(_parse_output(reply)):
            yield f"{_describe_command(call)} succeeded, but did less than it was asked"
        if reply["exit_code"] == BAD_INPUT_EXIT_CODE and (is_acknowledged or is_logged):
            yield f"{_describe_command(call)} reported bad input, but took effect"


def check_command_requests(history: History, release: Release) -> Iterator[str]:
    for call in history.calls["command"]:
        for write in _list_writes(history, call):
            request, expected = write.request.data, _derive_request(call)
            if expected is None or not expected.items() <= request.items():
                yield f"{_describe_command(call)} sent {request}; expected {expected}"
            jobs = {(block, job) for block, jobs in request.get("jobs", ()) for job in jobs}
            if jobs and (extra_jobs := jobs - _select_jobs(history, release, call)):
                yield f"{_describe_command(call)} does not select block and job {min(extra_jobs)}"


def check_supersession_pauses(history: History, _release: Release) -> Iterator[str]:
    """`submit --supersede` pauses only the campaign that it closes, and resumes it exactly if it fails."""
    for call, reply in history.list_replies("command"):
        requests = [item.request.data for item in _list_supersession_pauses(history, call)]
        if not requests:
            continue
        actions = [action for action, _ in itertools.groupby(request["action"] for request in requests)]
        if actions != (SUPERSESSION_ACTIONS if reply["exit_code"] else SUPERSESSION_ACTIONS[:1]):
            yield f"{_describe_command(call)} sent {actions}, and exited with {reply['exit_code']}"
        campaigns = {request["campaign"] for request in requests}
        campaigns.update(write.request.data.get("supersedes") for write in _list_writes(history, call))
        if len(campaigns) > 1:
            yield f"{_describe_command(call)} acted on the campaigns {campaigns}"


def _derive_request(call: Call) -> dict[str, Any] | None:
    """Return fields of the only write that the command may send, or None if it may send none."""
    match arguments := call.request.data["arguments"]:
        case ["pause" | "resume" as action, *options]:
            return {"is_paused": action == "pause"} if "--local" in options else {"action": action}
        case ["cancel", *_] if campaigns := _list_values(call, "--campaign"):
            return {"action": "cancel", "campaign": campaigns[-1]}
        case ["cancel", *_] if "--yes" in arguments:
            return {"action": "cancel"}
        case ["site", action, site, *_] if action != "fence" or "--yes" in arguments:
            return {"action": f"{action}_site", "target_site": site}
        case ["jobs", action, *_] if "--dry-run" not in arguments:
            return {"action": action}
        case ["pipeline", "update", *_]:
            return {"action": "update_pipeline"}
        case ["campaign", "prune", name, *_]:
            return {"action": "prune", "campaign": name}
        case ["submit", *_]:
            return {"method": "campaign.submit"}
    return None


def _select_jobs(history: History, release: Release, call: Call) -> set[tuple[int, int]]:
    """Use the manifests for a selection by exposure. Any other selection is of exhausted jobs."""
    exposures, detectors = _list_values(call, "--exposure"), _list_values(call, "--detector")
    if exposures:
        return {
            job
            for job, (exposure, detector) in release.image_keys.items()
            if exposure in exposures and (not detectors or str(detector) in detectors)
        }
    return {
        (job.block, job.job)
        for query, job in list_exhausted_jobs(history)
        if query.request.process == call.request.process
    }


def _list_values(call: Call, option: str) -> list[str]:
    pairs = (argument.partition("=") for argument in call.request.data["arguments"])
    return [value for name, _, value in pairs if name == option]


def _list_writes(history: History, command: Call) -> list[Call]:
    calls, pauses = (
        history.process_calls[command.request.process],
        _list_supersession_pauses(history, command),
    )
    return [call for call in calls if call.request.data["method"] in WRITE_METHODS and call not in pauses]


def _list_supersession_pauses(history: History, command: Call) -> list[Call]:
    if "--supersede" not in command.request.data["arguments"]:
        return []
    calls = history.process_calls[command.request.process]
    return [call for call in calls if call.request.data.get("action") in SUPERSESSION_ACTIONS]


def _is_repeated_submission(history: History, command: Call) -> bool:
    if _derive_request(command) != {"method": "campaign.submit"}:
        return False
    name = _parse_output(command.reply.data).get("campaign")
    replies = (call.reply.data for call in history.process_calls[command.request.process] if call.reply)
    return any(name in reply.get("campaigns", ()) for reply in replies)


def _parse_output(reply: dict[str, Any]) -> dict[str, Any]:
    try:
        return json.loads(reply["output"])
    except json.JSONDecodeError:
        return {}


def _reports_change(output: dict[str, Any]) -> bool:
    match output:
        case {"entries": _} | {"dry_run": True} | {"retried_job_count": 0} | {"excluded_job_count": 0}:
            return False
        case {"previous_version": previous_version, "version": version}:
            return previous_version != version
    return True


def _reports_omission(output: dict[str, Any]) -> bool:
    match output:
        case {"dry_run": False, "retried_job_count": 0}:
            return True
        case {"dry_run": False, "done_job_count": done_job_count}:
            return done_job_count > 0
    return False


def _describe_command(call: Call) -> str:
    return f"`{' '.join(call.request.data['arguments'])}` ({call})"
