"""The functions of `stage_campaigns.STAGES`. Every row has a `label` that no other returned row has."""

import numpy as np
import pyarrow as pa

from skyledger import ExcludeJob
from skyledger.plan.healpix import compute_positions

EXCLUDED_EXPOSURE = 3
NAN = float("nan")

returned_labels: dict[str, set[str]] = {}  # By table.


def build_table(name, prefix, **columns):
    labels = [f"{prefix}/{row}" for row in range(len(next(iter(columns.values()))))]
    returned_labels.setdefault(name, set()).update(labels)
    return pa.table({**columns, "label": labels})


def list_positions(job, count):
    offsets = np.linspace(0.1, 0.9, count)
    return (
        values.tolist()
        for values in compute_positions(np.full(count, job.patch), job.order, offsets, offsets)
    )


def calibrate(job):
    if job.exposure_id == EXCLUDED_EXPOSURE:
        raise ExcludeJob("clouds")
    offsets = np.linspace(-0.1, 0.1, 5)
    # Odd exposures have another type for `flux`, and a row without a position.
    extra = [NAN] * (job.exposure_id % 2)
    sources = build_table(
        "sources",
        f"{job.exposure_id}/{job.detector}",
        ra=[*(job.ra + offsets), *extra],
        dec=[*(job.dec + offsets), *extra],
        flux=pa.array(range(5 + len(extra)), pa.int16() if extra else pa.int32()),
    )
    return {"summary": f"summary {job.exposure_id}".encode(), "sources": sources}


def summarize(job):
    table = build_table("visit", job.exposure_id, seeing=[job.exposure_id / 10], dec=[0.5])
    return {"visit": table.cast(table.schema.set(0, table.field(0).with_metadata({"unit": "arcsec"})))}


def fit(job):
    ids = [item.read_table()["exposure_id"][0].as_py() for item in job.inputs["summarize.visit"]]
    return {"zero_points": str(ids).encode(), "solution": build_table("solution", "fit", visit=ids)}


def reprocess(job):
    return {"image": job.inputs["fit.zero_points"][0].read() + bytes([job.exposure_id])}


def coadd(job):
    ra, dec = list_positions(job, 2)
    peaks = build_table("peaks", f"{job.patch}/{job.band}", ra=[*ra, None], dec=[*dec, None])
    return {"image": f"{job.patch} {job.band}".encode(), "peaks": peaks}


def measure(job):
    ra, dec = list_positions(job, 3)
    catalog = build_table("catalog", job.patch, ra=[NAN, *ra[::-1]], dec=[0.0, *dec[::-1]])
    return {"catalog": catalog, "shapes": build_table("shapes", job.patch, catalog_row=[0, 1, None, 3])}


def force(job):
    objects = job.inputs["measure.catalog"][0].read_table()
    ids, labels = objects["object_id"].to_pylist(), objects["label"].to_pylist()
    ra, dec = list_positions(job, 1)
    table = build_table(
        "forced_source",
        job.patch,
        object_id=[*ids, None, None],  # One unmatched source has a position, and the other has none.
        object_label=[*labels, None, None],
        exposure_id=[job.inputs["reprocess.image"][0].exposure_id] * (len(ids) + 2),
        ra=[*[None] * len(ids), *ra, NAN],
        dec=[*[None] * len(ids), *dec, NAN],
    )
    return {"forced_source": table}


def list_unmatched_sources(job):
    """Return sources without an object, at the centres of this patch and of the next."""
    patches = job.patch ^ np.arange(2)
    if not job.parameters["includes_own_source"]:
        patches = patches[1:]
    ra, dec = compute_positions(patches, job.order, 0.5, 0.5)
    return {"forced_source": pa.table({"object_id": pa.nulls(len(ra), pa.int64()), "ra": ra, "dec": dec})}
