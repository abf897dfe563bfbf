"""The catalog's pages and downloads say which sky the release's images cover."""

import asyncio
import dataclasses
import html
import json
import re

import pytest
import requests
from msgspec.structs import replace

from skyledger.cli.main import main
from skyledger.protocol.release import CandidateSelection
from skyledger.release.export import export_release
from skyledger.release.verify import verify_release
from tests.release.servers import serve_release
from tests.release.surveys import IMAGE_SIDE_DEG, SurveyCampaign, make_survey_plan

# The second image, which is excluded, overlaps half of the first. The third is in another shard.
POINTINGS = [(150, 0), (150 + IMAGE_SIDE_DEG / 2, 0), (160, 0)]
BROWSER_HEADERS = {"Accept": "text/html,application/xhtml+xml"}


class ExcludingCampaign(SurveyCampaign):
    def is_excluded_image(self, exposure_ids, detectors):
        return exposure_ids == 1


@pytest.fixture(scope="module")
def named_plan(tmp_path_factory):
    plan = make_survey_plan(tmp_path_factory.mktemp("plan"), POINTINGS)
    return dataclasses.replace(plan, camera=dataclasses.replace(plan.camera, detector_names=("N30",)))


def build_campaign(plan):
    return ExcludingCampaign(plan, lambda job: [(job.ra, job.dec)])


@pytest.fixture(scope="module")
def published(named_plan, tmp_path_factory):
    campaign = build_campaign(named_plan)
    return campaign, campaign.publish_and_export(tmp_path_factory.mktemp("export") / "release")


@pytest.fixture(scope="module", params=[0, 1], ids=["stores", "export"])
def url(request, published):
    with serve_release(published[request.param]) as release_url:
        yield release_url


def list_alerts(url):
    page = requests.get(url, headers=BROWSER_HEADERS).text
    return list(map(html.unescape, re.findall('<p role="alert" class="alert">(.*?)</p>', page)))


@pytest.mark.parametrize(
    ("ra", "dec", "expected"),
    [
        (149.95, 0, []),
        (150.05, 0, []),
        (
            150.17,
            0,
            ["This cone is covered only by images that were excluded (exposure 1, detector N30: dead"],
        ),
        (150.11, 0, ["About 50% of this cone is covered only by images that were excluded"]),
        (149.95, 0.115, ["This cone is outside the survey"]),
        (149.95, 0.11, ["About 50% of this cone is outside the survey"]),
        (150.17, 0.11, ["About 50% of this cone is covered only", "About 50% of this cone is outside"]),
    ],
)
def test_search_compares_the_cone_with_the_images_that_succeeded(url, ra, dec, expected):
    alerts = list_alerts(f"{url}/search?ra={ra}&dec={dec}&radius=10")
    assert [alert[: len(start)] for alert, start in zip(alerts, expected, strict=True)] == expected


def test_search_says_if_it_cannot_read_the_exclusions(published, monkeypatch):
    campaign, _ = published
    for block, record in campaign.blocks.items():
        if record.seal.excluded_job_count and not campaign.plan.graph.is_shard(block):
            monkeypatch.delitem(campaign.stores.files, record.seal.manifest)
    with serve_release(campaign) as url:
        assert "is unknown" in list_alerts(f"{url}/search?ra=150.17&dec=0&radius=10")[0]


def test_area_is_that_of_the_images_that_succeeded(url):
    area = re.search(r"<dd>about ([0-9.]+) deg²", requests.get(url, headers=BROWSER_HEADERS).text)[1]
    assert float(area) == pytest.approx(2 * IMAGE_SIDE_DEG**2, abs=0.001)


def test_exclusions_have_detector_names(url, published):
    contents = requests.get(f"{url}/exclusions.jsonl").content
    assert contents == (published[1] / "exclusions.jsonl").read_bytes()
    assert (json.loads(contents)["detector"], json.loads(contents)["detector_number"]) == ("N30", 0)
    assert verify_release(published[1]).problems == []


def test_incomplete_candidate_says_so(named_plan, tmp_path, capsys):
    campaign, shard_count = build_campaign(named_plan), named_plan.graph.shard_count
    for shard in range(1, shard_count):
        campaign.blocks[shard] = replace(campaign.blocks[shard], seal=None)
    summary = asyncio.run(export_release(campaign, tmp_path / "candidate", candidate=CandidateSelection()))
    assert (summary.accepted_shard_count, summary.unaccepted_shard_count) == (1, shard_count - 1)
    expected = f"INCOMPLETE: it lacks {shard_count - 1} of the {shard_count} selected shards"
    with pytest.raises(SystemExit):
        main(["verify", str(tmp_path / "candidate")])
    assert expected in capsys.readouterr().out
    with serve_release(tmp_path / "candidate") as url:
        assert expected in list_alerts(url)[0]
        assert expected in requests.get(url).json()["notice"]
        assert expected in requests.get(url.rpartition("/")[0]).json()["releases"][0]["notice"]
