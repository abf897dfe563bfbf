"""A finished campaign in memory, behind the interface of `OperatorClient`."""

import asyncio
import dataclasses
import functools
import hashlib
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from skyledger.client.operator import OperatorClient
from skyledger.config.campaign import CameraConfig, CampaignConfig, ExposuresConfig, Policy, SkyConfig
from skyledger.config.cluster import ClusterConfig, Role, SiteConfig
from skyledger.config.pipeline import PipelineConfig, StageConfig
from skyledger.formats.catalog import encode_leaf
from skyledger.formats.rows import Outcomes, Provenance, build_completion
from skyledger.formats.sealing import build_manifest
from skyledger.ledger.campaign import Campaign
from skyledger.ledger.state import Ledger
from skyledger.ledger.view import build_status
from skyledger.net.health import SiteHealth
from skyledger.net.retries import RetryBudget
from skyledger.net.rpc import ErrorCode, Identity, RpcError
from skyledger.plan.builder import build_plan
from skyledger.plan.expansion import PlanExpander
from skyledger.plan.healpix import compute_positions
from skyledger.plan.plan import Plan, encode_plan
from skyledger.protocol.files import FileRef, describe_document, hash_manifests
from skyledger.protocol.operator import CampaignRecords, PublishReply
from skyledger.protocol.records import BlockRecord, CampaignSpec, MoveReason, OwnershipEvent
from skyledger.protocol.release import BuildRequest
from skyledger.protocol.sites import AgedReport, SiteReport
from skyledger.protocol.software import NO_WAIVERS
from skyledger.protocol.storage import SealRequest
from skyledger.release.building import build_release
from skyledger.release.export import export_release
from skyledger.release.publish import publish_release
from skyledger.release.service import ReleaseService
from skyledger.store.client import StoreClient
from tests.formats.builders import encode_table_leaf

NAME = "dr1"
SITES = ("lyra", "westhaven", "northmoor")
POINTINGS = [(0.0, 0.0), (355.6, 0.3), (10.0, 89.7), (200.0, -89.9)]
EXCLUDED_DETECTOR = 94
PATCH_ORDER = 4
ROWS_PER_PATCH = 100
MARGIN_ARCSEC = 900.0
DESCRIPTION = '<b>Flux</b> & "error"<script>document.title = 1</script>'

CLUSTER = ClusterConfig(
    {site: SiteConfig((), tuple(f"{site}-{index}.invalid:1" for index in range(2))) for site in SITES}
)

_get_expander = functools.cache(PlanExpander)


def make_plan(directory: Path, *, id_prefix: str = "", publish=("coadd", "catalog"), tables=()) -> Plan:
    path = directory / "exposures.csv"
    rows = [
        f"{id_prefix}{11 - index},{ra},{dec},raw/{11 - index}.fits\n"
        for index, (ra, dec) in enumerate(POINTINGS)
    ]
    path.write_text("".join(["id,ra,dec,raw\n", *rows]))
    pipeline = PipelineConfig(
        image=StageConfig(("mask", "image", "psf"), "pipeline:calibrate"),
        patch=StageConfig(
            ("coadd", "catalog", *tables),
            "pipeline:stack",
            inputs=("mask", "image"),
            publish=publish,
            file_names={"coadd": "coadd.fits.fz"} if tables else {},
            tables=tables,
        ),
    )
    exposures = ExposuresConfig(str(path), {"id": "id", "ra": "ra", "dec": "dec", "rotation": ""})
    # Partitions of up to five leaves, so that some are merged and others are not.
    sky = SkyConfig(PATCH_ORDER, 0, 1000, catalog_margin_arcsec=MARGIN_ARCSEC, catalog_partition_mib=0.02)
    return build_plan(CampaignConfig(NAME, exposures, pipeline, CameraConfig("lsstcam"), sky))


@dataclass
class FakeStores(StoreClient):
    files: dict[FileRef, bytes] = field(default_factory=dict)
    holders: dict[FileRef, tuple[str, ...]] = field(default_factory=dict)
    dead_site: str | None = None

    identity = Identity(SITES[0], Role.OPERATOR)

    def __post_init__(self):
        """This object is also the `Network` through which tasks reach a `ReleaseService`."""
        self.health, self.retry_budget = defaultdict(SiteHealth), RetryBudget()
        super().__init__(self, CLUSTER)
        self._handlers = {}

    def register_handler(self, method, handler):
        self._handlers[method] = handler

    async def call(self, target, method, request, **options):
        if CLUSTER.nodes[target].site == self.dead_site:
            raise RpcError(ErrorCode.UNREACHABLE, f"{target} is down")
        ReleaseService(target, self).register_handlers(self)
        return await self._handlers[method](self.identity, request)

    async def read_document(self, file, near_store):
        return await self.read_file(file, SITES)

    def add_files(self, files, holders):
        for file, contents in files:
            self.files[file], self.holders[file] = contents, holders

    async def put_files(self, files, min_copy_count=None):
        self.add_files(files, SITES[:1])

    async def read_file(self, file, sites=()):
        if file not in self.files or not {SITES[0], *sites} & set(self.holders[file]) - {self.dead_site}:
            raise RpcError(ErrorCode.NOT_FOUND, f"no store has {file}")
        return self.files[file]

    async def read_files(self, files, sites=(), first_site=None):
        return [await self.read_file(file, sites) for file in files]

    async def read_ranges(self, ranges, sites=(), first_site=None):
        return [(await self.read_file(file, sites))[offset : offset + size] for file, offset, size in ranges]


class FakeCampaign:
    """Runs and accepts every block. Subclasses override the `make` methods to produce wrong results."""

    site = SITES[0]
    cluster = CLUSTER
    has_position_samples = False  # Its rows are like an earlier build's, so its dropped ones need a waiver.
    list_stale_peers = OperatorClient.list_stale_peers
    avoid_stale_peers = OperatorClient.avoid_stale_peers

    def __init__(self, plan: Plan) -> None:
        self.plan = plan
        self.stores = FakeStores()
        self.release = None
        self.actions = []
        self.catalogs: list[pa.Table] = []
        self._expander = _get_expander(plan)
        contents = encode_plan(plan)
        self.spec = CampaignSpec(
            NAME, describe_document(NAME, contents), plan.graph, plan.pipeline, Policy().build_spec(), {}
        )
        self.stores.add_files([(self.spec.plan, contents)], SITES[1:])
        self.history = [OwnershipEvent(1.8e9, MoveReason.FENCE, SITES[2], [BlockRecord(0, SITES[0], 2)])]
        self.blocks: dict[int, BlockRecord] = {}
        for block in reversed(range(plan.graph.block_count)):
            self._accept_block(block)

    async def get_records(self, campaign=None):
        blocks = [self.blocks[block] for block in sorted(self.blocks)]
        return CampaignRecords(self.spec, blocks, self.history, self.release, None, self.actions)

    async def get_status(self, campaign=None):
        sites = {site: SimpleNamespace(stale=site == self.stores.dead_site) for site in SITES}
        campaign = Campaign(self.spec, 1)
        for record in self.blocks.values():
            campaign.put_record(record, 1)
        reports = {site: AgedReport(SiteReport(site), 0.0) for site in SITES}
        return replace(build_status(Ledger(), campaign, reports, self.site, 0.0), sites=sites)

    async def resolve_campaign(self, campaign, *, is_irreversible=False):
        return self.spec.name

    async def get_outline(self, campaign=None):
        return self.spec

    async def request_publication(self, campaign, *, is_check_only, waivers=NO_WAIVERS):
        if blocks := [block for block, record in self.blocks.items() if not record.seal]:
            return PublishReply([f"block {block} is not accepted" for block in blocks])
        if not self.has_position_samples:
            waivers = replace(waivers, allows_unconfirmed_rows=True)
        request = BuildRequest(
            await self.get_records(), await self.list_stale_peers(), is_check_only, waivers
        )
        reply = await build_release(self.stores, request)
        if not is_check_only:
            self.release = self.release or reply.release
        return reply

    def publish_and_export(self, output_directory: Path) -> Path:
        asyncio.run(publish_release(self))
        asyncio.run(export_release(self, output_directory))
        return output_directory

    def is_excluded_image(self, exposure_ids, detectors):
        return detectors == EXCLUDED_DETECTOR

    def make_catalog(self, patch: int) -> pa.Table:
        row_count = 0 if patch % 7 == 1 else ROWS_PER_PATCH
        dx, dy, flux = np.random.default_rng(patch).uniform(0.001, 0.999, (3, row_count))
        ra, dec = compute_positions(np.full(row_count, patch), PATCH_ORDER, dx, dy)
        return pa.table(
            {"ra": ra, "dec": dec, "flux": flux, "band": pa.array(["r"] * row_count, pa.string())}
        )

    def make_seal_request(self, record: BlockRecord) -> SealRequest:
        block, graph = record.block, self.plan.graph
        return SealRequest(
            campaign=NAME,
            block=block,
            epoch=record.epoch,
            site=record.owner,
            stage=graph.get_stage(block),
            job_count=graph.job_counts[block],
            plan_digest=self.spec.plan.digest,
            pipeline=self.plan.pipeline,
            inputs=[self.blocks[source].seal.manifest for source in graph.inputs[block]],
            log_indexes=[],
            registry_nodes=[],
        )

    def make_image_outcomes(self, block: int) -> Outcomes:
        jobs = self._expander.expand_image_block(block)
        ids = self.plan.exposures.ids[jobs.exposure_index]
        images = list(zip(ids.tolist(), jobs.detector.tolist(), strict=True))
        outputs = {
            name: pa.array([_make_output(image, name) for image in images], pa.large_binary())
            for name in self.plan.pipeline.image.outputs
        }
        exclusions = dict.fromkeys(
            np.flatnonzero(self.is_excluded_image(ids, jobs.detector)), "dead amplifier"
        )
        return Outcomes(
            np.arange(len(jobs)),
            Provenance(exposure_id=ids, detector=jobs.detector),
            outputs,
            1,
            1.8e9,
            exclusions,
        )

    def make_patch_outcomes(self, shard: int) -> Outcomes:
        inputs = self._expander.expand_shard(shard)
        patches = inputs.patches.tolist()
        ids = self.plan.exposures.ids[inputs.exposure_index]
        input_counts, input_digests = [], []
        for rows in np.split(inputs.images, inputs.offsets[1:-1]):
            rows = rows[~self.is_excluded_image(ids[rows], inputs.detector[rows])]
            images = sorted(zip(ids[rows].tolist(), inputs.detector[rows].tolist(), strict=True))
            values = [_make_output(image, name) for image in images for name in ("image", "mask")]
            input_counts.append(len(images))
            input_digests.append(_hash_bytes(b"".join(map(_hash_bytes, values))))
        exclusions = {job: "bright star" for job, patch in enumerate(patches) if patch % 11 == 5}
        tables = [self.make_catalog(patch) for patch in patches]
        self.catalogs += [table for job, table in enumerate(tables) if job not in exclusions]
        leaves = [
            encode_leaf(_add_outside_row(table), patch, PATCH_ORDER)
            for table, patch in zip(tables, patches, strict=True)
        ]
        contents, *leaf_columns = map(list, zip(*leaves, strict=True))
        outputs = {
            "coadd": pa.array([make_coadd(patch) for patch in patches], pa.large_binary()),
            "catalog": pa.array(contents, pa.large_binary()),
        }
        provenance = Provenance(patches, input_counts, input_digests, *leaf_columns)
        return Outcomes(np.arange(len(patches)), provenance, outputs, 1, 1.8e9, exclusions)

    def _accept_block(self, block: int) -> None:
        holders = (SITES[block % 3], SITES[(block + 1) % 3])
        record = BlockRecord(block, holders[0], 2 if block == 0 else 1)
        request = self.make_seal_request(record)
        completion, packs = build_completion(
            self.make_patch_outcomes(block) if request.stage.has_catalog else self.make_image_outcomes(block),
            campaign=NAME,
            block=block,
            epoch=request.epoch,
            inputs_digest=hash_manifests(request.inputs),
            slot_seconds=1.0,
            worker=f"{record.owner}-worker-0",
            pipeline=self.plan.pipeline,
            stage=request.stage,
        )
        seal, manifest = build_manifest(request, [completion])
        self.stores.add_files([*packs, (seal.manifest, manifest)], holders)
        self.blocks[block] = BlockRecord(block, record.owner, record.epoch, seal, holders)


class TableCampaign(FakeCampaign):
    """Adds the dependent table `forced`, with two rows per object, whose schema varies between patches."""

    def make_catalog(self, patch):
        table = super().make_catalog(patch)
        field = table.field("flux").with_metadata({"unit": "nJy", "description": DESCRIPTION})
        return table.set_column(2, field, table["flux"])

    def make_forced_table(self, patch, catalog):
        rows = np.tile(np.arange(catalog.num_rows), 2)
        visits = pa.array(
            [None if patch % 3 == 0 else 7] * len(rows), [pa.null(), pa.int8(), pa.int32()][patch % 3]
        )
        return pa.table({"catalog_row": rows, "forced_flux": catalog["flux"].take(rows), "visit": visits})

    def make_patch_outcomes(self, shard):
        outcomes, leaves = super().make_patch_outcomes(shard), []
        for patch in outcomes.provenance.patch:
            catalog = _add_outside_row(self.make_catalog(patch))
            leaves.append(
                encode_table_leaf(self.make_forced_table(patch, catalog), catalog, patch, PATCH_ORDER)
            )
        outcomes.outputs["forced"] = pa.array([leaf.contents for leaf in leaves], pa.large_binary())
        counts = np.array([(leaf.row_count, leaf.schema_id) for leaf in leaves])
        return dataclasses.replace(
            outcomes, provenance=dataclasses.replace(outcomes.provenance, table_leaves=counts)
        )


def make_coadd(patch: int) -> bytes:
    return f"coadd {patch};".encode() * (patch % 3)


def _add_outside_row(table: pa.Table) -> pa.Table:
    """Repeat the first row, if there is one, on the opposite meridian."""
    row, index = table[:1], table.schema.get_field_index("ra")
    ra = (row["ra"].to_numpy() + 180) % 360
    return pa.concat_tables([table, row.set_column(index, row.field(index), [ra])])


def _make_output(image: tuple[int | str, int], name: str) -> bytes:
    return f"{image}/{name}".encode()


def _hash_bytes(contents: bytes) -> bytes:
    return hashlib.sha256(contents).digest()
