"""The catalog server's pages in headless Chromium."""

import shutil

import pytest
import requests
from playwright.sync_api import expect, sync_playwright

from tests.release.campaigns import DESCRIPTION, make_coadd
from tests.release.test_serve import select_fluxes

CHROMIUM_PATH = shutil.which("chromium")

pytestmark = pytest.mark.skipif(CHROMIUM_PATH is None, reason="chromium is not on PATH")


def check_widths(page):
    for width in (1280, 360):
        page.set_viewport_size({"width": width, "height": 740})
        assert page.evaluate("document.documentElement.scrollWidth") == width


def check_release_page(page):
    expect(page).to_have_title("Release dr1")
    expect(page.get_by_role("cell", name="bright star").first).to_be_visible()
    page.get_by_label("Filter columns").first.fill("njy")
    expect(page.locator("details[open] tbody tr:visible .prose")).to_have_text([DESCRIPTION])
    check_widths(page)


def check_search_page(page, campaign):
    page.locator("svg a").first.click()
    expect(page.locator("tbody tr").first).to_be_visible()
    for values in (["<i>", "0", "1"], ["0", "0.5", "3600"]):
        for field, value in zip(page.locator("form input").all(), values, strict=True):
            field.fill(value)
        page.get_by_role("button", name="Search").click()
        if values[0] == "<i>":
            expect(page.get_by_role("alert")).to_contain_text("got '<i>'")
    expect(page.locator("tbody tr")).to_have_count(len(select_fluxes(campaign, 0, 0.5, 1)))
    check_widths(page)


def check_object_page(page):
    object_id, _, _, _, flux, _ = page.locator("tbody tr").first.locator("td").all_inner_texts()
    page.get_by_role("link", name=object_id).click()
    expect(page.get_by_role("row", name="flux (nJy)")).to_contain_text(flux)
    expect(page.get_by_role("cell", name="raw/11.fits").first).to_be_attached()
    coadd_url = page.get_by_role("link", name="Download").evaluate("link => link.href")
    assert requests.get(coadd_url).content == make_coadd(int(object_id) >> 32)
    check_widths(page)


@pytest.mark.filterwarnings("ignore")
def test_visitor_reaches_an_exposure_and_runs_the_examples(table_url, table_campaign):
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=CHROMIUM_PATH, args=["--disable-gpu"]).new_page()
        page.goto(requests.get(table_url).json()["hats_url"])
        page.get_by_role("link", name="All releases").click()
        page.get_by_role("link", name="dr1").click()
        check_release_page(page)
        page.get_by_role("button", name="Copy").first.click()
        expect(page.get_by_role("button", name="Copied")).to_be_visible()
        examples = page.locator("pre").all_inner_texts()
        check_search_page(page, table_campaign)
        check_object_page(page)
    results = []
    for source in examples:
        exec(source, {"print": results.append})
    cone, joined, votable = map(len, results)
    assert 2 * cone == joined == 2 * votable > 0


@pytest.mark.parametrize("object_id", ["", "x", "-1", "5", "9" * 19])
def test_unknown_object_is_not_found(table_url, object_id):
    response = requests.get(f"{table_url}/object", {"id": object_id})
    assert (response.status_code, "Object not found" in response.text) == (404, True)


def test_summary_and_exclusions_are_served_as_exported(table_url, table_release):
    for name in ("release.json", "exclusions.jsonl"):
        assert requests.get(f"{table_url}/{name}").content == (table_release / name).read_bytes()
