import subprocess
import sys
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path

import pytest

from tests.history.checker.history import CONCURRENT_CAMPAIGN
from tests.history.checker.promises import CHECKS
from tests.history.example import Example, build_lease


def remove_polls(example: Example) -> None:
    for request in example.requests.values():
        if request["method"] == "work.poll":
            request["method"] = "other"


def remove_isolated_report(example: Example) -> None:
    example.requests["isolated report"]["completions"] = example.replies["isolated report"]["verdicts"] = []


def hide_shortage_of_copies(example: Example) -> None:
    example.add_event(None, "fault", id="1", phase="begin", fault={"action": "destroy_site", "site": "lyra"})
    example.add_event(None, "fault", id="1", phase="active")
    example.time_s += 4
    example.add_status("late status", "westhaven", is_cut=True, lyra=(0, 0), westhaven=(3, 3))
    example.replies["late status"].update(release="root", shows_shortage=False)
    example.add_records("late records", [], "root")
    example.replies["late records"]["required_holders"] = ["lyra", "westhaven"]


def lease_unaccepted_manifest(example: Example) -> None:
    example.release.blocks[0].stage, example.release.blocks[1].stage = "fit", "summarize"
    example.add_poll("fit poll", "westhaven", "v2", build_lease(0, 1) | {"inputs": [[1, "33" * 32]]})


def add_fit_attempt(inputs: list, result: str = "accepted") -> Callable[[Example], None]:
    def add_attempt(example: Example) -> None:
        example.release.output_digests |= {
            ("fit.result", ()): "accepted",
            ("calibrate.sources", (7, 0)): "first",
            ("calibrate.sources", (7, 1)): "second",
        }
        example.add_event(
            None, "attempt", stage="fit", key=[], result=result, inputs={"calibrate.sources": inputs}
        )

    return add_attempt


def move_fault_to_past(example: Example) -> None:
    for event in example.events:
        if event.kind == "fault":
            event.time_s -= 60


def move_fault_to_future(example: Example) -> None:
    for event in example.events:
        if event.kind == "fault":
            event.tick += len(example.events)


def fail_call(name: str, code: str) -> Callable[[Example], None]:
    def replace_reply(example: Example) -> None:
        (event,) = (event for event in example.events if event.data is example.replies[name])
        event.kind = "error"
        event.data.update(code=code, message="planted")

    return replace_reply


def refuse_early_submission(example: Example) -> None:
    example.requests["first submission"]["campaign"] = "second"
    fail_call("first submission", "invalid")(example)


def exhaust_job_after_isolation(example: Example) -> None:
    remove_isolated_report(example)
    failure = {"block": 1, "epoch": 1, "jobs": [1], "pipeline_version": "v1"}
    request = {"completions": [], "failures": [failure | {"attempt": attempt} for attempt in (1, 2)]}
    example.add_call("late failures", "lyra", "work.report", request, verdicts=[])


def reassign_excluded_job(example: Example) -> None:
    blocks = [{"block": 0, "epoch": 1}]
    example.release.reassignments.append({"reason": "rebalance", "previous_owner": "lyra", "blocks": blocks})


def add_stall(example: Example, problem_count: int) -> None:
    example.time_s += 130
    example.add_status("stalled status", "westhaven", lyra=(0, 0), westhaven=(3, 3))
    example.replies["stalled status"]["problem_count"] = problem_count


def grant_to_open_poll(example: Example) -> None:
    example.add_poll("open poll", "westhaven", "v2", build_lease(1, 2) | {"lease_id": 7})
    reply = example.events.pop()
    example.add_call("last pause", "westhaven", "site.pause", {"is_paused": True})
    example.add_event(None, "grant", lease_ids=[7]).data["site"] = "westhaven"
    example.add_event("westhaven", "reply", **reply.data)


def append_action(entry: str) -> Callable[[Example], object]:
    return lambda example: example.replies["last records"]["actions"].append(entry)


def log_local_pause(entry_count: int, *, is_refused: bool = False) -> Callable[[Example], None]:
    def edit_example(example: Example) -> None:
        example.requests["local pause"]["reason"] = "command local pause"
        example.replies["last records"]["actions"] += ["command local pause"] * entry_count
        if is_refused:
            fail_call("local pause", "invalid")(example)

    return edit_example


def edit_reply(name: str, **fields: object) -> Callable[[Example], object]:
    return lambda example: example.replies[name].update(fields)


def edit_request(name: str, **fields: object) -> Callable[[Example], object]:
    return lambda example: example.requests[name].update(fields)


def grant_job_after_probe(
    probe_poll: str, probe_block: int, successes: dict[str, int]
) -> Callable[[Example], None]:
    """The probe is lease 7, and the job's first attempt is lease 8. `successes` has a lease id by poll."""

    def edit_example(example: Example) -> None:
        example.replies["updated poll"]["leases"][0]["lease_id"] = 8
        epoch = example.replies[probe_poll]["leases"][0]["epoch"] if probe_block else 1
        probe = build_lease(probe_block, epoch) | {"is_probe": True, "lease_id": 7}
        example.replies[probe_poll]["leases"].append(probe)
        for poll, lease_id in successes.items():
            example.requests[poll]["succeeded_lease_ids"] = [lease_id]
        example.replies["exhausted poll"]["leases"] = [build_lease(1, 2, attempt=3)]

    return edit_example


def rebuild_site_before(example: Example, poll: str) -> None:
    """Insert the marks of a rebuild of westhaven between the ticks of `poll` and the previous event."""
    index = next(index for index, event in enumerate(example.events) if event.data is example.requests[poll])
    data = {"id": "rebuild", "fault": {"action": "destroy_site", "site": "westhaven"}}
    example.events[index:index] = [
        replace(example.events[index], kind="fault", tick=index - 0.5, data=data | {"phase": phase})
        for phase in ("begin", "end")
    ]


def grant_job_after_probe_and_rebuild(example: Example) -> None:
    grant_job_after_probe("updated poll", 1, {})(example)
    rebuild_site_before(example, "running jobs")


def edit_fault(**fields: object) -> Callable[[Example], object]:
    return lambda example: example.fault.update(fields)


def edit_reassignment(**fields: object) -> Callable[[Example], object]:
    return lambda example: example.release.reassignments[0].update(fields)


VIOLATIONS: dict[str, dict[str, Callable[[Example], object]]] = {
    "check_recording": {"no polls": remove_polls},
    "check_acknowledged_results": {
        "replaced result": lambda example: example.release.blocks[1].fingerprints.reverse(),
        "lost without revocation": lambda example: example.release.reassignments.clear(),
    },
    "check_revocation_causes": {
        "fence after minority crash": edit_fault(action="kill", role="registry"),
        "fence after one cut link": edit_fault(action="cut_link", peer="westhaven"),
        "fence of healthy site": edit_fault(site="westhaven"),
        "fence long after fault": move_fault_to_past,
        "fence before fault": move_fault_to_future,
        "rebalance of done job": edit_reassignment(reason="rebalance"),
        "drain of done job": edit_reassignment(reason="drain"),
        "loss without disk fault": edit_reassignment(reason="loss"),
        "schema without conflict": edit_reassignment(reason="schema"),
        "stall without worker fault": edit_reassignment(reason="stall"),
    },
    "check_local_done_counts": {"forgotten job": edit_reply("first status", local_done_job_count=0)},
    "check_first_acknowledgements": {
        "two firsts": lambda example: example.add_report("second", "lyra", 1, 1, {0: "other"})
    },
    "check_epoch_owners": {"two owners": edit_reply("poll", leases=[build_lease(1, 2)])},
    "check_accepted_manifests": {
        "two accepted versions": edit_reply("fence records", changes=[[1, "westhaven", 2, "other"]])
    },
    "check_released_results": {
        "revoked epoch": edit_reassignment(previous_owner="westhaven", blocks=[{"block": 1, "epoch": 3}]),
        "revoked row": lambda example: setattr(example.release.blocks[1], "fingerprints", ["old-0", "new-1"]),
        "refused report": edit_reply("image report", verdicts=[{"is_revoked": True, "duplicate_jobs": []}]),
        "duplicate won": edit_reply("image report", verdicts=[{"is_revoked": False, "duplicate_jobs": [1]}]),
    },
    "check_consumed_inputs": {
        "other manifest": lambda example: example.release.blocks[0].inputs.update({1: "33" * 32}),
        "other lease": lambda example: example.requests["patch report"]["completions"][0].update(
            inputs_digest=""
        ),
        "other bytes": lambda example: example.release.consumed_images.update({99: [(("7", 0), b"old")]}),
    },
    "check_leased_inputs": {"unaccepted manifest": lease_unaccepted_manifest},
    "check_attempt_inputs": {
        "other bytes": add_fit_attempt([[[7, 0], "first"], [[7, 1], "revoked"]]),
        "unknown result": add_fit_attempt([[[7, 0], "first"], [[7, 1], "second"]], "other"),
    },
    "check_complete_inputs": {"missing input": add_fit_attempt([[[7, 0], "first"]])},
    "check_overcounts": {
        "done before report": edit_reply("first status", done_job_count=2),
        "partial block accepted": edit_reply("first status", accepted_job_count=1),
        "revoked job counted": edit_reply("fence status", done_job_count=1),
        "both epochs counted": edit_reply("last status", done_job_count=5, stale=True),
    },
    "check_monotonic_acceptance": {
        "accepted falls": edit_reply("last status", accepted_job_count=2),
        "release disappears": edit_reply("complete status", release="root"),
    },
    "check_stale_marks": {
        "own view is fresh": edit_reply("first frozen status", stale=False),
        "site is live": lambda example: example.replies["fence status"]["sites"]["lyra"].update(stale=False),
    },
    "check_frozen_views": {"stale view changes": edit_reply("second frozen status", done_job_count=0)},
    "check_isolated_progress": {
        "cut-off site stops": remove_isolated_report,
        "job is exhausted only later": exhaust_job_after_isolation,
    },
    "check_release_contents": {
        "missing block": lambda example: example.release.blocks.pop(0),
        "fewer jobs than submitted": lambda example: example.requests["submission"].update(job_count=4),
    },
    "check_root_digests": {
        "second publication": edit_reply("publication", release="other"),
        "second root in status": edit_reply("last status", release="other"),
    },
    "check_publication_order": {
        "early check passes": edit_reply("early check", reasons=[]),
        "early release": edit_reply("fence status", release="root"),
        "unaccepted block": edit_reply("last records", unaccepted_block_count=1),
    },
    "check_exports": {
        "different export": lambda example: example.export.update(tree_digest="other"),
        "partial export": lambda example: example.failed_export.update(tree_digest="partial"),
    },
    "check_refusals": {
        "false permanent refusal": edit_reply("early check", is_permanent=True),
        "blocked before any failure": edit_reply(
            "early check", is_permanent=True, reasons=["1 job(s) at westhaven failed 2 times"]
        ),
        "submission refused after the cancellation": fail_call("submission", "invalid"),
        "submission refused for another reason": refuse_early_submission,
        "blocked with every block accepted": edit_reply("resume records", unaccepted_block_count=0),
        "lost file beside exhausted jobs": lambda example: example.replies["blocked check"]["reasons"].append(
            "a manifest is gone from every site"
        ),
        "refusal reaches the operator": lambda example: example.add_event(
            "lyra", "permanent_refusal", reasons=["published as root"]
        ),
    },
    "check_command_outcomes": {
        "applied twice": append_action("command pause"),
        "never sent": append_action("command other"),
        "refused and applied": fail_call("pause", "invalid"),
        "local pause applied twice": log_local_pause(2),
        "local pause refused and applied": log_local_pause(1, is_refused=True),
        "local pause without its reason": append_action("pause_local"),
    },
    "check_audit_order": {
        "acknowledged and absent": edit_reply("pause records", actions=[]),
        "two orders": edit_reply("resume records", actions=["command resume", "command pause"]),
    },
    "check_released_audit_log": {
        "missing entry": lambda example: example.release.audit_log.pop(),
        "other order": lambda example: example.release.audit_log.reverse(),
        "other site": lambda example: example.release.audit_log[0].update(site="lyra"),
        "other jobs": lambda example: example.release.audit_log[-1].update(jobs=[[1, [0]]]),
    },
    "check_exclusion_effects": {
        "claims a done job": lambda example: example.release.audit_log[-1].update(
            jobs=[[0, [0]]], unaffected_jobs=[]
        )
    },
    "check_pauses": {"lease during pause": edit_reply("paused poll", leases=[build_lease(1, 2)])},
    "check_local_pauses": {
        "lease during pause": edit_reply("locally paused poll", leases=[build_lease(1, 2)]),
        "lease to a poll from before the pause": grant_to_open_poll,
        "pause ends without resume": lambda example: example.requests["local resume"].update(method="other"),
    },
    "check_fenced_sites": {"lease during fence": edit_reply("fenced poll", leases=[build_lease(1, 2)])},
    "check_drained_sites": {
        "unaccepted done job": lambda example: example.replies["last status"]["sites"]["westhaven"].update(
            accepted_job_count=2
        )
    },
    "check_exclusion_leases": {
        "excluded job runs": edit_reply("exclusion poll", leases=[build_lease(0, 1)]),
        "other job": edit_reply("exclusion poll", leases=[build_lease(1, 2, "command exclude")]),
        "before the command": edit_reply("updated poll", leases=[build_lease(0, 1, "command exclude")]),
    },
    "check_released_exclusions": {
        "runs in a later epoch": reassign_excluded_job,
        "other job": lambda example: example.release.exclusion_reasons.update({(1, 0): "command exclude"}),
    },
    "check_pipeline_versions": {
        "lease for replaced version": edit_reply("exclusion poll", leases=[build_lease(1, 2)]),
        "mislabelled result": lambda example: example.release.sources_sizes.add(("v2", 16)),
        "unknown version": lambda example: example.release.sources_sizes.add(("v3", 16)),
    },
    "check_exhausted_leases": {
        "lease without retry": edit_reply("exhausted poll", leases=[build_lease(1, 2, attempt=3)]),
        "retry of another job": edit_request("retry", jobs=[[1, [1]]]),
        "lease after a successful probe": grant_job_after_probe("second attempt", 1, {"exhausted poll": 7}),
        "lease after another stage's probe": grant_job_after_probe("second attempt", 0, {}),
        "lease after another site's probe": grant_job_after_probe("poll", 1, {}),
        "lease after the machine recovered": grant_job_after_probe("updated poll", 1, {"updated poll": 8}),
        "lease after a probe of the site before its rebuild": grant_job_after_probe_and_rebuild,
        "probe of an exhausted job": edit_reply(
            "exhausted poll", leases=[build_lease(1, 2) | {"is_probe": True, "lease_id": 7}]
        ),
    },
    "check_exhausted_jobs": {
        "exhausted after one attempt": edit_reply("running jobs", exhausted=[[1, [0]]]),
        "retry gives one attempt": edit_reply("retried jobs", exhausted=[[1, [0]]]),
    },
    "check_cancelled_work": {
        "lease": edit_reply("cancelled poll", leases=[build_lease(1, 1)]),
        "acknowledgement": edit_reply("cancelled report", verdicts=[{"is_revoked": False}]),
        "runs again": edit_reply("cancelled status", state="running"),
    },
    "check_cancelled_releases": {
        "publication succeeds": edit_reply("cancelled publication", reasons=[]),
        "release in status": edit_reply("cancelled status", release="root"),
    },
    "check_reused_results": {
        "unaccepted": lambda example: example.replies["source records"].update(
            changes=[[1, "lyra", 1, None]]
        ),
        "refused": lambda example: example.replies["source report"]["verdicts"][0].update(is_revoked=True),
        "unmarked": lambda example: example.release.reused_from.clear(),
        "invented": lambda example: example.release.reused_from.update({(1, 0): "source"}),
    },
    "check_superseded_work": {
        "lease": lambda example: example.replies["superseded poll"].update(leases=[build_lease(1, 1)]),
        "release": lambda example: example.replies["source records"].update(release="root"),
    },
    "check_prune_order": {
        "open successor": lambda example: example.requests["supersession"].update(
            campaign="source", action="prune"
        ),
    },
    "check_campaign_order": {"two running campaigns": edit_request("first submission", campaign="second")},
    "check_cancelled_files": {
        "file remains": lambda example: example.inventory["file_counts"].update(first=1)
    },
    "check_command_outputs": {
        "traceback": edit_reply("jobs retry --all-failed", exit_code=1, output="Traceback"),
        "error with exit code 0": edit_reply("jobs retry --all-failed", output='{"exit_code": 1}'),
    },
    "check_exit_codes": {
        "success after a timeout": fail_call("retry", "timeout"),
        "retry of nothing succeeds": edit_reply(
            "jobs retry --all-failed", output='{"dry_run": false, "retried_job_count": 0}'
        ),
        "exclusion of a done job succeeds": edit_reply(
            "jobs retry --all-failed", output='{"dry_run": false, "done_job_count": 1}'
        ),
        "only the pause succeeds": fail_call("supersession", "timeout"),
        "bad input takes effect": edit_reply("site fence westhaven --yes", exit_code=2),
    },
    "check_command_requests": {
        "other site": edit_request("fence_site", target_site="lyra"),
        "dry run commits": edit_request(
            "site fence westhaven --yes", arguments=["site", "fence", "westhaven"]
        ),
        "unconfirmed cancel": edit_request("cancel --campaign=first", arguments=["cancel"]),
        "job is not exhausted": edit_reply("exhausted jobs", exhausted=[]),
        "other detector": edit_request(
            "jobs retry --all-failed", arguments=["jobs", "retry", "--exposure=7", "--detector=1"]
        ),
    },
    "check_supersession_pauses": {
        "other campaign": edit_request("supersession pause", campaign="first"),
        "stays paused": edit_reply("submit first.toml --supersede", exit_code=1),
    },
    "check_readable_sites": {
        "first owner": lambda example: example.settings["readable_sites"]["7"].remove("lyra"),
        "owner after a fence": lambda example: example.settings["readable_sites"]["7"].remove("westhaven"),
    },
    "check_reported_shortages": {"destroyed holder": hide_shortage_of_copies},
    "check_silent_stalls": {"no problem": lambda example: add_stall(example, problem_count=0)},
    "check_link_caps": {"twice the cap": edit_reply("complete status", received_bytes={"lyra": 6_000_000})},
}


def test_valid_history_is_accepted() -> None:
    assert Example().list_failed_checks() == set()


@pytest.mark.parametrize(
    ("check", "name"), [(check, name) for check in VIOLATIONS for name in VIOLATIONS[check]]
)
def test_planted_violation_is_rejected(check: str, name: str) -> None:
    example = Example()
    VIOLATIONS[check][name](example)
    assert check in example.list_failed_checks()


def test_survey_job_that_read_every_accepted_input_is_accepted() -> None:
    add_fit_attempt([[[7, 0], "first"], [[7, 1], "second"]])(example := Example())
    assert example.list_failed_checks() == set()


def test_every_check_has_a_planted_violation() -> None:
    assert {check.__name__ for checks in CHECKS.values() for check in checks} == VIOLATIONS.keys()


def test_lease_after_a_failed_probe_is_accepted() -> None:
    example = Example()
    grant_job_after_probe("second attempt", 1, {})(example)
    assert example.list_failed_checks() == set()


def test_success_before_a_rebuild_does_not_end_a_failed_probe_with_a_lower_lease_id() -> None:
    example = Example()
    grant_job_after_probe("second attempt", 1, {"updated poll": 8})(example)
    assert example.list_failed_checks() == {"check_exhausted_leases"}
    rebuild_site_before(example, "running jobs")
    assert "check_exhausted_leases" not in example.list_failed_checks()


def test_later_grant_with_the_same_lease_id_does_not_move_a_poll() -> None:
    example = Example()
    example.add_poll("early poll", "westhaven", "v2", build_lease(1, 2) | {"lease_id": 7})
    example.add_call("last pause", "westhaven", "site.pause", {"is_paused": True})
    expected_checks = example.list_failed_checks()
    example.add_event(None, "grant", lease_ids=[7]).data["site"] = "westhaven"
    assert example.list_failed_checks() == expected_checks


def test_earlier_grant_with_the_same_lease_id_hides_no_violation() -> None:
    example = Example()
    example.add_event(None, "grant", lease_ids=[7]).data["site"] = "westhaven"
    example.add_call("last pause", "westhaven", "site.pause", {"is_paused": True})
    example.add_poll("late poll", "westhaven", "v2", build_lease(1, 2) | {"lease_id": 7})
    assert "check_local_pauses" in example.list_failed_checks()


@pytest.mark.parametrize(("subject", "is_rejected"), [(CONCURRENT_CAMPAIGN, False), ("second", True)])
def test_pause_concerns_only_its_own_campaigns_part_of_a_poll(subject: str, is_rejected: bool) -> None:
    example = Example()
    example.requests["paused poll"].update(campaign="second", others=[{"campaign": CONCURRENT_CAMPAIGN}])
    example.replies["paused poll"]["others"] = [{"subject": subject, "leases": [build_lease(1, 2)]}]
    assert example.list_failed_checks() == ({"check_pauses"} if is_rejected else set())


def test_stall_with_a_problem_is_accepted() -> None:
    example = Example()
    add_stall(example, problem_count=1)
    assert example.list_failed_checks() == set()


def test_majority_crash_is_a_cause_for_fencing() -> None:
    example = Example()
    example.fault.update(action="kill", role="registry", count=2)
    assert example.list_failed_checks() == set()


def test_unanswered_report_may_be_released() -> None:
    example = Example()
    example.events = [event for event in example.events if event.data is not example.replies["image report"]]
    assert example.list_failed_checks() == set()


@pytest.mark.parametrize("offset", [-100_000, 100_000])
def test_clocks_of_different_machines_are_not_compared(offset: int) -> None:
    example = Example()
    for event in example.events:
        if event.data is example.requests["image report"] or event.data is example.replies["image report"]:
            event.machine, event.tick, event.time_s = "other", event.tick + offset, event.time_s + offset
    example.replies["image report"]["request"] += offset
    assert example.list_failed_checks() == set()


@pytest.mark.slow
def test_checker_does_not_import_skyledger() -> None:
    script = "import sys, tests.history.check; assert 'skyledger' not in sys.modules"
    subprocess.run([sys.executable, "-c", script], cwd=Path(__file__).parents[2], check=True)
