"""A worker's whole site in one object: a scripted registry leader and in-memory stores."""

import asyncio
import itertools
from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Callable, Iterable
from contextlib import ExitStack, asynccontextmanager
from functools import cache
from pathlib import Path
from random import Random
from unittest import mock

import pyarrow as pa
import pyarrow.parquet as pq
from msgspec.structs import replace
from pyroaring import BitMap

from skyledger.config.campaign import CampaignConfig, ExposuresConfig, SkyConfig, SyntheticExposures
from skyledger.config.cluster import ClusterConfig, Role, SiteConfig
from skyledger.config.pipeline import PipelineConfig, SyntheticPipeline
from skyledger.formats.manifest import read_output_locations
from skyledger.formats.rows_header import validate_completion
from skyledger.formats.sealing import build_manifest
from skyledger.net.health import SiteHealth
from skyledger.net.retries import RetryBudget
from skyledger.net.rpc import CONTROL_LANE, ErrorCode, Identity, RpcError
from skyledger.plan.builder import build_plan
from skyledger.plan.expansion import PlanExpander
from skyledger.plan.plan import Plan, encode_plan
from skyledger.protocol.files import FileRef, describe_document
from skyledger.protocol.spool import SPOOL_ROWS, SpoolReceipt
from skyledger.protocol.storage import SealRequest
from skyledger.protocol.store import (
    CHECK_FILES,
    PUT_PIECES,
    READ_LOCATIONS,
    READ_RANGES,
    CheckReply,
    FileRanges,
    FileState,
    Piece,
)
from skyledger.protocol.work import (
    MIN_HOLD_S,
    POLL_WORK,
    REPORT_WORK,
    Completion,
    CompletionResult,
    CompletionStatus,
    Failure,
    FrontEndReply,
    Lease,
    PollReply,
    PollRequest,
    ReportReply,
    ReportRequest,
    hash_pipeline,
)
from skyledger.registry.schemas import ProvisionalSchemas
from skyledger.store.client import StoreClient
from skyledger.store.locations import LocationServer
from skyledger.system.clock import wait_for_event
from skyledger.worker.processes import inspection, runner
from skyledger.worker.service import run_worker
from tests.worker.inline import create_inline_call, import_inline_function

PIPELINE_MODULE = "pipeline_under_test"
_ADDRESSES = tuple(f"127.0.0.1:{port}" for port in range(1, 6))  # Never dialled.
PATCH_BLOCK, IMAGE_BLOCK = 0, 1


@cache
def build_one_shard_plan(exposure_count: int = 1, **parameters: object) -> Plan:
    """Return a plan of PATCH_BLOCK and IMAGE_BLOCK, with `parameters` for the synthetic pipeline."""
    config = CampaignConfig(
        name="test",
        exposures=ExposuresConfig(synthetic=SyntheticExposures(exposure_count, ra=(89, 91), dec=(-1, 1))),
        pipeline=PipelineConfig(synthetic=SyntheticPipeline(**parameters)),
        sky=SkyConfig(patch_order=7, shard_order=0, shard_jobs=10**9),
    )
    with mock.patch("skyledger.plan.builder.split_large_blocks", lambda plan: plan):
        plan = build_plan(config)
    assert plan.graph.block_count == 2
    return plan


async def wait_until(condition: Callable[[], object], timeout_s: float = 120) -> None:
    async with asyncio.timeout(timeout_s):
        while not condition():
            await asyncio.sleep(0.01)


class FakeSite:
    """Implements `Network.call`. A method named in `errors` fails with that code."""

    identity = Identity("lyra", Role.WORKER)
    validator = mock.Mock(**{"hello.cluster_id": "test-cluster"})

    def __init__(self, plan: Plan, pipeline_path: Path | None = None) -> None:
        self.health = defaultdict(SiteHealth)
        self.plan = plan
        self.retry_budget = RetryBudget()
        self.pipeline = plan.pipeline  # The current version.
        self._pipeline_path = pipeline_path
        self.files: dict[FileRef, bytearray] = {}
        self.manifests: dict[int, FileRef] = {}
        self.seals = {}
        self.errors: dict[str, ErrorCode] = {}
        self.put_state = FileState.HELD
        self._spooled_rows = []
        self.call_counts = Counter[str]()  # By method name.
        self.polls: list[PollRequest] = []
        self.reads: list[FileRanges] = []
        self._schemas = ProvisionalSchemas()
        self.completions: list[Completion] = []
        self.failures: list[Failure] = []
        self.cancelled_slot_seconds = 0.0
        self.fetches = []
        self._grants: list[Lease] = []
        self._cancelled_ids: list[int] = []
        self._lease_ids = itertools.count(1)
        self._has_grants = asyncio.Event()
        self.start_campaign("test")

    def start_campaign(self, name: str) -> None:
        contents = encode_plan(self.plan)
        self.plan_file = describe_document(name, contents)
        self.files[self.plan_file] = bytearray(contents)

    @asynccontextmanager
    async def start_worker(
        self,
        slot_count: int,
        drain: asyncio.Event | None = None,
        *,
        is_inline: bool = False,
        **options: object,
    ) -> AsyncIterator[asyncio.Task[None]]:
        allowed = self.plan.pipeline.list_permissions()
        cluster = self.cluster = ClusterConfig(
            {"lyra": SiteConfig(_ADDRESSES[:3], _ADDRESSES[3:], allowed_pipelines=allowed)}
        )
        options |= {"drain": drain, "pipeline_path": self._pipeline_path}
        async with asyncio.TaskGroup() as tasks:
            self._locations = LocationServer(tasks, StoreClient(self, cluster))
            worker = tasks.create_task(
                run_worker("lyra-worker-0", cluster, self, Random(0), slot_count, **options)
            )
            with ExitStack() as patches:
                if is_inline or not self._pipeline_path:
                    patches.enter_context(mock.patch.object(runner, "ChildCall", create_inline_call))
                    patches.enter_context(
                        mock.patch.object(inspection, "inspect_function", import_inline_function)
                    )
                yield worker
            worker.cancel()

    def grant_lease(
        self, block: int, jobs: Iterable[int] | None = None, *, attempt: int = 1, **fields: object
    ) -> int:
        bitmap = BitMap(range(self.plan.graph.job_counts[block]) if jobs is None else jobs)
        inputs = [self.manifests[source] for source in self.plan.graph.all_inputs[block]]
        lease_id = next(self._lease_ids)
        self._grants.append(
            Lease(lease_id, block, 1, bitmap.serialize(), attempt, inputs, attempt > 1, **fields)
        )
        self._has_grants.set()
        return lease_id

    def cancel_lease(self, lease_id: int) -> None:
        self._cancelled_ids.append(lease_id)
        self._has_grants.set()

    async def wait_until_idle(self) -> None:
        await wait_until(lambda: not self._grants)
        poll_count = len(self.polls)
        await wait_until(lambda: len(self.polls) > poll_count and not self.polls[-1].leases)

    async def run_block(self, block: int, **lease_fields: object) -> pa.Table:
        """Lease all jobs of `block`, and return its manifest."""
        self.grant_lease(block, **lease_fields)
        await wait_until(
            lambda: self.failures or len(self.list_done_jobs(block)) == self.plan.graph.job_counts[block]
        )
        assert not self.failures, self.failures[0].message
        return self.seal_block(block)

    def seal_block(self, block: int) -> pa.Table:
        graph = self.plan.graph
        request = SealRequest(
            campaign=self.plan_file.campaign,
            block=block,
            epoch=1,
            site="lyra",
            stage=graph.get_stage(block),
            job_count=graph.job_counts[block],
            plan_digest=self.plan_file.digest,
            pipeline=self.plan.pipeline,
            inputs=[self.manifests[source] for source in graph.all_inputs[block]],
            log_indexes=[],
            registry_nodes=[],
        )
        seal, contents = build_manifest(request, [item for item in self.completions if item.block == block])
        self.manifests[block], self.files[seal.manifest] = seal.manifest, bytearray(contents)
        self.seals[block] = seal
        return pq.ParquetFile(pa.BufferReader(contents)).read(use_threads=False)

    def list_done_jobs(self, block: int = IMAGE_BLOCK) -> list[int]:
        """Return the jobs of all completions, ascending, with duplicates."""
        bitmaps = [BitMap.deserialize(item.jobs) for item in self.completions if item.block == block]
        return sorted(itertools.chain.from_iterable(bitmaps))

    def get_failure_messages(self) -> dict[int, str]:
        return {job: item.message for item in self.failures for job in BitMap.deserialize(item.jobs)}

    def read_outputs(self, block: int, name: str) -> list[bytes]:
        locations = read_output_locations(bytes(self.files[self.manifests[block]]), [name])
        output = locations.outputs[name]
        return [
            bytes(self.files[locations.packs[pack_index]][offset : offset + size]) if size else b""
            for pack_index, offset, size in zip(output.pack_index, output.offset, output.size, strict=True)
        ]

    async def call(self, target, method, request, *, timeout_s, lane=CONTROL_LANE):
        self.call_counts[method.name] += 1
        await asyncio.sleep(0.001)
        if method.name in self.errors:
            raise RpcError(self.errors[method.name], f"{target}: injected error")
        if method is POLL_WORK:
            return FrontEndReply(MIN_HOLD_S, await self.answer_poll(request))
        if method is SPOOL_ROWS:
            self._spooled_rows.append(request.rows)
            return SpoolReceipt(str(len(self._spooled_rows) - 1), 1, None)
        if method is REPORT_WORK:
            completions = [
                replace(item, rows=self._spooled_rows[int(item.spooled.digest)], spooled=None)
                if item.spooled
                else item
                for item in request.completions
            ]
            return self._answer_report(replace(request, completions=completions))
        if method is CHECK_FILES:
            return CheckReply(
                [FileState.HELD if file in self.files else FileState.ABSENT for file in request], 1
            )
        if method is READ_LOCATIONS:
            return await self._locations.read_locations(self.identity, request)
        handlers = {PUT_PIECES.name: self._put_piece, READ_RANGES.name: self._read_ranges}
        return list(map(handlers[method.name], request))

    async def answer_poll(self, request: PollRequest) -> PollReply | None:
        self.polls.append(request)
        expected = (self.plan_file.campaign, self.pipeline.version)
        if request.announced != hash_pipeline(self.plan_file, self.pipeline):
            return PollReply(request.sequence, self.plan_file, [], [], self.pipeline)
        is_loaded = (request.campaign, request.pipeline_version) == expected
        if not (request.is_final or (is_loaded and (self._grants or self._cancelled_ids))):
            self._has_grants.clear()
            await wait_for_event(self._has_grants, MIN_HOLD_S)
        is_loaded &= expected == (self.plan_file.campaign, self.pipeline.version)
        is_superseded = self.polls and request is not self.polls[-1]
        if is_superseded or not (is_loaded and (self._grants or self._cancelled_ids)):
            return None
        reply = PollReply(request.sequence, self.plan_file, self._grants, self._cancelled_ids)
        self._grants, self._cancelled_ids = [], []
        return reply

    def _answer_report(self, request: ReportRequest) -> ReportReply:
        graph = self.plan.graph
        for item in request.completions:
            job_count, stage = graph.job_counts[item.block], graph.get_stage(item.block)
            validate_completion(item, job_count, self.plan.pipeline, stage)
            assert all(pack in self.files for pack in item.packs), "R2: reported before it was stored"
        refusals = [self._schemas.admit_completion(item, None) for item in request.completions]
        self.completions += [
            item for item, refusal in zip(request.completions, refusals, strict=True) if not refusal
        ]
        self.failures += request.failures
        self.fetches += filter(None, [request.fetches])
        self.cancelled_slot_seconds += request.cancelled_slot_seconds
        return ReportReply([refusal or CompletionResult(CompletionStatus.DONE) for refusal in refusals])

    def _put_piece(self, piece: Piece) -> FileState:
        if self.put_state is FileState.HELD:
            if piece.file not in self.files:
                self.files[piece.file] = bytearray(piece.file.size)
            self.files[piece.file][piece.offset : piece.offset + len(piece.data)] = piece.data
        return self.put_state

    def _read_ranges(self, ranges: FileRanges) -> bytes | FileState:
        self.reads.append(ranges)
        if ranges.file not in self.files:
            return FileState.ABSENT
        view = memoryview(self.files[ranges.file])
        bounds = zip(ranges.offsets, ranges.sizes, strict=True)
        return b"".join(view[offset : offset + size] for offset, size in bounds)


def list_detectors(site: FakeSite) -> list[int]:
    """Return the detector of each image job."""
    return PlanExpander(site.plan).expand_image_block(IMAGE_BLOCK).detector.tolist()
