"""A small valid history. Lyra is cut off and fenced, and westhaven redoes its image block 1.

Westhaven's operator pauses, fences, updates the pipeline and excludes the patch job, which finishes first.
It also retries an exhausted job.
An earlier campaign is cancelled, and another is superseded, reused and pruned.
"""

import contextlib
import hashlib
import json
from collections.abc import Iterator
from typing import Any

from tests.history.checker.events import Event
from tests.history.checker.history import History
from tests.history.checker.promises import find_violations
from tests.history.checker.release import Block, Release

IMAGE_MANIFEST, PATCH_MANIFEST = "11" * 32, "22" * 32
INPUTS_DIGESTS = [hashlib.sha256(bytes.fromhex(IMAGE_MANIFEST)).hexdigest(), hashlib.sha256().hexdigest()]


def build_lease(
    block: int, epoch: int, exclusion_reason: str | None = None, attempt: int = 1
) -> dict[str, Any]:
    return {
        "block": block,
        "epoch": epoch,
        "jobs": [0],
        "attempt": attempt,
        "exclusion_reason": exclusion_reason,
    }


class Example:
    """Tests plant violations by editing `release` or the data in `requests`, `replies` and `events`."""

    def __init__(self) -> None:
        self.events: list[Event] = []
        self.requests: dict[str, dict[str, Any]] = {}
        self.replies: dict[str, dict[str, Any]] = {}
        self.fault: dict[str, Any] = {"action": "isolate_site", "site": "lyra"}
        self.time_s = 0.0
        self._process: str | None = None
        self.release = Release(
            root_digest="root",
            tree_digest="tree",
            job_count=3,
            reassignments=[
                {"reason": "fence", "previous_owner": "lyra", "blocks": [{"block": 1, "epoch": 2}]}
            ],
            audit_log=[],
            pipeline_parameters={"v1": {"sources_bytes": 16}, "v2": {"sources_bytes": 17}},
            sources_sizes={("v2", 17)},
            blocks={
                0: Block("westhaven", 1, PATCH_MANIFEST, ["patch"], {1: IMAGE_MANIFEST}, "patches"),
                1: Block("westhaven", 2, IMAGE_MANIFEST, ["new-0", "new-1"], stage="images"),
            },
            images={("7", 0): b"new"},
            image_keys={(1, 0): ("7", 0), (1, 1): ("7", 1)},
            consumed_images={99: [(("7", 0), b"new")]},
        )
        self.settings = self.add_event(
            "lyra",
            "settings",
            readable_sites={"7": ["lyra", "westhaven"]},
            link_caps=[["lyra", "westhaven", 8]],
        ).data
        self._record_supersession()
        self._record_cancellation()
        self._record_outage()
        self._record_commands()
        self._record_publication()
        self.add_call("prune", "lyra", "campaign.commit_action", {"campaign": "source", "action": "prune"})

    def list_failed_checks(self) -> set[str]:
        violations = find_violations(History(self.events), self.release)
        return {violation.split()[1].rstrip(":") for violation in violations}

    def add_event(self, site: str | None, kind: str, **data: Any) -> Event:
        self.events.append(
            Event("machine", self._process or f"{site}", site, len(self.events), self.time_s, kind, data)
        )
        return self.events[-1]

    def add_call(self, name: str, site: str, method: str, request: dict[str, Any], **reply: Any) -> None:
        event = self.add_event(site, "request", method=method, target=f"{site}-registry-0", **request)
        self.requests[name] = event.data
        self.replies[name] = self.add_event(site, "reply", request=event.tick, **reply).data

    def add_report(self, name: str, site: str, block: int, epoch: int, results: dict[int, str]) -> None:
        completion = {"block": block, "epoch": epoch, "inputs_digest": INPUTS_DIGESTS[block]}
        completion |= {"jobs": list(results), "fingerprints": list(results.values())}
        verdict = {"is_revoked": False, "duplicate_jobs": []}
        self.add_call(
            name, site, "work.report", {"completions": [completion], "failures": []}, verdicts=[verdict]
        )

    def add_status(self, name: str, site: str, *, is_cut: bool = False, **counts: tuple[int, int]) -> None:
        """`counts` has each site's accepted and done job counts."""
        sites = {
            key: {"stale": is_cut and key != site, "accepted_job_count": accepted, "done_job_count": done}
            | {"paused": False, "drain": None}
            for key, (accepted, done) in counts.items()
        }
        accepted, done = map(sum, zip(*counts.values(), strict=True))
        status = {"stale": is_cut and site == "lyra", "accepted_job_count": accepted, "done_job_count": done}
        status |= {"total_job_count": 3, "local_done_job_count": counts[site][1]}
        status |= {"state": "running", "problem_count": 0}
        status |= {"campaign": "second", "store_count": 3, "received_bytes": dict.fromkeys(counts, 0)}
        self.add_call(name, site, "campaign.status", {}, sites=sites, release=None, **status)

    def add_records(self, name: str, changes: list[list[Any]], release: str | None = None) -> None:
        reply = {"history_length": 1, "unaccepted_block_count": 0 if release else 2, "max_attempts": 2}
        reply["actions"] = [entry["reason"] for entry in self.release.audit_log]
        self.add_call(name, "westhaven", "campaign.records", {}, changes=changes, release=release, **reply)

    def add_command(self, action: str, **fields: Any) -> None:
        command = {"action": action, "reason": f"command {action}", **fields}
        self.add_call(action, "westhaven", "campaign.commit_action", command)
        self.release.audit_log.append({"site": "westhaven", **command})
        self.add_records(f"{action} records", [])

    def add_poll(self, name: str, site: str, version: str, *leases: dict[str, Any]) -> None:
        self.add_call(name, site, "work.poll", {"pipeline_version": version}, leases=list(leases))

    def add_failure(self, name: str, attempt: int) -> None:
        failure = {"block": 1, "epoch": 2, "jobs": [0], "attempt": attempt, "pipeline_version": "v2"}
        self.add_call(
            name, "westhaven", "work.report", {"completions": [], "failures": [failure]}, verdicts=[]
        )

    @contextlib.contextmanager
    def open_command_line(self, line: str, site: str, **output: object) -> Iterator[None]:
        self._process = line
        request = self.add_event(site, "request", method="command", arguments=line.split())
        yield
        reply = {"exit_code": output.get("exit_code", 0), "output": json.dumps(output)}
        self.requests[line] = request.data
        self.replies[line] = self.add_event(site, "reply", request=request.tick, **reply).data
        self._process = None

    def _record_supersession(self) -> None:
        source = {"campaign": "source"}
        self.add_report("source report", "lyra", 1, 1, {1: "new-1"})
        self.requests["source report"].update(source)
        with self.open_command_line("submit first.toml --supersede", "lyra", campaign="first"):
            pause = {"campaign": "source", "action": "prepare_supersession", "reason": "submit --supersede"}
            self.add_call("supersession pause", "lyra", "campaign.commit_action", pause)
            self.add_call(
                "supersession", "lyra", "campaign.submit", {"campaign": "first", "supersedes": "source"}
            )
        self.add_call(
            "source records", "lyra", "campaign.records", source, changes=[[1, "lyra", 1, "33" * 32]]
        )
        self.add_call("superseded poll", "lyra", "work.poll", source, leases=[])
        self.release.reused_from[1, 1] = "source"

    def _record_cancellation(self) -> None:
        first = {"campaign": "first"}
        self.add_call("uncancelled poll", "lyra", "work.poll", first, leases=[build_lease(1, 1)])
        self.add_call("first submission", "lyra", "campaign.submit", first | {"job_count": 3})
        with self.open_command_line("cancel --campaign=first", "lyra", state="cancelled"):
            self.add_call("cancel", "lyra", "campaign.commit_action", first | {"action": "cancel"})
        self.add_call("uninformed poll", "westhaven", "work.poll", first, leases=[build_lease(0, 1)])
        self.add_call("cancelled poll", "lyra", "work.poll", first, leases=[])
        self.add_call("cancelled report", "lyra", "work.report", first, verdicts=[{"is_revoked": True}])
        self.add_call("cancelled status", "lyra", "campaign.status", first, state="cancelled", release=None)
        self.add_call(
            "cancelled publication", "lyra", "release.publish", first, release=None, reasons=["cancelled"]
        )

    def _record_retry(self) -> None:
        self.add_failure("first failure", 1)
        self.add_poll("second attempt", "westhaven", "v2", build_lease(1, 2, attempt=2))
        self.add_failure("second failure", 2)
        self.add_poll("exhausted poll", "westhaven", "v2")
        refusal = {"reasons": ["1 job(s) at westhaven failed 2 times"], "is_permanent": True}
        self.add_call("blocked check", "westhaven", "release.publish", {}, release=None, **refusal)
        self.add_event("westhaven", "permanent_refusal", reasons=refusal["reasons"])
        with self.open_command_line("jobs retry --all-failed", "westhaven", retried_job_count=1):
            self.add_call("exhausted jobs", "westhaven", "jobs.failures", {}, exhausted=[[1, [0]]])
            self.add_command("retry", jobs=[[1, [0]]])
        self.add_poll("third attempt", "westhaven", "v2", build_lease(1, 2, attempt=3))
        self.add_call("retried jobs", "westhaven", "jobs.failures", {}, exhausted=[])

    def _record_outage(self) -> None:
        for site in ("lyra", "westhaven"):
            self.add_event(site, "header", registry_count=3, store_count=3, pack_copies=2)
        self.add_call("submission", "lyra", "campaign.submit", {"job_count": 3})
        self.add_poll("poll", "lyra", "v1", build_lease(1, 1))
        self.add_report("first report", "lyra", 1, 1, {0: "old-0"})
        self.add_status("first status", "lyra", lyra=(0, 1), westhaven=(0, 0))
        records = {"history_length": 0, "unaccepted_block_count": 2, "release": None, "actions": []}
        records["max_attempts"] = 2
        self.add_call(
            "first records", "lyra", "campaign.records", {}, changes=[[1, "lyra", 1, None]], **records
        )
        self.add_call(
            "early check",
            "lyra",
            "release.publish",
            {},
            release=None,
            reasons=["unaccepted jobs"],
            is_permanent=False,
        )
        self.failed_export = self.add_event("lyra", "export", release=None, tree_digest=None).data
        self.add_event(None, "fault", id="0", phase="begin", fault=self.fault)
        self.add_event(None, "fault", id="0", phase="active")
        self.time_s = 4
        self.add_status("first frozen status", "lyra", is_cut=True, lyra=(0, 1), westhaven=(0, 0))
        self.time_s = 9
        self.add_status("second frozen status", "lyra", is_cut=True, lyra=(0, 1), westhaven=(0, 0))
        self.add_report("isolated report", "lyra", 1, 1, {1: "old-1"})
        self.add_records("fence records", [[0, "westhaven", 1, None], [1, "westhaven", 2, None]])
        self.add_status("fence status", "westhaven", is_cut=True, lyra=(0, 0), westhaven=(0, 0))
        self.add_event(None, "fault", id="0", phase="end")

    def _record_commands(self) -> None:
        self.add_command("pause")
        self.add_poll("paused poll", "westhaven", "v1")
        self.add_command("resume")
        self.add_call("local pause", "westhaven", "site.pause", {"is_paused": True})
        self.add_poll("locally paused poll", "westhaven", "v1")
        self.add_call("local resume", "westhaven", "site.pause", {"is_paused": False})
        with self.open_command_line("site fence westhaven --yes", "westhaven", dry_run=False):
            self.add_command("fence_site", target_site="westhaven")
        self.time_s = 12
        self.add_poll("fenced poll", "westhaven", "v1")
        self.add_command("resume_site", target_site="westhaven")
        self.add_command("update_pipeline", pipeline_version="v2")
        self.add_poll("updated poll", "westhaven", "v2", build_lease(1, 2), build_lease(0, 1))
        self.add_call("running jobs", "westhaven", "jobs.failures", {}, exhausted=[])
        self._record_retry()
        self.add_command("exclude", jobs=[[0, [0]]])
        self.release.audit_log[-1].update(jobs=[], unaffected_jobs=[[0, [0]]])
        self.add_poll("exclusion poll", "westhaven", "v1", build_lease(0, 1, "command exclude"))

    def _record_publication(self) -> None:
        self.add_report("image report", "westhaven", 1, 2, {0: "new-0", 1: "new-1"})
        self.add_report("patch report", "westhaven", 0, 1, {0: "patch"})
        self.add_status("complete status", "westhaven", lyra=(0, 0), westhaven=(3, 3))
        self.add_call(
            "publication", "westhaven", "release.publish", {}, release="root", reasons=[], is_permanent=False
        )
        accepted = [[0, "westhaven", 1, PATCH_MANIFEST], [1, "westhaven", 2, IMAGE_MANIFEST]]
        self.add_records("last records", accepted, "root")
        self.add_status("last status", "westhaven", lyra=(0, 0), westhaven=(3, 3))
        self.replies["last status"]["sites"]["westhaven"]["drain"] = "drained"
        self.inventory = self.add_event(
            None, "inventory", store="lyra-store-0", file_counts={"second": 4}
        ).data
        self.export = self.add_event("westhaven", "export", release="root", tree_digest="tree").data
