"""A geometry that only an exposure table's file header states is covered by the plan, or refused."""

import astropy.table
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from astropy.io import fits, votable

from skyledger.config.campaign import load_campaign
from skyledger.plan.builder import build_plan
from skyledger.system.errors import InputError

COLUMNS = {"visit": [1], "ra": [150.0], "dec": [2.0]}
LARGE_REGION = "POLYGON ICRS 149 1 151 1 151 3 149 3"
SMALL_REGION = "POLYGON ICRS 149.96 1.96 150.04 1.96 150.04 2.04 149.96 2.04"
FORMATS = ("fits", "primary", "ascii.ecsv", "ascii.ipac", "parquet", "arrow", "votable", "csv")


def write_table(path, file_format, keywords, columns):
    table = astropy.table.Table(columns)
    if file_format == "primary":
        primary = fits.PrimaryHDU(header=fits.Header(list(keywords.items())))
        fits.HDUList([primary, fits.BinTableHDU(table)]).writeto(path)
    elif file_format == "arrow":
        pq.write_table(pa.table(columns, metadata={key: str(keywords[key]) for key in keywords}), path)
    elif file_format == "votable":
        document = votable.from_table(table)
        for key, value in keywords.items():
            options = (
                {"datatype": "char", "arraysize": "*"} if isinstance(value, str) else {"datatype": "double"}
            )
            document.get_first_table().params.append(
                votable.tree.Param(document, name=key, value=value, **options)
            )
        document.to_xml(str(path))
    elif file_format == "csv":
        table.meta["comments"] = [f"{key} = {value!r}" for key, value in keywords.items()]
        table.write(path, format="ascii.csv", comment="# ")
    else:
        is_ipac = file_format == "ascii.ipac"
        table.meta = (
            {"keywords": {key: {"value": keywords[key]} for key in keywords}} if is_ipac else keywords
        )
        table.write(path, format=file_format)


@pytest.fixture
def count_patches(tmp_path_factory):
    def count_patches(keywords, file_format="fits", settings="", columns=COLUMNS):
        write_table((directory := tmp_path_factory.mktemp("plan")) / "visits", file_format, keywords, columns)
        (directory / "campaign.toml").write_text(
            f'name = "dr1"\nexposures.path = "visits"\n{settings}\ncamera.detector_size_deg = [0.1, 0.1]\n'
            "sky.patch_order = 9\n[pipeline.synthetic]"
        )
        return len(build_plan(load_campaign(directory / "campaign.toml")).patches)

    return count_patches


@pytest.mark.parametrize("file_format", FORMATS)
@pytest.mark.parametrize(
    ("key", "small", "large"), [("S_REGION", SMALL_REGION, LARGE_REGION), ("FOV", 0.1, 2.0)]
)
def test_footprint_in_the_header_is_covered_or_refused(count_patches, file_format, key, small, large):
    with pytest.raises(
        InputError, match=rf"by {key}, the image reaches .* add \['{key}'\] to exposures.unch"
    ):
        count_patches({key: large}, file_format)
    expected_count = count_patches({}, file_format)
    assert count_patches({key: small}, file_format) == expected_count
    assert (
        count_patches({key: large}, file_format, f'exposures.unchecked_columns = ["{key}"]') == expected_count
    )


def test_corners_in_the_header_apply_to_every_row(count_patches):
    corners = [(149.96, 1.96), (150.04, 1.96), (150.04, 2.04), (149.96, 2.04)]
    keywords = {
        f"{name}{number}": value
        for number, corner in enumerate(corners, 1)
        for name, value in zip(("RA", "DEC"), corner, strict=True)
    }
    with pytest.raises(InputError, match="row 2: by RA1, DEC1"):
        count_patches(keywords, columns={"visit": [1, 2], "ra": [150.0, 151.0], "dec": [2.0, 2.0]})


@pytest.mark.parametrize(
    ("keywords", "columns"),
    [
        ({"POS": "CIRCLE 150 2 5", "REGION": "COSMOS", "FOV": "wide", "PIXSCALE": 0.2}, COLUMNS),
        ({"COVERAGE": LARGE_REGION}, COLUMNS | {"s_region": [SMALL_REGION]}),
    ],
    ids=["query", "outline_in_a_column"],
)
def test_header_that_describes_no_image_is_ignored(count_patches, keywords, columns):
    assert count_patches(keywords, columns=columns) == count_patches({})
