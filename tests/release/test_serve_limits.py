"""The server bounds the memory of cones, keeps steady readers, and answers 404 for what it lacks."""

import asyncio
import socket
import time
from urllib.parse import urlsplit

import numpy as np
import pyarrow as pa
import pytest
import requests
from msgspec.structs import replace

from skyledger.protocol.release import OBJECTS_PER_PATCH, CandidateSelection, SkyCone
from skyledger.release.export import export_release
from skyledger.release.publish import publish_release
from skyledger.release.serve import blocks, cone, responses
from skyledger.release.serve.catalog import CatalogFile
from skyledger.release.serve.exported import ExportedRelease
from tests.release.campaigns import FakeCampaign, TableCampaign
from tests.release.servers import serve_release

CONE_PATH = "cone?RA=0&DEC=0&SR=10"


def test_cone_is_spooled_if_memory_is_short(intact_release, monkeypatch):
    async def record_file(chunks):
        files.append(await spool_chunks(chunks))
        return files[-1]

    files, spool_chunks = [], cone.spool_chunks
    monkeypatch.setattr(cone, "spool_chunks", record_file)
    with serve_release(intact_release) as url:
        expected = requests.get(f"{url}/{CONE_PATH}").content
        monkeypatch.setattr(cone, "MAX_UNSENT_BYTES", 2 * len(expected))
        for _ in range(10):  # Each reply frees its reservation.
            assert requests.get(f"{url}/{CONE_PATH}").content == expected
        assert not files
        monkeypatch.setattr(cone, "MAX_UNSENT_BYTES", 1000)
        assert requests.get(f"{url}/{CONE_PATH}").content == expected
    assert [file.size for file in files] == [len(expected)]


def test_list_items_count_towards_the_limit_of_a_cone(plan, tmp_path, monkeypatch):
    class CurveCampaign(FakeCampaign):
        def make_catalog(self, patch):
            table = super().make_catalog(patch)[:1]
            return table.append_column("curve", pa.array([np.zeros(2000)])[: len(table)])

    monkeypatch.setattr(cone, "MAX_RESULT_BYTES", 10_000)
    campaign = CurveCampaign(plan)
    (row,) = max(campaign.catalogs, key=len).to_pylist()
    with serve_release(campaign.publish_and_export(tmp_path / "release")) as url:
        assert "select COLUMNS" in requests.get(f"{url}/{CONE_PATH}").text
        assert requests.get(f"{url}/{CONE_PATH}&COLUMNS=flux").text.count("<TR>") > 1
        assert requests.get(f"{url}/cone?RA={row['ra']}&DEC={row['dec']}&SR=1e-6").text.count("<TR>") == 1


@pytest.mark.slow
def test_columns_of_over_2_gib_are_joined():
    column = pa.chunked_array([pa.array([bytes(1 << 20)] * 25)] * 41)
    (block,) = blocks.build_blocks(pa.table({"cutout": column, "mask": column}), [3, 4])
    assert block.take_rows(np.array([1024])).values.to_pylist() == [bytes(1 << 20)] * 2


def test_empty_table_has_no_statistics(table_campaign):
    class EmptyTable(TableCampaign):
        def make_forced_table(self, patch, catalog):
            return catalog[:0]

    asyncio.run(publish_release(campaign := EmptyTable(table_campaign.plan)))
    with serve_release(campaign) as url:
        for name in ("dataset/_metadata", "per_partition_statistics.parquet"):
            assert requests.get(f"{url}/tables/forced/{name}").status_code == 404


def test_object_outside_a_candidate_is_not_found(campaign, plan, tmp_path):
    selection = CandidateSelection(SkyCone(200.0, -89.0, 0.1))
    asyncio.run(export_release(campaign, tmp_path / "candidate", candidate=selection))
    asyncio.run(publish_release(campaign))
    campaign.blocks[0] = replace(campaign.blocks[0], seal=None)
    for source in (tmp_path / "candidate", campaign):
        with serve_release(source) as url:
            reply = requests.get(f"{url}/object?id={plan.patches[0] * OBJECTS_PER_PATCH}")
        assert (reply.status_code, "outside this candidate" in reply.text) == (404, True)


@pytest.mark.parametrize(
    "path", ["release.json", "exclusions.jsonl", "collections/forced/collection.properties"]
)
def test_summary_files_support_ranges_and_conditions(table_url, path):
    url = f"{table_url}/{path}"
    whole = requests.get(url)
    assert requests.get(url, headers={"Range": "bytes=1-2"}).content == whole.content[1:3]
    assert requests.get(url, headers={"If-Match": '"other"'}).status_code == 412
    assert requests.get(url, headers={"If-None-Match": whole.headers["ETag"]}).status_code == 304


@pytest.mark.slow
def test_steady_reader_keeps_its_connection(intact_release, monkeypatch):
    """It reads 10 times the required rate, which is still far less than the socket's buffer."""

    async def open_endless_file(*_):
        return CatalogFile(1 << 40, lambda _offset, size: asyncio.sleep(0, bytes(size)))

    monkeypatch.setattr(ExportedRelease, "open_public_file", open_endless_file)
    monkeypatch.setattr(responses, "STALL_TIMEOUT_S", 2.0)
    with (
        serve_release(intact_release) as url,
        socket.create_connection(("127.0.0.1", urlsplit(url).port)) as client,
    ):
        client.sendall(b"GET /dr1/catalog/file HTTP/1.1\r\nHost: localhost\r\n\r\n")
        for _ in range(25):
            assert client.recv(responses.MIN_CHUNK_BYTES)
            time.sleep(0.2)
        for _ in range(1000):  # More than the buffers hold.
            assert client.recv(responses.MIN_CHUNK_BYTES, socket.MSG_WAITALL)
