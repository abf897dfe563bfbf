"""Parts of the catalog's pages that depend on the extent of a release's tables."""

import asyncio
import dataclasses

import numpy as np
import pytest
import requests

from skyledger.plan.healpix import compute_cells, compute_centers
from skyledger.release.collection.model import LEAF_DTYPE, CollectionSettings, Table
from skyledger.release.serve.exported import ExportedRelease
from skyledger.release.serve.pages import coverage, release
from tests.release.campaigns import PATCH_ORDER


@pytest.mark.parametrize(("spacing_deg", "ring_count"), [(40.0, 5), (0.05, 0)])
def test_small_scattered_fields_are_marked(spacing_deg, ring_count):
    leaves = np.ones(5, LEAF_DTYPE)
    leaves["patch"] = np.sort(compute_cells(10 + spacing_deg * np.arange(5), np.full(5, -20.0), 11))
    table = Table("catalog", CollectionSettings("dr1", 11), b"", leaves)
    assert coverage.build_coverage_map(table, "search")[0].count("<circle") == ring_count


@pytest.mark.parametrize(("first_leaf", "expected"), [(0, "print(cone.join("), (1, "print(catalog.join(")])
def test_example_joins_the_cone_only_if_the_table_has_rows_there(table_release, first_leaf, expected):
    files = ExportedRelease(table_release)
    collection = asyncio.run(files.load_collection())
    files.close()
    forced = collection.tables["forced"]
    collection.tables["forced"] = dataclasses.replace(forced, leaves=forced.leaves[first_leaf:])
    cone = coverage.Cone(*map(float, compute_centers(forced.patches[0], PATCH_ORDER)), 60)
    assert expected in release._build_examples(collection, "url", cone)[1]


def test_object_page_has_the_patchs_other_tables(table_url):
    object_id = (
        requests.get(f"{table_url}/cone", {"RA": 0, "DEC": 0.5, "SR": 1}).text.split("<TD>")[1].split("<")[0]
    )
    page = requests.get(f"{table_url}/object", {"id": object_id}).text
    assert "<dt>Table forced</dt><dd>200 rows in this patch</dd>" in page
    assert '<span class="name">flux (nJy)</span>' in page
