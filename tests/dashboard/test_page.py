"""The page in headless Chromium, showing the views of a simulated outage."""

import contextlib
import copy
import re
import shutil
from types import SimpleNamespace

import pytest
from playwright.sync_api import expect, sync_playwright

from skyledger.dashboard.server import build_application
from skyledger.net.http import create_listeners, open_http_server
from tests.dashboard.conftest import CONCURRENT_NAMES, FAILURE_CAUSE
from tests.net.http_thread import serve_in_thread

CHROMIUM_PATH = shutil.which("chromium")

pytestmark = pytest.mark.skipif(CHROMIUM_PATH is None, reason="chromium is not on PATH")


@pytest.fixture
def page():
    # Playwright runs an event loop in this thread, so it must not outlive the test.
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=CHROMIUM_PATH, args=["--disable-gpu"]).new_page()
        expect.set_options(timeout=30_000)
        yield page


def check_idle_page(page):
    expect(page.locator("#state")).to_have_text("no campaign")
    expect(page.locator("#sites section")).to_have_count(3)
    expect(page.locator("#next-step code")).to_have_text("skyledger submit campaign.toml")
    expect(page.locator("#sky")).to_be_hidden()
    expect(page.locator("#open-campaigns")).to_be_hidden()


def check_stale_page(page):
    expect(page.locator("#alerts")).to_contain_text("northmoor has been silent for")
    expect(page.locator("#sites .stale h3")).to_have_text(re.compile(r"northmoor.*stale for \d+ s"))
    expect(page.locator("#shards .site-2").first).to_be_visible()
    expect(page.locator("#stale-shards")).to_be_visible()
    expect(page.locator("#links .warning")).to_have_count(2)
    expect(page.locator("#links .error")).to_have_text(["down"] * 4)


def check_fenced_page(page):
    expect(page.locator("#sites .site-2.stale")).to_contain_text("fenced")
    expect(page.locator("#moves")).to_contain_text("fence")
    expect(page.locator("#stale-shards")).to_be_hidden()
    expect(page.locator("#checklist tr", has_text="No problem blocks").locator(".warning")).to_have_text("no")
    expect(page.locator("#failures")).to_contain_text(FAILURE_CAUSE)
    expect(page.locator("img")).to_have_count(0)


def check_cut_off_page(page):
    expect(page.locator("#alerts")).to_contain_text("northmoor has no ledger quorum")
    expect(page.locator("#summary")).to_contain_text("Accepted (frozen)")
    expect(page.locator("#sites .site-0.stale")).to_be_visible()


def check_leaderless_page(page):
    expect(page.locator("#alerts")).to_contain_text("The figures below are from")
    expect(page.locator("main")).to_have_class("outdated")
    expect(page.locator("#registry .error")).to_have_count(2)
    expect(page.locator("#state")).to_have_text("state unknown")


def check_page_without_workers(page):
    expect(page.locator("#alerts .error code").first).to_have_text("skyledger site fence SITE")
    expect(page.locator("#alerts .error")).to_have_count(1)
    expect(page.locator("#alerts .cause")).to_have_count(3)
    expect(page.locator("#state .error")).to_have_text("3 problem(s)")


def check_blocked_page(page):
    expect(page.locator("#state")).to_contain_text("blocked")
    expect(page.locator("#summary")).to_contain_text("needs action")
    expect(page.locator("#failures pre")).to_contain_text("in calibrate_image")
    expect(page.locator("#legend .state-5")).to_have_text(re.compile(r"blocked: [1-9]"))
    expect(page.locator("#shards .state-5").first).to_be_visible()


def check_successor_page(page):
    expect(page.locator("#state")).to_contain_text("supersedes dr1")
    expect(page.locator("#alerts")).to_be_empty()
    expect(page.locator("#exclusions")).to_contain_text("satellite trail")


def check_published_page(page):
    expect(page.locator("#checklist")).to_contain_text(re.compile(r"[0-9a-f]{64}"))


def check_cancelled_page(page):
    expect(page.locator("#summary")).to_contain_text("unaccepted results discarded")
    expect(page.locator("#summary")).not_to_contain_text("jobs left")
    expect(page.locator("#legend .state-0")).to_have_text("waiting: 0")
    expect(page.locator("#shards .state-6").first).to_be_visible()


@contextlib.contextmanager
def open_snapshot(page, snapshot):
    """Yield the served view, which the caller may change."""
    poller = SimpleNamespace(view=copy.deepcopy(snapshot.view), sky_map=snapshot.sky_map)
    with serve_in_thread(
        open_http_server(build_application(poller), *create_listeners("127.0.0.1", 0, 1))
    ) as url:
        page.goto(url)
        yield poller.view


def list_clipped_elements(page):
    return page.locator("html, h2 + div, dl, section").evaluate_all(
        "items => items.filter(item => item.scrollWidth > item.clientWidth).map(item => item.outerHTML)"
    )


@pytest.mark.slow
def test_page_follows_the_cluster_without_a_reload_at_phone_width(page, snapshots):
    page.set_viewport_size({"width": 360, "height": 740})
    checks = {
        "idle": check_idle_page,
        "stale": check_stale_page,
        "cut off": check_cut_off_page,
        "leaderless": check_leaderless_page,
        "fenced": check_fenced_page,
        "no workers": check_page_without_workers,
        "blocked": check_blocked_page,
        "successor": check_successor_page,
        "published": check_published_page,
        "cancelled": check_cancelled_page,
    }
    poller, errors, urls = SimpleNamespace(**vars(snapshots["idle"])), [], []
    page.on("pageerror", lambda error: errors.append(error))
    page.on("console", lambda message: errors.append(message.text))
    page.on("request", lambda request: urls.append(request.url))
    with serve_in_thread(
        open_http_server(build_application(poller), *create_listeners("127.0.0.1", 0, 1))
    ) as base_url:
        page.goto(base_url)
        for name, check_page in checks.items():
            poller.sky_map, poller.view = snapshots[name].sky_map, snapshots[name].view
            check_page(page)
            assert list_clipped_elements(page) == []
        assert "skyledger_registry_up 1" in page.request.get(f"{base_url}metrics").text()
        assert errors == []
        assert all(url.startswith(base_url) for url in urls)
    expect(page.locator("#alerts")).to_have_text(
        "This page is outdated: the dashboard process does not answer."
    )
    expect(page.locator("#state")).to_have_text("state unknown")
    expect(page.locator("#registry")).to_be_empty()


@pytest.mark.slow
@pytest.mark.parametrize("width", [360, 1400])
def test_page_of_ten_sites_lists_the_open_campaigns_and_links_to_each(page, snapshots, width):
    page.set_viewport_size({"width": width, "height": 900})
    poller = SimpleNamespace(**vars(snapshots["trial-2"]), select_poller=snapshots.__getitem__)
    with serve_in_thread(
        open_http_server(build_application(poller), *create_listeners("127.0.0.1", 0, 1))
    ) as url:
        page.goto(url)
        expect(page.locator("#campaign")).to_have_text("trial-2")
        expect(page.locator("#campaigns td:first-child")).to_have_text(list(CONCURRENT_NAMES))
        expect(page.locator("#campaigns td:nth-child(2)")).to_have_text(["running", "paused", "running"])
        page.get_by_role("link", name="trial-1").click()
        expect(page.locator("#campaign")).to_have_text("trial-1")
        expect(page.locator("#state .badge").first).to_have_text("paused")
        expect(page.locator("#next-step code")).to_have_text("skyledger resume --campaign trial-1")
        expect(page.locator("#sites section")).to_have_count(10)
        expect(page.locator("#shards path").first).to_be_visible()
        assert list_clipped_elements(page) == []
        assert 'skyledger_open_campaign_share{campaign="dr4"} 1' in page.request.get(f"{url}metrics").text()


@pytest.mark.slow
def test_blocked_campaign_keeps_its_warning_and_a_selected_remedy_while_a_site_is_silent(page, snapshots):
    with open_snapshot(page, snapshots["blocked"]) as view:
        page.locator("#alerts .remedy").first.select_text()
        assert (remedy := page.evaluate("String(getSelection())"))
        view.status.state, view.status.sites["northmoor"].stale = "running", True
        expect(page.locator("#alerts")).to_contain_text("northmoor has been silent")
        assert page.evaluate("String(getSelection())") == remedy
        expect(page.locator("#state .error").first).to_have_text("needs action")


@pytest.mark.slow
def test_page_drops_retried_failures_and_marks_a_site_without_stores(page, snapshots):
    with open_snapshot(page, snapshots["blocked"]) as view:
        expect(page.locator("#failures pre")).to_be_visible()
        for site in view.status.sites.values():
            site.failed_job_count, site.store_count, site.has_enough_stores = 0, 0, False
        expect(page.locator("#failures")).to_have_text("0 job(s) have exhausted their attempts.")
        expect(page.locator("#sites .badge")).to_have_text(["no stores"] * 3)


@pytest.mark.slow
def test_shard_details_need_no_mouse_and_follow_a_new_plan_of_the_same_name(page, snapshots):
    poller = SimpleNamespace(**vars(copy.deepcopy(snapshots["blocked"])))
    server = open_http_server(build_application(poller), *create_listeners("127.0.0.1", 0, 1))
    with serve_in_thread(server) as url:
        page.goto(url)
        page.locator("#shards path").first.dispatch_event("click")
        expect(page.locator("#shard-details")).to_contain_text("Shard 0 near RA")
        page.locator("#sky-map").press("ArrowRight")
        expect(page.locator("#shard-details")).to_contain_text("Shard 1 near RA")
        poller.sky_map.centers[0] = (123.5, 0.0)
        poller.sky_map.plan_digest = poller.view.plan_digest = "other"
        expect(page.locator("#shards path").first).to_have_attribute("data-label", re.compile("RA 123.5"))
