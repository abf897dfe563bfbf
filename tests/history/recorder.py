"""Appends a process's calls to a history file. `tests.history.checker.events` describes the format."""

import contextlib
import os
import secrets
import time
import zlib
from collections.abc import AsyncIterator, Iterable
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace
from pyroaring import BitMap
from xxhash import xxh3_128_hexdigest

from skyledger.config.cluster import ClusterConfig
from skyledger.net.rpc import Method, Network, RpcError
from skyledger.net.transport import open_network
from skyledger.protocol import control, operator, spool, work
from skyledger.protocol.jobs import LIST_FAILURES, SitePause
from skyledger.protocol.records import BlockRecord, Release
from tests.history.checker.events import FILE_SUFFIX, FORMAT, GZIP_WINDOW_BITS
from tests.history.checker.rows import fingerprint_reported_rows

RECORDED_METHOD_PREFIXES = ("work.", "campaign.", "release.", "site.pause", LIST_FAILURES.name)
MAX_REASONS = 3
VIEW_FIELDS = ("stale", "accepted_job_count", "done_job_count")


class Recorder:
    """Each event reaches the kernel before `append_event` returns, so it survives SIGKILL."""

    def __init__(self, directory: Path, name: str, site: str | None = None, **header: int) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        self._counter = (directory / "ticks").open("ab", buffering=0)
        self._file = (directory / f"{name}-{secrets.token_hex(4)}{FILE_SUFFIX}").open("xb")
        self._compressor = zlib.compressobj(wbits=GZIP_WINDOW_BITS)
        self.append_event("header", format=FORMAT, site=site, **header)

    def append_event(self, kind: str, **data: object) -> int:
        """Return the event's tick."""
        time_s = round(time.monotonic(), 3)
        # An append is atomic, so the resulting offset is unique among the directory's processes.
        self._counter.write(b".")
        tick = os.lseek(self._counter.fileno(), 0, os.SEEK_CUR)
        line = msgspec.json.encode([tick, time_s, kind, data]) + b"\n"
        self._file.write(self._compressor.compress(line) + self._compressor.flush(zlib.Z_SYNC_FLUSH))
        self._file.flush()
        return tick

    @contextlib.asynccontextmanager
    async def open_network(self, *arguments: Any) -> AsyncIterator["RecordingNetwork"]:
        async with open_network(*arguments) as network:
            yield RecordingNetwork(network, self)

    def close(self) -> None:
        with self._counter, self._file:
            self._file.write(self._compressor.flush())


def create_site_recorder(directory: Path, cluster: ClusterConfig, site: str, role: str) -> Recorder:
    return Recorder(
        directory,
        f"{site}-{role}",
        site,
        registry_count=len(cluster.sites[site].registry),
        store_count=len(cluster.sites[site].stores),
        pack_copies=cluster.get_pack_copies(site),
    )


class RecordingNetwork:
    """Records each request to a registry before it is sent, and each reply before the caller sees it."""

    def __init__(self, network: Network, recorder: Recorder) -> None:
        self._network = network
        self._recorder = recorder
        self._block_records: dict[str, list[BlockRecord]] = {}  # By campaign.
        self._worker = None
        self._spooled_rows: dict[str, memoryview] = {}  # By digest.
        self._poll_ticks: dict[int, int] = {}  # By revision of the open poll.

    def __getattr__(self, name: str) -> Any:
        return getattr(self._network, name)

    async def call(self, target: str, method: Method[Any, Any], request: Any, **options: Any) -> Any:
        if method is spool.SPOOL_ROWS:
            self._spooled_rows[xxh3_128_hexdigest(request.rows)] = request.rows
        if not method.name.startswith(RECORDED_METHOD_PREFIXES):
            return await self._network.call(target, method, request, **options)
        append_event = self._recorder.append_event
        fields = _describe_request(self._add_spooled_rows(request) if method is work.REPORT_WORK else request)
        tick = append_event("request", method=method.name, target=target, **fields)
        if method is work.POLL_WORK:
            if request.first_sequence not in self._poll_ticks or request.worker != self._worker:
                self._poll_ticks, self._worker = {}, request.worker
            self._poll_ticks.setdefault(request.sequence, tick)
        try:
            reply = await self._network.call(target, method, request, **options)
        except RpcError as error:
            append_event("error", request=tick, code=error.code, message=str(error))
            raise
        if method is work.REPORT_WORK and (reply.stale_holders or reply.needs_upload):
            append_event("error", request=tick, code="unavailable", message=f"not committed: {reply}")
        elif method is not work.POLL_WORK:
            append_event("reply", request=tick, **self._describe_reply(reply))
        elif reply.reply:  # The leader decided it after the first transmission of the revision that it names.
            append_event(
                "reply", request=self._poll_ticks[reply.reply.sequence], **self._describe_reply(reply.reply)
            )
        elif not request.is_final:
            append_event("reply", request=tick, leases=[], cancelled_lease_ids=[])
        return reply

    def _add_spooled_rows(self, request: work.ReportRequest) -> work.ReportRequest:
        completions = [
            replace(item, rows=self._spooled_rows[item.spooled.digest]) if item.spooled else item
            for item in request.completions
        ]
        return replace(request, completions=completions)

    def _describe_reply(self, reply: object) -> dict[str, Any]:
        match reply:
            case work.PollReply():
                first, *others = map(_describe_poll_reply, (reply, *reply.others))
                return first | {"others": others} if others else first
            case work.ReportReply():
                return {"verdicts": list(map(describe_verdict, reply.verdicts))}
            case operator.Status():
                return _describe_status(reply)
            case operator.CampaignRecords():
                return self._describe_records(reply)
            case operator.PublishReply():
                return {
                    "reasons": reply.refusal_reasons[:MAX_REASONS],
                    "is_permanent": reply.is_permanent,
                    "release": _get_root_digest(reply.release),
                }
            case [operator.CampaignListing(), *_]:
                names = [item.name for item in reply if item.state not in ("cancelled", "superseded")]
                return {"campaigns": names}  # Those that a submission may repeat.
            case list():  # Of `FailureGroup`.
                return {"exhausted": _decode_job_sets(item for group in reply for item in group.exhausted)}
        return {}

    def _describe_records(self, records: operator.CampaignRecords) -> dict[str, Any]:
        """List only the blocks that differ from the previous reply about the same campaign."""
        previous = set(self._block_records.get(records.spec.name, ()))
        self._block_records[records.spec.name] = records.blocks
        return {
            "campaign": records.spec.name,
            "max_attempts": records.spec.policy.max_attempts,
            "changes": [
                (item.block, item.owner, item.epoch, item.seal and item.seal.manifest.digest.hex())
                for item in records.blocks
                if item not in previous
            ],
            "unaccepted_block_count": sum(item.seal is None for item in records.blocks),
            "actions": [
                item.reason or item.action.__struct_config__.tag
                for item in records.actions + records.later_actions
            ],
            "required_holders": sorted(
                {site for item in records.blocks if len(item.holders) <= 2 for site in item.holders}
            ),
            "history_length": len(records.history),
            "release": _get_root_digest(records.release),
        }


def _describe_poll_reply(reply: work.PollReply) -> dict[str, Any]:
    leases = [
        _select_fields(lease, "lease_id", "block", "epoch", "attempt", "exclusion_reason", "is_probe")
        | {"jobs": list(BitMap.deserialize(lease.jobs))}
        | {"inputs": [(file.block, file.digest.hex()) for file in lease.inputs]}
        for lease in reply.leases
    ]
    fields = {"leases": leases, "cancelled_lease_ids": reply.cancelled_lease_ids}
    return fields | {"subject": reply.plan and reply.plan.campaign}


def _describe_request(request: object) -> dict[str, Any]:
    match request:
        case work.PollRequest():
            fields = _select_fields(request, "campaign", "unreadable_blocks", "pipeline_version", "machine")
            lease_ids = [sample.lease_id for sample in request.samples]
            if request.others:
                fields["others"] = list(map(_describe_request, request.others))
            return {"lease_count": len(request.leases), "succeeded_lease_ids": lease_ids, **fields}
        case work.ReportRequest():
            return {
                "completions": list(map(describe_completion, request.completions)),
                "failures": list(map(_describe_failure, request.failures)),
                "campaign": next((item.campaign for item in request.completions + request.failures), None),
            }
        case operator.SubmitRequest():
            return {
                "campaign": request.spec.name,
                "job_count": sum(request.spec.graph.job_counts),
                "supersedes": request.succession.supersedes,
            }
        case operator.PublishRequest():
            return _select_fields(request, "campaign", "is_check_only")
        case operator.CampaignQuery():
            return {"campaign": request.campaign}
        case control.CommitAction():
            return {"campaign": request.campaign, **_describe_action(request.record)}
        case SitePause():
            return {"is_paused": request.is_paused, "reason": request.reason}
    return {}


def _describe_action(record: control.AuditRecord) -> dict[str, Any]:
    fields = {"action": record.action.__struct_config__.tag, "reason": record.reason}
    match record.action:
        case control.ExcludeJobs(job_sets) | control.RetryJobs(job_sets):
            fields["jobs"] = _decode_job_sets(job_sets)
        case control.UpdatePipeline(pipeline):
            fields["pipeline_version"] = pipeline.version
        case control.DrainSite(site) | control.FenceSite(site) | control.ResumeSite(site):
            fields["target_site"] = site
    return fields


def _describe_status(status: operator.Status) -> dict[str, Any]:
    own_site = status.sites[status.observer]
    fields = ("campaign", "state", "total_job_count", "local_done_job_count", "release")
    return _select_fields(status, *VIEW_FIELDS, *fields) | {
        "sites": {
            name: _select_fields(site, *VIEW_FIELDS, "fenced", "paused", "drain")
            for name, site in status.sites.items()
        },
        "shows_shortage": any(f"{status.campaign} is short of copies" in item for item in status.problems),
        "problem_count": sum(item.kind not in ("silent_node", "link") for item in status.problem_details),
        "store_count": own_site.store_count,
        "received_bytes": {
            source: sum(
                count
                for name, count in own_site.inbound_links.get(source, {}).items()
                if name != "backlog_bytes"
            )
            for source in status.sites
        },
    }


def _decode_job_sets(job_sets: Iterable[control.JobSet]) -> list[tuple[int, list[int]]]:
    return [(item.block, list(BitMap.deserialize(item.jobs))) for item in job_sets]


def _describe_failure(failure: work.Failure) -> dict[str, Any]:
    fields = _select_fields(failure, "block", "epoch", "attempt", "pipeline_version")
    return fields | {"jobs": list(BitMap.deserialize(failure.jobs))}


def describe_completion(completion: work.Completion, fingerprints: list[str] | None = None) -> dict[str, Any]:
    jobs = list(BitMap.deserialize(completion.jobs))
    return _select_fields(completion, "block", "epoch", "catalog_schema_ids") | {
        "inputs_digest": completion.inputs_digest.hex(),
        "jobs": jobs,
        "fingerprints": fingerprints or fingerprint_reported_rows(bytes(completion.rows), jobs),
    }


def describe_verdict(verdict: work.CompletionResult) -> dict[str, Any]:
    return {
        "is_revoked": verdict.is_revoked,
        "duplicate_jobs": list(BitMap.deserialize(verdict.duplicate_jobs)),
    }


def _select_fields(value: object, *names: str) -> dict[str, Any]:
    return {name: getattr(value, name) for name in names}


def _get_root_digest(release: Release | None) -> str | None:
    return release.root_digest.hex() if release else None
