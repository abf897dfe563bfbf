"""Open bugs of the catalog server's pages."""

import asyncio
import html
import json
import re

import pytest
import requests
from skyledger.plan.healpix import compute_centers
from skyledger.protocol.release import CandidateSelection, SkyCone
from skyledger.release.candidate import NOTICE
from skyledger.release.export import export_release
from skyledger.release.serve import cone
from tests.release.campaigns import PATCH_ORDER, FakeCampaign
from tests.release.servers import serve_release

pytestmark = [pytest.mark.slow, pytest.mark.known_bug, pytest.mark.xdist_group("pages")]

BROWSER_HEADERS = {"Accept": "text/html,application/xhtml+xml"}
POPULATED_SEARCH = "search?ra=0&dec=0.5&radius=3600"


@pytest.fixture(scope="module")
def release_url(plan, tmp_path_factory):
    with serve_release(
        FakeCampaign(plan).publish_and_export(tmp_path_factory.mktemp("pages") / "release")
    ) as url:
        yield url


@pytest.fixture(scope="module")
def candidate_url(plan, tmp_path_factory):
    """The candidate lacks the shards at the south pole."""
    output_directory = tmp_path_factory.mktemp("pages") / "candidate"
    selection = CandidateSelection(SkyCone(0.0, 30.0, 0.01))
    asyncio.run(export_release(FakeCampaign(plan), output_directory, candidate=selection))
    with serve_release(output_directory) as url:
        yield url


def fetch_page(url):
    response = requests.get(url, headers=BROWSER_HEADERS)
    response.raise_for_status()
    return response.text


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="5.16: excluded sky is shown as empty")
def test_search_in_an_excluded_patch_names_the_exclusion(release_url):
    exclusions = map(json.loads, fetch_page(f"{release_url}/exclusions.jsonl").splitlines())
    ra, dec = compute_centers(next(item["patch"] for item in exclusions if "patch" in item), PATCH_ORDER)
    assert "exclu" in fetch_page(f"{release_url}/search?ra={ra}&dec={dec}&radius=60").lower()


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="5.16: the download link returns an error")
def test_search_page_offers_no_download_that_fails(release_url, monkeypatch):
    # As with over 80 columns, the row limit of /cone is then below that of the page.
    monkeypatch.setattr(cone, "MAX_RESULT_VALUES", 50)
    for link in re.findall(r'href="(cone\?[^"]+)"', fetch_page(f"{release_url}/{POPULATED_SEARCH}")):
        assert "<TR>" in requests.get(f"{release_url}/{html.unescape(link)}").text


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="5.16: a candidate's page lacks its notice")
@pytest.mark.parametrize("page_name", ["search", "object"])
def test_page_of_a_candidate_has_the_notice(candidate_url, page_name):
    page = fetch_page(f"{candidate_url}/{POPULATED_SEARCH}")
    if page_name == "object":
        link = re.search(r"object\?id=\d+", page)[0]
        page = fetch_page(f"{candidate_url}/{link}")
    assert NOTICE in page


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="5.16: a missing shard causes a server error")
def test_object_outside_a_candidate_is_not_found(candidate_url, plan):
    response = requests.get(f"{candidate_url}/object", {"id": plan.patches.item(-1) << 32})
    assert response.status_code == 404, response.text[:200]
