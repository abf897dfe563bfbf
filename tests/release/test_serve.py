"""Astronomers' clients read the catalog server, from an export and from the stores."""

import asyncio
import io
import json
import re
import shutil
import socket
import subprocess
import time
from types import SimpleNamespace
from urllib.parse import urlsplit

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import pyvo
import requests
from astropy.io.votable import parse_single_table

from skyledger.deploy.processes import SKYLEDGER_COMMAND
from skyledger.formats.catalog import encode_leaf, read_leaf_schema
from skyledger.plan import search
from skyledger.plan.healpix import compute_positions
from skyledger.release.collection.model import Collection, CollectionSettings
from skyledger.release.publish import publish_release
from skyledger.release.serve import cone, leaves, responses, server, votable
from skyledger.release.serve.cache import ByteSemaphore
from skyledger.release.serve.catalog import Catalog, CatalogFile, iterate_public_exclusions
from skyledger.release.serve.exported import ExportedRelease
from skyledger.release.serve.row_cache import RowCache
from skyledger.system.concurrency import gather_results
from skyledger.system.errors import SkyledgerError
from tests.end_to_end.commands import run_command
from tests.release.campaigns import FakeCampaign
from tests.release.servers import serve_release
from tests.release.test_hats import CONES, compute_separations

PARTITIONS_PATH = "catalog/partition_info.csv"
PUBLIC_NAMES = ("collection.properties", "catalog", "margins", "outputs")


@pytest.fixture(scope="module", params=["export", "stores"])
def url(request, plan, intact_release):
    client = FakeCampaign(plan)
    asyncio.run(publish_release(client))
    client.stores.dead_site = "northmoor"
    with serve_release(intact_release if request.param == "export" else client) as url:
        yield url


def select_fluxes(campaign, ra, dec, radius):
    table = pa.concat_tables(campaign.catalogs)
    separations = compute_separations(table["ra"].to_numpy(), table["dec"].to_numpy(), ra, dec)
    return sorted(table["flux"].to_numpy()[separations < radius])


def test_every_file_equals_the_export(url, intact_release, monkeypatch):
    monkeypatch.setattr(responses, "CHUNK_BYTES", 1000)
    paths = [path for path in intact_release.rglob("*") if path.is_file()]
    paths = [path for path in paths if path.relative_to(intact_release).parts[0] in PUBLIC_NAMES]
    assert len(paths) > 10
    for path in paths:
        assert requests.get(f"{url}/{path.relative_to(intact_release)}").content == path.read_bytes()


def test_paths_outside_the_catalog_are_not_found(url, plan):
    empty_patch = next(patch for patch in plan.patches if patch % 7 == 1)
    leaves = [f"Norder=4/Dir=0/Npix={patch}.parquet" for patch in (0, 1500, empty_patch, 9999)]
    leaves.append(f"Norder=5/Dir=0/Npix={plan.patches[0]}.parquet")
    for path in ["plan.bin", "catalog/..%2Fplan.bin", *(f"catalog/dataset/{leaf}" for leaf in leaves)]:
        response = requests.get(f"{url}/{path}")
        assert (response.status_code, response.headers["Cache-Control"]) == (404, "no-store")
    assert requests.get(f"{url}2/{PARTITIONS_PATH}").status_code == 404
    assert requests.put(f"{url}/{PARTITIONS_PATH}").status_code == 405


def test_byte_ranges(url, intact_release):
    path = max((intact_release / "catalog").rglob("Npix=*"))
    leaf_url, contents = f"{url}/{path.relative_to(intact_release)}", path.read_bytes()
    for byte_range, status, expected in [
        ("4-11", 206, contents[4:12]),
        ("-8", 206, contents[-8:]),
        ("100-", 206, contents[100:]),
        ("100-99999999", 206, contents[100:]),
        ("-99999999", 206, contents),
        ("0-1,4-5", 200, contents),
    ]:
        response = requests.get(leaf_url, headers={"Range": f"bytes={byte_range}"})
        assert (response.status_code, response.content) == (status, expected)
    response = requests.get(leaf_url, headers={"Range": f"bytes={len(contents)}-"})
    assert (response.status_code, response.headers["Content-Range"]) == (416, f"bytes */{len(contents)}")


def test_cache_validators_and_cors(url, intact_release):
    file_url = f"{url}/{PARTITIONS_PATH}"
    headers = requests.head(file_url).headers
    assert int(headers["Content-Length"]) == (intact_release / PARTITIONS_PATH).stat().st_size
    assert headers["Cache-Control"] == "no-cache"
    assert "Access-Control-Allow-Origin" not in headers
    assert requests.options(file_url).headers["Access-Control-Allow-Headers"] == "*"
    for conditions, status in [
        ({"If-None-Match": headers["ETag"]}, 304),
        ({"If-None-Match": '"other"'}, 200),
        ({"If-Match": '"other"'}, 412),
        ({"If-Range": headers["ETag"], "Range": "bytes=0-1"}, 206),
        ({"If-Range": '"other"', "Range": "bytes=0-1"}, 200),
    ]:
        assert requests.get(file_url, headers=conditions).status_code == status


@pytest.mark.slow
@pytest.mark.filterwarnings("ignore:The inplace keyword")
def test_lsdb_matches_brute_force(url, campaign):
    catalog = pytest.importorskip("lsdb").open_catalog(requests.get(url).json()["hats_url"])
    for ra, dec, radius in CONES[1:3]:
        found = catalog.cone_search(ra, dec, radius * 3600).compute()
        assert sorted(found["flux"]) == select_fluxes(campaign, ra, dec, radius) != []


def test_pyvo_matches_brute_force(url, campaign):
    service = pyvo.dal.SCSService(requests.get(url).json()["cone_search_url"])
    for ra, dec, radius in [*CONES, (0.0, 45.0, 46.0)]:
        found = service.search((ra, dec), radius)
        assert sorted(found["flux"]) == select_fluxes(campaign, ra, dec, radius) != []
    assert (found[0].id, found[0].pos.dec.deg) == (found[0]["object_id"], found[0]["dec"])
    assert found.to_table()["ra"].unit == "deg"
    assert len(service.search((180, 0), 1)) == 0


def search_leaf(contents, query, read_sizes, row_cache=None):
    """Search a catalog whose only leaf is that of patch 77,777."""

    async def read_range(offset, size):
        read_sizes.append(size)
        return contents[offset : offset + size]

    async def open_leaf(_collection, patch):
        return CatalogFile(len(contents), read_range) if patch == 77_777 else None

    async def search_cone():
        tables = {"catalog": SimpleNamespace(schema=read_leaf_schema(contents))}
        files = SimpleNamespace(campaign="dr1", root_digest="0", open_leaf=open_leaf)
        catalog = Catalog(files, Collection(CollectionSettings("dr1", 9), tables))
        async with asyncio.TaskGroup() as tasks:
            return await cone.ConeSearcher(tasks, 0, row_cache).search_cone(catalog, query)

    result = asyncio.run(search_cone())
    return b"".join(votable.encode_table(result.header, result.batches))


@pytest.mark.slow
def test_wide_catalog_is_read_by_column(tmp_path):
    generator = np.random.default_rng(0)
    ra, dec = compute_positions(np.full(2000, 77_777), 9, *generator.random((2, 2000)))
    values = generator.integers(0, 2**24, (600, 2000))
    columns = {f"c{index}": row.astype(["i4", "f4", "i8"][index % 3]) for index, row in enumerate(values)}
    table = pa.table({"shape": [{"a": 1, "b": 2}, None] * 1000, **columns, "dec": dec, "ra": ra})
    contents = encode_leaf(table, 77_777, 9).contents
    rows = np.flatnonzero(search.compute_separations(ra, dec, ra[0], dec[0]) <= 0.01)
    for indexes in (list(range(600)), [5, 500]):
        read_sizes, names = [], [f"c{index}" for index in indexes]
        body = search_leaf(contents, cone.ConeQuery(ra[0], dec[0], 0.01, 2, ("shape", *names)), read_sizes)
        found = parse_single_table(io.BytesIO(body)).array[["ra", *names]].data.tolist()
        assert sorted(found) == sorted((ra[row], *values[indexes, row]) for row in rows)
    assert sum(read_sizes) < len(contents) / 20

    query, cache = cone.ConeQuery(ra[0], dec[0], 0.01), RowCache(tmp_path, 10 << 20)
    expected, read_sizes = search_leaf(contents, query, []), []
    assert (
        search_leaf(contents, query, [], cache) == search_leaf(contents, query, read_sizes, cache) == expected
    )
    assert sum(read_sizes) < len(contents) / 20
    for other in (query._replace(verbosity=3), query._replace(columns=("c300", "c4"))):
        assert search_leaf(contents, other, [], cache) == search_leaf(contents, other, [])
    cache.record_file("another leaf", 10 << 20)
    assert not list(tmp_path.iterdir())
    tmp_path.rmdir()
    assert search_leaf(contents, query, [], cache) == expected


@pytest.mark.slow
@pytest.mark.parametrize("tail_bytes", [100, leaves.TAIL_BYTES])
def test_cones_read_only_the_row_groups_that_they_overlap(monkeypatch, tail_bytes):
    monkeypatch.setattr(leaves, "TAIL_BYTES", tail_bytes)
    ra, dec = compute_positions(np.full(22_222, 77_777), 9, *np.random.default_rng(0).random((2, 22_222)))
    contents = encode_leaf(pa.table({"ra": ra, "dec": dec, "row": np.arange(len(ra))}), 77_777, 9).contents
    read_sizes = []

    for circle in zip(ra, dec, [0.003] * 38 + [0.03, 0.2], strict=False):
        rows = re.findall(rb"(\d+)</TD></TR>", search_leaf(contents, cone.ConeQuery(*circle), read_sizes))
        expected = np.flatnonzero(search.compute_separations(ra, dec, *circle[:2]) <= circle[2])
        assert sorted(map(int, rows)) == expected.tolist()
    assert sum(read_sizes) < 0.5 * 40 * len(contents)


def test_verbosity_selects_columns_and_names_ignore_case(url):
    replies = [requests.get(f"{url}/cone?ra=0&Dec=0&sr=0&other=1&verb={level}").text for level in (1, 2, 3)]
    assert [reply.count("<FIELD ") for reply in replies] == [3, 5, 7]


@pytest.mark.parametrize(
    ("parameters", "message"),
    [
        ({"RA": []}, "RA: expected one value, got 0"),
        ({"RA": [1, 2]}, "RA: expected one value, got 2"),
        ({"RA": '"<&'}, "got '\"<&'"),
        ({"DEC": 91}, "DEC: expected decimal degrees from -90 to 90"),
        ({"SR": "nan"}, "SR: expected"),
        ({"SR": 90}, "SR: expected decimal degrees from 0 to 58.63"),
        ({"SR": 5}, "over 10 rows"),
        ({"COLUMNS": "flux,size"}, "no column 'size'"),
        ({"VERB": 1.5}, "VERB: expected an integer"),
    ],
)
def test_bad_query_is_reported_in_a_votable(url, monkeypatch, parameters, message):
    monkeypatch.setattr(cone, "MAX_RESULT_VALUES", 70)
    query = requests.Request("GET", f"{url}/cone", params={"RA": 0, "DEC": 0, "SR": 0} | parameters).prepare()
    with pytest.raises(pyvo.dal.DALQueryError, match=message):
        pyvo.dal.SCSResults.from_result_url(query.url)


def test_missing_leaf_is_an_error_instead_of_an_empty_result(release_copy):
    path = next(release_copy.glob("catalog/**/Npix=*"))
    with serve_release(release_copy) as url:
        shutil.rmtree(release_copy / "catalog/dataset")
        shutil.rmtree(release_copy / "leaves")
        assert requests.get(f"{url}/{path.relative_to(release_copy)}").status_code == 503
        response = requests.get(f"{url}/cone?RA=0&DEC=0&SR=1")
        assert (response.status_code, 'name="Error"' in response.text) == (503, True)


@pytest.mark.parametrize("pattern", ["catalog/**/Npix=*", "catalog/partition_info.csv", "margins/**/Npix=*"])
def test_damaged_export_is_refused(release_copy, pattern):
    path = next(release_copy.glob(pattern))
    with serve_release(release_copy) as url:
        path.write_bytes(path.read_bytes()[::-1])
        assert requests.get(f"{url}/{path.relative_to(release_copy)}").status_code == 503
    for _ in ("changed", "missing"):
        with pytest.raises(SkyledgerError, match=f"is damaged: .*{path.name}"):
            ExportedRelease(release_copy)
        path.unlink(missing_ok=True)


def test_stalled_download_frees_its_request_slot(intact_release, monkeypatch):
    async def open_endless_file(*_):
        return CatalogFile(1 << 40, lambda _offset, size: asyncio.sleep(0, bytes(size)))

    monkeypatch.setattr(ExportedRelease, "open_public_file", open_endless_file)
    monkeypatch.setattr(responses, "STALL_TIMEOUT_S", 0.2)
    monkeypatch.setattr(server, "MAX_CONCURRENT_REQUESTS", 1)
    with (
        serve_release(intact_release) as url,
        socket.create_connection(("127.0.0.1", urlsplit(url).port)) as stalled,
    ):
        stalled.sendall(b"GET /dr1/catalog/file HTTP/1.1\r\nHost: localhost\r\n\r\n")
        assert stalled.recv(12) == b"HTTP/1.1 200"
        deadline = time.monotonic() + 30
        while requests.get(url).status_code != 200:
            assert time.monotonic() < deadline
            time.sleep(0.05)


@pytest.mark.parametrize(
    ("public_url", "headers", "expected"),
    [
        (None, {"X-Forwarded-Proto": "https", "Host": "localhost"}, "https://localhost/dr1"),
        (None, {"X-Forwarded-Host": "a.invalid, b", "X-Forwarded-Prefix": "/x/"}, "http://a.invalid/x/dr1"),
        (None, {"Forwarded": 'proto=https;host="a.invalid:8443"'}, "https://a.invalid:8443/dr1"),
        ("https://b.invalid/sky/", {"X-Forwarded-Host": "a.invalid"}, "https://b.invalid/sky/dr1"),
    ],
)
def test_urls_are_those_of_the_proxy(intact_release, public_url, headers, expected):
    with serve_release(intact_release, public_url=public_url) as url:
        assert requests.get(url, headers=headers).json()["url"] == expected


@pytest.mark.slow
def test_command_reports_a_directory_without_a_release(tmp_path):
    result = run_command("release", "serve", tmp_path, "--port=0", "--processes=1", expected_exit_code=2)
    assert "not an exported release" in result.stderr


def test_command_holds_its_port_until_it_is_killed(intact_release):
    arguments = ["release", "serve", intact_release, "--processes=2", "--json"]
    with subprocess.Popen([*SKYLEDGER_COMMAND, *arguments, "--port=0"], stdout=subprocess.PIPE) as process:
        try:
            urls = json.loads(process.stdout.readline())
            assert requests.get(urls["url"]).json()["releases"] == urls["releases"] != []
            address = urlsplit(urls["url"])
            assert address.hostname == "127.0.0.1"
            result = run_command(*arguments, f"--port={address.port}", expected_exit_code=1)
            assert "cannot listen" in result.stderr
        finally:
            process.kill()
        assert process.communicate(timeout=30)[0] == b""  # The pipe stays open while any child lives.


def test_byte_semaphore_bounds_concurrent_reservations():
    semaphore, reserved_sizes, totals = ByteSemaphore(10), [], []

    async def hold_reservation(size):
        async with semaphore.reserve_bytes(size):
            reserved_sizes.append(size)
            totals.append(sum(reserved_sizes))
            await asyncio.sleep(0)
            reserved_sizes.remove(size)

    asyncio.run(gather_results(map(hold_reservation, [4, 5, 30, 1])))
    assert totals == [4, 9, 30, 1]


@pytest.mark.parametrize(
    ("allowed_origin", "expected"),
    [("*", ["*", "*"]), ("https://viewer.invalid", ["https://viewer.invalid", None])],
)
def test_only_allowed_origins_may_read(intact_release, allowed_origin, expected):
    with serve_release(intact_release, allowed_origins=[allowed_origin]) as url:
        replies = [
            requests.get(url, headers={"Origin": f"https://{name}.invalid"}) for name in ("viewer", "other")
        ]
    assert [reply.headers.get("Access-Control-Allow-Origin") for reply in replies] == expected


def test_loopback_server_refuses_other_host_names(intact_release):
    expected = {"localhost:9000": 200, "[::1]:9000": 200, "Proxy.invalid:443": 200}
    expected |= {"other.invalid": 403, "127.0.0.1.other.invalid": 403, "localhost.invalid": 403}
    with serve_release(intact_release, allowed_hosts=["proxy.invalid"]) as url:
        assert {host: requests.get(url, headers={"Host": host}).status_code for host in expected} == expected


def test_replaced_export_is_not_served_under_the_earlier_root_digest(release_copy, tmp_path):
    expected = (release_copy / PARTITIONS_PATH).read_bytes()
    with serve_release(release_copy) as url:
        shutil.copytree(release_copy.rename(tmp_path / "previous"), release_copy)
        (release_copy / PARTITIONS_PATH).write_text("Norder,Npix\n")
        assert requests.get(f"{url}/{PARTITIONS_PATH}").content == expected
        shutil.rmtree(tmp_path / "previous")
        assert requests.get(f"{url}/{PARTITIONS_PATH}").status_code == 503


@pytest.mark.filterwarnings("ignore")
def test_advertised_urls_open_with_their_margins(table_url, table_release):
    lsdb, description = pytest.importorskip("lsdb"), requests.get(table_url).json()
    [listed] = requests.get(table_url.rpartition("/")[0]).json()["releases"]
    tables = {"catalog": listed, **description["tables"]}
    names = {name for name in tables if lsdb.open_catalog(tables[name]["hats_url"]).margin is not None}
    assert names == {path.name for path in (table_release / "margins").iterdir()} > {"catalog"}
    for table in description["tables"].values():
        assert len(lsdb.open_catalog(table["hats_url"]).compute()) == table["row_count"]


@pytest.mark.parametrize("public_columns", [[], ["raw"]])
def test_object_page_shows_only_public_columns(table_release, public_columns):
    object_id = pq.read_table(table_release / "catalog/dataset")["object_id"][0].as_py()
    with serve_release(table_release, public_columns=public_columns) as url:
        response = requests.get(f"{url}/object", {"id": object_id})
    assert (response.status_code, "raw/" in response.text) == (200, bool(public_columns))


def test_credentials_of_an_earlier_release_are_not_served():
    async def iterate_exclusions():
        yield b'{"patch":1,"reason":"clouds"}\n{"patch":2,"reason":"https://a.example/?sig=ab'
        yield b'cd"}\n'

    async def read_chunks():
        files = SimpleNamespace(iterate_exclusions=iterate_exclusions)
        return [chunk async for chunk in iterate_public_exclusions(files)]

    assert asyncio.run(read_chunks()) == [
        b'{"patch":1,"reason":"clouds"}\n',
        b'{"patch":2,"reason":"https://a.example/?[redacted]"}\n',
    ]


def test_exclusions_are_served_whole_or_not_at_all(campaign, intact_release):
    asyncio.run(publish_release(campaign))
    block = max(block for block, record in campaign.blocks.items() if record.seal.excluded_job_count)
    contents = campaign.stores.files.pop(manifest := campaign.blocks[block].seal.manifest)
    with serve_release(campaign) as url:
        assert requests.get(f"{url}/exclusions.jsonl").status_code == 503
        campaign.stores.files[manifest] = contents
        response = requests.get(f"{url}/exclusions.jsonl")
    expected = (intact_release / "exclusions.jsonl").read_bytes()
    assert (response.content, int(response.headers["Content-Length"])) == (expected, len(expected))
