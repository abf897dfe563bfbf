"""What the catalog server's pages say about gaps, candidates, downloads and values."""

import asyncio
import dataclasses
import itertools
import json
import re

import numpy as np
import pyarrow as pa
import pytest
import requests
from playwright.sync_api import expect, sync_playwright

from skyledger.plan.healpix import compute_centers, compute_positions
from skyledger.protocol.release import CandidateSelection, SkyCone
from skyledger.release.candidate import NOTICE
from skyledger.release.export import export_release
from skyledger.release.serve import cone
from skyledger.release.serve.pages import coverage
from tests.release.campaigns import EXCLUDED_DETECTOR, PATCH_ORDER, FakeCampaign
from tests.release.servers import serve_release
from tests.release.test_pages import CHROMIUM_PATH

pytestmark = [
    pytest.mark.slow,
    pytest.mark.skipif(CHROMIUM_PATH is None, reason="chromium is not on PATH"),
    pytest.mark.xdist_group("pages"),
]

POPULATED_SEARCH = "search?ra=0&dec=0.5&radius=3600"


class ClusteredCampaign(FakeCampaign):
    """Each patch's objects are in one of its corners."""

    def make_catalog(self, patch):
        dx, dy = np.random.default_rng(patch).uniform(0.01, 0.02, (2, 100))
        ra, dec = compute_positions(np.full(100, patch), PATCH_ORDER, dx, dy)
        flux, visits = np.full(100, 0.1, np.float32), [[{"mjd": 1.0, "flux": 2.0}]] * 100
        return pa.table({"ra": ra, "dec": dec, "flux": flux, "visits": visits})


@pytest.fixture
def page():
    with sync_playwright() as playwright:
        expect.set_options(timeout=30_000)
        yield playwright.chromium.launch(executable_path=CHROMIUM_PATH, args=["--disable-gpu"]).new_page()


@pytest.fixture(scope="module")
def clustered_url(plan, tmp_path_factory):
    names = tuple(f"N{index}" for index in range(len(plan.camera.detector_names)))
    plan = dataclasses.replace(plan, camera=dataclasses.replace(plan.camera, detector_names=names))
    output_directory = tmp_path_factory.mktemp("pages") / "release"
    with serve_release(ClusteredCampaign(plan).publish_and_export(output_directory)) as url:
        yield url


@pytest.fixture(scope="module")
def candidate_url(plan, tmp_path_factory):
    """The candidate lacks the shards at the south pole."""
    output_directory = tmp_path_factory.mktemp("pages") / "candidate"
    selection = CandidateSelection(SkyCone(0.0, 30.0, 0.01))
    asyncio.run(export_release(FakeCampaign(plan), output_directory, candidate=selection))
    with serve_release(output_directory) as url:
        yield url


def search_patch(page, url, patch, radius_arcsec=60):
    ra, dec = compute_centers(patch, PATCH_ORDER)
    page.goto(f"{url}/search?ra={ra}&dec={dec}&radius={radius_arcsec}")


def test_search_distinguishes_excluded_unobserved_and_empty_sky(table_url, plan, page):
    exclusions = map(json.loads, requests.get(f"{table_url}/exclusions.jsonl").text.splitlines())
    excluded_patch = next(item["patch"] for item in exclusions if "patch" in item)
    for radius_arcsec in (60, 20_000):
        search_patch(page, table_url, excluded_patch, radius_arcsec)
        expect(page.get_by_role("alert").first).to_contain_text(f"patch {excluded_patch}: bright star")
    expect(page.locator("tbody tr").first).to_be_visible()
    page.goto(f"{table_url}/search?ra=120&dec=20&radius=60")
    expect(page.get_by_role("alert")).to_contain_text("outside the survey")
    page.goto(f"{table_url}/search?ra=0.23&dec=0&radius=60")
    expect(page.locator("main p")).to_have_text("The catalog has no object within this radius.")


def test_every_page_of_a_candidate_has_the_notice(candidate_url, plan, page):
    page.goto(f"{candidate_url}/{POPULATED_SEARCH}")
    for path in (page.locator("tbody a").first.get_attribute("href"), POPULATED_SEARCH, "object", "../", ""):
        page.goto(f"{candidate_url}/{path}")
        expect(page.locator("strong")).to_have_text(NOTICE)
    expect(page.locator("dl")).to_contain_text("Exposures in the campaign")
    search_patch(page, candidate_url, plan.patches.item(-1))
    expect(page.get_by_role("alert")).to_contain_text("missing from this candidate")
    assert page.goto(f"{candidate_url}/object?id={plan.patches.item(-1) << 32}").status == 404


def test_download_has_every_column_or_is_refused_on_the_page(table_url, page, monkeypatch):
    page.goto(f"{table_url}/{POPULATED_SEARCH}")
    link = page.get_by_role("link", name="Download all columns")
    with page.expect_download() as download:
        link.click()
    contents = download.value.path().read_text()
    assert contents.count("<TR>") == page.locator("tbody tr").count()
    assert re.findall('<FIELD name="(.+?)"', contents) == [
        column["name"] for column in requests.get(table_url).json()["columns"]
    ]

    with monkeypatch.context() as patcher:
        patcher.setattr(cone, "MAX_RESULT_BYTES", 10)
        link.click()
        expect(page.get_by_role("alert")).to_contain_text("the cone has over")
    monkeypatch.setattr(cone, "MAX_RESULT_VALUES", 50)
    page.goto(f"{table_url}/{POPULATED_SEARCH}")
    expect(page.locator("main")).to_contain_text("A download may have")
    expect(link).to_have_count(0)


def test_forms_describe_the_page_after_going_back(table_url, page):
    page.goto(table_url)
    page.get_by_label("Filter columns").first.fill("njy")
    for dec in ("0.5", "1.5"):
        page.get_by_label("Dec (deg)").fill(dec)
        page.get_by_role("button", name="Search").click()
        page.wait_for_url(f"**dec={dec}*")
    page.go_back()
    expect(page.get_by_label("Dec (deg)")).to_have_value("0.5")
    page.go_back()
    is_filtered = page.locator("details[open] tr[hidden]").count() > 0
    expect(page.get_by_label("Filter columns").first).to_have_value("njy" if is_filtered else "")


def test_example_and_map_find_clustered_objects(clustered_url, page):
    for selector in ("form[action$=search] button", "svg a >> nth=0"):
        page.goto(clustered_url)
        page.locator(selector).click()
        expect(page.locator("main")).to_contain_text("Showing the nearest")
    object_id, _, ra, dec, flux, _ = page.locator("tbody tr").first.locator("td").all_inner_texts()
    assert flux == "0.1"
    page.goto(f"{clustered_url}/search?ra={ra}&dec={dec}&radius=0")
    page.get_by_role("link", name=object_id).click()
    expect(page.get_by_role("link", name="Download")).to_have_attribute("download", re.compile("^coadd-"))


@pytest.mark.filterwarnings("ignore")
def test_lsdb_example_runs_on_a_catalog_with_a_list_of_structs(clustered_url, page):
    page.goto(clustered_url)
    results = []
    exec(page.locator("pre").first.inner_text(), {"print": results.append})
    assert len(results[0]) >= 100


def test_release_page_names_detectors_and_marks_partly_covered_cells(clustered_url, page, monkeypatch):
    page.goto(clustered_url)
    expect(page.get_by_role("cell", name=f"detector N{EXCLUDED_DETECTOR}").first).to_be_attached()
    expect(page.locator("polygon.partial")).to_have_count(0)
    monkeypatch.setattr(coverage, "MAX_MAP_CELLS", page.locator("polygon").count() - 1)
    page.set_viewport_size({"width": 360, "height": 740})
    page.reload()
    expect(page.locator("polygon.partial").first).to_be_attached()
    boxes = [label.bounding_box() for label in page.locator("svg text:not([visibility=hidden])").all()]
    assert len(boxes) > 3
    for first, second in itertools.combinations(boxes, 2):
        assert any(
            max(first[axis], second[axis]) >= min(first[axis] + first[size], second[axis] + second[size])
            for axis, size in (("x", "width"), ("y", "height"))
        )
