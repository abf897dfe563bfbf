"""Relative links in the Markdown files resolve, anchors included."""

import re
from pathlib import Path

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
    assert [f"{page.name}: {link}" for page, link in links if not is_valid_link(page, link)] == []
