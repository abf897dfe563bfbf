import asyncio
import dataclasses
import hashlib
import io
import json
import random
import shutil

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from skyledger.formats.catalog import encode_leaf
from skyledger.plan.expansion import PlanExpander
from skyledger.protocol.files import FileKind
from skyledger.protocol.records import BlockRecord
from skyledger.release import layout
from skyledger.release.collection import parquet
from skyledger.release.collection.model import CollectionSettings
from skyledger.release.publish import publish_release
from skyledger.release.verification.leaves import check_leaf, check_positions
from skyledger.release.verify import verify_release
from skyledger.release.verify_cluster import verify_stored_release
from tests.release.campaigns import PATCH_ORDER, ROWS_PER_PATCH, FakeCampaign

FILE_PATTERNS = [
    "release.json",
    "plan.bin",
    "ownership.json",
    "operations.json",
    "exclusions.jsonl",
    "catalog/hats.properties",
    "catalog/partition_info.csv",
    "catalog/dataset/_common_metadata",
    "catalog/dataset/Norder=3/*/*.parquet",
    "catalog/dataset/Norder=4/*/*.parquet",
    "catalog/dataset/_metadata",
    "catalog/per_partition_statistics.parquet",
    "catalog/skymap.fits",
    "collection.properties",
    "index/catalog.leaves.parquet",
    "leaves/catalog/*",
    "margins/catalog/dataset/*/*/*.parquet",
    "outputs/coadd/*/*/*.bin",
    "provenance/images/*.parquet",
    "provenance/patches/*.parquet",
]


def find_largest_file(directory, pattern):
    return max(directory.glob(pattern), key=lambda path: path.stat().st_size)


def regenerate_checksums(directory):
    (directory / "SHA256SUMS").unlink()
    lines = [
        f"{hashlib.sha256(path.read_bytes()).hexdigest()}  {path.relative_to(directory)}\n"
        for path in directory.rglob("*")
        if path.is_file()
    ]
    (directory / "SHA256SUMS").write_text("".join(lines))


def assert_tampering_detected(directory):
    assert verify_release(directory).problems
    regenerate_checksums(directory)
    assert verify_release(directory).problems


def get_first_problem(campaign, tmp_path):
    """The offline verification and that on the stores must agree."""
    report = verify_release(campaign.publish_and_export(tmp_path / "release"))
    assert asyncio.run(verify_stored_release(campaign))[0] == report
    return report.problems[0]


@pytest.mark.parametrize("process_count", [1, 2])
def test_intact_release_passes(release_copy, process_count):
    regenerate_checksums(release_copy)
    assert verify_release(release_copy, process_count=process_count).problems == []


def test_root_digest_is_compared(intact_release):
    root_digest = verify_release(intact_release).summary.root_digest
    assert verify_release(intact_release, root_digest=root_digest.upper()).problems == []
    assert "root_digest" in verify_release(intact_release, root_digest="0" * 64).problems[0]


@pytest.mark.parametrize("pattern", FILE_PATTERNS)
def test_changed_byte_fails(release_copy, pattern):
    path = find_largest_file(release_copy, pattern)
    contents = bytearray(path.read_bytes())
    # With new checksums, another writer id is an equal file of another pyarrow.
    writer_id = parquet.get_writer_id().encode()
    id_indexes = range(start, start + len(writer_id)) if (start := contents.find(writer_id)) >= 0 else ()
    generator = random.Random(pattern)
    while (index := generator.randrange(len(contents))) in id_indexes:
        pass
    contents[index] ^= 1
    path.write_bytes(contents)
    assert_tampering_detected(release_copy)


@pytest.mark.parametrize("pattern", FILE_PATTERNS)
def test_missing_file_fails(release_copy, pattern):
    find_largest_file(release_copy, pattern).unlink()
    assert_tampering_detected(release_copy)


@pytest.mark.slow
@pytest.mark.parametrize("pattern", ["plan.bin", "catalog/dataset/*/*/*", "provenance/images/*"])
def test_added_file_fails(release_copy, pattern):
    path = find_largest_file(release_copy, pattern)
    shutil.copy(path, path.with_stem(f"{path.stem}0"))
    assert_tampering_detected(release_copy)


@pytest.mark.parametrize("pattern", [pattern for pattern in FILE_PATTERNS if pattern.endswith(".parquet")])
def test_removed_row_fails(release_copy, pattern):
    path = find_largest_file(release_copy, pattern)
    pq.write_table(pq.ParquetFile(path).read()[1:], path)
    assert_tampering_detected(release_copy)


@pytest.mark.slow
def test_files_of_another_parquet_writer_are_compared_by_value(release_copy, monkeypatch):
    path = find_largest_file(release_copy, "margins/catalog/dataset/*/*/*")
    changed = parquet.encode_table(pq.ParquetFile(path).read()[1:])
    monkeypatch.setattr(parquet, "get_writer_id", lambda: "another build")
    encode_table = parquet.encode_table
    monkeypatch.setattr(
        parquet, "encode_table", lambda *args, **keys: encode_table(*args, **keys | {"is_plain": False})
    )
    assert verify_release(release_copy).problems == []
    path.write_bytes(changed)
    assert_tampering_detected(release_copy)


def test_changed_or_missing_checksum_file_fails(release_copy):
    path = release_copy / "SHA256SUMS"
    text = path.read_text()
    first_line, remainder = text.split("\n", 1)
    for changed in (text[:-1], text[:64].upper() + text[64:], remainder, f"{text}{first_line}\n"):
        path.write_text(changed)
        assert "SHA256SUMS" in verify_release(release_copy).problems[0]
    path.unlink()
    assert "SHA256SUMS" in verify_release(release_copy).problems[0]


def test_symbolic_link_fails(release_copy):
    (release_copy / "link").symlink_to("catalog")
    assert verify_release(release_copy).problems == ["link is not a regular file"]


@pytest.mark.slow
def test_every_summary_field_is_checked(release_copy):
    path = release_copy / "release.json"
    summary = json.loads(path.read_text())
    for name, value in summary.items():
        wrong_value = ({} if value else {"x": 1}) if isinstance(value, dict) else value * 2 or 7
        path.write_text(json.dumps(summary | {name: wrong_value}, indent=2) + "\n")
        regenerate_checksums(release_copy)
        assert str(wrong_value) in verify_release(release_copy).problems[0]


def test_stores_verify_an_intact_release_with_a_dead_site(campaign, intact_release):
    asyncio.run(publish_release(campaign))
    campaign.stores.dead_site = "westhaven"
    assert asyncio.run(verify_stored_release(campaign))[0] == verify_release(intact_release)
    assert "root_digest" in asyncio.run(verify_stored_release(campaign, root_digest="0" * 64))[0].problems[0]


@pytest.mark.slow
def test_stores_detect_a_changed_pack_and_a_lost_manifest(campaign):
    asyncio.run(publish_release(campaign))
    files = campaign.stores.files
    pack = next(file for file in files if file.kind == FileKind.PUBLISHED)
    files[pack] = b"?" + files[pack][1:]
    assert "SHA-256" in asyncio.run(verify_stored_release(campaign))[0].problems[0]
    manifest = campaign.blocks[len(campaign.blocks) - 1].seal.manifest
    del files[manifest]
    assert str(manifest) in asyncio.run(verify_stored_release(campaign))[0].problems[0]


@pytest.mark.slow
def test_stores_detect_a_wrong_count_in_the_ledger(campaign):
    record = campaign.blocks[0]
    campaign.blocks[0] = replace(record, seal=replace(record.seal, output_row_count=0))
    asyncio.run(publish_release(campaign))
    assert "output_row_count" in asyncio.run(verify_stored_release(campaign))[0].problems[0]


@pytest.mark.parametrize(
    ("column", "change", "message"),
    [
        ("patch", 1, "patch of row 7"),
        ("object_id", 1, "object_id of row 7"),
        ("_healpix_29", 1 << 55, "contains _healpix_29 of row 7"),
        ("dec", 1e-5, "of row 7 are outside"),
        ("ra", np.nan, "row 7 has ra = nan"),
        ("dec", 1e-7, None),  # Into an adjacent cell, as another machine's libm may round.
    ],
)
def test_every_catalog_row_is_checked(campaign, column, change, message):
    table = pq.read_table(pa.BufferReader(encode_leaf(campaign.make_catalog(2), 2, PATCH_ORDER).contents))
    values, schema, sink = table[column].to_numpy().copy(), table.schema, io.BytesIO()
    values[7] += change
    pq.write_table(table.set_column(schema.get_field_index(column), schema.field(column), [values]), sink)
    settings = CollectionSettings("dr1", PATCH_ORDER)

    def count_checked_rows():
        check_positions([leaf := check_leaf(sink.getvalue(), 2, "catalog", schema, settings)])
        return len(leaf.cells)

    if message is None:
        assert count_checked_rows() == ROWS_PER_PATCH
    else:
        with pytest.raises(ValueError, match=message):
            count_checked_rows()


def test_wrong_position_is_attributed_to_its_leaf_within_a_batch(campaign, monkeypatch):
    def shift_position(contents, patch, *arguments):
        leaf = check_leaf(contents, patch, *arguments)
        is_shifted = (np.arange(len(leaf.dec)) == 7) & (patch == shifted_patch)
        return leaf._replace(dec=leaf.dec + 1e-5 * is_shifted)

    shifted_patch = int(campaign.plan.patches[-1])
    monkeypatch.setattr("skyledger.release.verification.shard.check_leaf", shift_position)
    asyncio.run(publish_release(campaign))
    (problem,) = asyncio.run(verify_stored_release(campaign))[0].problems
    assert f"{shifted_patch}.parquet: " in problem and "of row 7 are outside" in problem


# The remaining releases have consistent digests: they are what a defect in the cluster would publish.


@pytest.mark.slow
@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"epoch": 1}, "epoch is 1; expected 2"),
        ({"site": "northmoor"}, "site is 'northmoor'; expected 'lyra'"),
        ({"plan_digest": bytes(32)}, "plan digest"),
        ({"inputs": []}, "input blocks"),
    ],
)
def test_manifest_of_another_origin_fails(plan, tmp_path, changes, message):
    class WrongOrigin(FakeCampaign):
        def make_seal_request(self, record):
            return replace(super().make_seal_request(record), **changes if record.block == 0 else {})

    assert message in get_first_problem(WrongOrigin(plan), tmp_path)


@pytest.mark.slow
def test_unaccepted_input_manifest_fails(plan, tmp_path):
    class StaleInputs(FakeCampaign):
        def make_seal_request(self, record):
            request = super().make_seal_request(record)
            return replace(request, inputs=[replace(file, digest=bytes(32)) for file in request.inputs])

    assert "input manifest of block" in get_first_problem(StaleInputs(plan), tmp_path)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("column", "value", "message"),
    [
        ("patch", 3, "patch of row 0"),
        ("input_count", 9999, "input_count of row 0"),
        ("input_digest", bytes(32), "input_digest of row 0"),
        ("catalog_row_count", 1, "Npix="),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_wrong_patch_provenance_fails(plan, tmp_path, column, value, message):
    class WrongProvenance(FakeCampaign):
        def make_patch_outcomes(self, shard):
            outcomes = super().make_patch_outcomes(shard)
            if shard == 0:
                getattr(outcomes.provenance, column)[0] = value
            return outcomes

    assert message in get_first_problem(WrongProvenance(plan), tmp_path)


@pytest.mark.slow
def test_image_job_that_differs_from_the_plan_fails(plan, tmp_path):
    class WrongDetectors(FakeCampaign):
        def make_image_outcomes(self, block):
            outcomes = super().make_image_outcomes(block)
            return dataclasses.replace(
                outcomes, provenance=dataclasses.replace(outcomes.provenance, detector=0)
            )

    assert "detector of row" in get_first_problem(WrongDetectors(plan), tmp_path)


@pytest.mark.slow
def test_expansion_that_repeats_a_job_fails_the_recount(plan, tmp_path, monkeypatch):
    expander = PlanExpander(plan)
    graph = plan.graph
    shards = [expander.expand_shard(shard) for shard in range(graph.shard_count)]
    blocks = {
        block: expander.expand_image_block(block) for block in range(graph.shard_count, graph.block_count)
    }

    for images in (*shards, *blocks.values()):
        images.detector[images.detector == 0] = 1
    monkeypatch.setattr(PlanExpander, "expand_shard", lambda self, shard: shards[shard])
    monkeypatch.setattr(PlanExpander, "expand_image_block", lambda self, block: blocks[block])
    assert "756 image jobs are not one for each" in get_first_problem(FakeCampaign(plan), tmp_path)


@pytest.mark.parametrize(("epoch", "message"), [(3, "the history ends with"), (2, "from epoch 2 to 2")])
def test_inconsistent_ownership_history_fails(campaign, tmp_path, epoch, message):
    campaign.history.append(replace(campaign.history[0], blocks=[BlockRecord(0, "westhaven", epoch)]))
    assert message in get_first_problem(campaign, tmp_path)


@pytest.mark.slow
@pytest.mark.parametrize("has_metadata", [False, True])
def test_other_parquet_writer_decides_whether_metadata_exists(campaign, tmp_path, monkeypatch, has_metadata):
    """A build omits _metadata if it stores a column's type otherwise than the workers did."""
    with monkeypatch.context() as exporter:
        exporter.setattr(parquet, "get_writer_id", lambda: "another build")
        if not has_metadata:
            exporter.setattr(parquet, "merge_footers", lambda *_: None)
        directory = campaign.publish_and_export(tmp_path / "release")
    path = directory / "catalog/dataset/_metadata"
    if has_metadata:
        monkeypatch.setattr(parquet, "merge_footers", lambda *_: None)
    assert (path.exists(), verify_release(directory).problems) == (has_metadata, [])
    if has_metadata:
        assert not parquet.describes_footers(path.read_bytes(), [])


@pytest.mark.parametrize("path", [layout.OWNERSHIP_PATH, layout.PLAN_PATH])
def test_lost_document_is_a_problem(campaign, path):
    asyncio.run(publish_release(campaign))
    file = campaign.release.documents.get(path, campaign.spec.plan)
    del campaign.stores.files[file]
    assert str(file) in asyncio.run(verify_stored_release(campaign))[0].problems[0]
