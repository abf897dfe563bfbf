"""What must hold at the end: consistent accepted manifests, restored copies and no garbage."""

import hashlib
import itertools
from collections.abc import Callable, Collection, Iterator

import msgspec

from skyledger.plan.plan import Plan
from skyledger.protocol.files import FileKind, FileRef
from skyledger.specs.policy import POLICY_REASON_PREFIX
from tests.simulation.invariants.files import FileIndex
from tests.simulation.invariants.ledger import CampaignFacts, LedgerChecker
from tests.simulation.invariants.violations import check_rule
from tests.simulation.pipeline import JobKey
from tests.simulation.settings import build_shared_expander

ImageDigest = tuple[int, int, bytes]  # Exposure id, detector and SHA-256.


def check_accepted_manifests(files: FileIndex, campaign: CampaignFacts, plan: Plan) -> None:
    """R1: every image is in one block. P2: every patch job read exactly its inputs' accepted bytes."""
    images = {}
    for block in range(plan.graph.shard_count, plan.graph.block_count):
        manifest = files.get_manifest(campaign.get_manifest(block))
        rows = manifest.read_columns(["exposure_id", "detector", "image_sha256"]).to_pylist()
        images[block] = [(row["exposure_id"], row["detector"], row["image_sha256"]) for row in rows]
    jobs = sorted(image[:2] for rows in images.values() for image in rows)
    expected_jobs = list(itertools.product(plan.exposures.ids.tolist(), range(plan.camera.detector_count)))
    check_rule("R1", jobs == expected_jobs, "the manifests have the image jobs %s", jobs)
    expander = build_shared_expander(plan)
    for block in range(plan.graph.shard_count):
        shard = expander.expand_shard(block)
        for job, inputs in _read_coadds(files, campaign.get_manifest(block)):
            indexes = shard.images[shard.offsets[job] : shard.offsets[job + 1]]
            planned = (images[shard.block[index]][shard.job[index]] for index in indexes)
            expected = [image for image in planned if image[2] is not None]
            check_rule("P2", inputs == expected, "job %d of block %d read unaccepted bytes", job, block)


def check_exclusions(files: FileIndex, campaign: CampaignFacts, is_bad_job: Callable[[JobKey], bool]) -> None:
    """R20: the policy has excluded only jobs of which every attempt fails."""
    graph = campaign.spec.graph
    for block in range(graph.block_count):
        names = list(graph.get_dimension(block).key_columns)
        stage = graph.get_stage(block)
        # Only a graph's keys start with the stage. A second instance inherits the first one's exclusions.
        prefixes = [(stage.name,), (stage.repeats or stage.name,)] if len(graph.stages) > 2 else [()]
        manifest = files.get_manifest(campaign.get_manifest(block))
        for row in manifest.read_columns([*names, "exclusion_reason"]).to_pylist():
            if (row["exclusion_reason"] or "").startswith(POLICY_REASON_PREFIX):
                keys = ((*prefix, *map(row.get, names)) for prefix in prefixes)
                check_rule("R20", any(map(is_bad_job, keys)), "a good job is excluded: %s", row)


def _read_coadds(files: FileIndex, manifest: FileRef) -> Iterator[tuple[int, list[ImageDigest]]]:
    locations = files.get_manifest(manifest).read_locations(["coadd"])
    for job, is_excluded in enumerate(locations.is_excluded):
        if not is_excluded:
            pack, offset, size = locations.get_range("coadd", job)
            coadd = files.get_contents(pack)[offset : offset + size]
            is_intact = hashlib.sha256(coadd).digest() == locations.outputs["coadd"].sha256[job].tobytes()
            check_rule("R2", is_intact, "job %d of %s does not match its checksum", job, manifest)
            yield job, msgspec.msgpack.decode(coadd, type=list[ImageDigest])


def iterate_pending_repairs(
    files: FileIndex, ledger: LedgerChecker, lost_sites: Collection[str]
) -> Iterator[str]:
    """Describe the missing copies and the undeleted packs. `lost_sites` have lost all their stores once."""
    for campaign in ledger.facts.values():
        for file in ledger.list_release_files(campaign):
            if not files.is_at_two_sites(copies := files.count_intact_copies(file)):
                yield f"{file} has only the copies {dict(copies)}"
        for record in campaign.records.values():
            if record.seal and campaign.can_be_source and record.owner not in lost_sites:
                for pack in files.list_packs(record.seal.manifest):
                    # A reused result's INTERMEDIATE packs stay at the site that ran the job.
                    is_remote = (
                        pack.kind == FileKind.INTERMEDIATE
                        and not files.count_synced_copies(pack)[record.owner]
                    )
                    is_reused = pack.campaign != campaign.spec.name
                    copy_count = files.count_intact_copies(pack)[record.owner]
                    if copy_count < files.pack_copies and not (is_reused and is_remote):
                        yield f"kept {pack} of {record.owner} is only on {files.list_intact_stores(pack)}"
    for file in files.containers:
        if file.campaign not in ledger.facts:  # A restore has undone the campaign, so no fact deletes it.
            continue
        is_swept = file.kind != FileKind.MANIFEST or ledger.facts[file.campaign].is_pruned
        if is_swept and ledger.is_deletable(file) and files.list_intact_stores(file):
            yield f"obsolete {file} is still on {files.list_intact_stores(file)}"
