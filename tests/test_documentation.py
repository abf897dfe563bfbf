"""The manual's links resolve, and its reference matches the commands and types."""

import re
from pathlib import Path

import pytest

from skyledger.config.campaign import CampaignConfig
from skyledger.config.cluster import ClusterConfig
from skyledger.config.scenario import Scenario
from tests.reference import PAGE_PATH, list_keys, render_page

REPOSITORY = Path(__file__).parents[1]
PAGE_PATTERNS = ["*.md", "docs/*.md", "journal/*.md", "examples/*/*.md"]


def read_prose(path):
    return re.sub(r"```.*?```", "", path.read_text(), flags=re.DOTALL)


def list_anchors(path):
    headings = re.findall(r"^#+ (.*)", read_prose(path), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings]


def is_valid_link(page, link):
    relative_path, _, anchor = link.partition("#")
    target = page.parent / relative_path if relative_path else page
    return target.exists() and (not anchor or anchor in list_anchors(target))


def test_relative_links_resolve():
    links = [
        (page, link)
        for pattern in PAGE_PATTERNS
        for page in REPOSITORY.glob(pattern)
        for link in re.findall(r"\]\((?!https?:)([^)\s]+)\)", read_prose(page))
    ]
    assert links
    broken_links = [f"{page.name}: {link}" for page, link in links if not is_valid_link(page, link)]
    assert not broken_links, "\n".join(broken_links)


def test_command_reference_is_current():
    assert PAGE_PATH.read_text() == render_page(), "run `python -m tests.reference`"


@pytest.mark.parametrize("config_type", [CampaignConfig, Scenario, ClusterConfig])
def test_manual_names_every_configuration_key(config_type):
    manual = "".join(page.read_text() for page in REPOSITORY.glob("docs/*.md"))
    keys = list_keys(config_type)
    assert keys
    missing_keys = sorted(key for key in keys if not re.search(rf"\b{key}\b", manual))
    assert not missing_keys, ", ".join(missing_keys)
