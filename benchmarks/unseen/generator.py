"""Draws a scenario from a seed, so that the scheduler has nothing fixed to be tuned to."""

import itertools
import math
from pathlib import Path
from random import Random
from typing import Any

import msgspec
import pyarrow as pa
import pyarrow.parquet as pq
import tomlkit

from skyledger.config.campaign import SyntheticExposures
from skyledger.config.scenario import load_scenario
from skyledger.plan.builder import build_plan
from skyledger.plan.sphere import convert_to_degrees
from skyledger.plan.synthetic import generate_exposures

Table = dict[str, Any]

SITES = ("lyra", "westhaven", "northmoor", "eastfield")
WORKER_COUNT = 8
IMAGE_JOBS_PER_S = 1200  # What eight cores sustain beside the other stages' jobs.
DETECTOR_COUNT = 189
SKY_DEG2_PER_EXPOSURE = 0.12
IMAGE_SHARES = {"release": 0.5, "detector table": 0.35, "large catalog": 0.3}  # The other stages cost more.
SINGLE_DETECTOR = {"name": "single-detector", "detector_size_deg": [0.6, 0.5]}


def write_scenario(seed: int, directory: Path) -> tuple[Path, str]:
    """Return the scenario's path, and a description of what was drawn."""
    random = Random(f"unseen-{seed}")
    duration_s = random.uniform(170, 280)
    sites = SITES[: random.choice((3, 3, 4))]
    sky, graph, fault, capacity, readability, links = kinds = (
        random.choice(("wide", "polar", "fields", "deep", "one pointing")),
        random.choice(("two stages", "two stages", "chain", "release", "detector table", "large catalog")),
        random.choice(("no fault", "outages", "lost site")),
        random.choice(("even", "uneven", "site without workers")),
        random.choice(("raw everywhere", "raw everywhere", "raw at two sites")),
        random.choice(("fast links", "slow links", "resetting links", "changing links")),
    )
    image_count = duration_s * IMAGE_JOBS_PER_S * IMAGE_SHARES.get(graph, 1)
    # Every image of a single detector is an input of the same few patches.
    exposure_count = round(image_count / (5 if sky == "one pointing" else DETECTOR_COUNT))
    shares = {site: random.randint(15, 45) for site in sites}
    workers = draw_workers(random, shares, capacity)
    faults = draw_faults(random, fault, duration_s, workers)
    if links == "resetting links":
        site, peer = random.sample(sites, 2)
        every_s = round(random.uniform(5, 20), 1)
        faults.append({"at_s": 5, "action": "reset_link", "site": site, "peer": peer, "every_s": every_s})
    elif links == "changing links":
        faults += draw_link_limits(random, sites, duration_s)
    directory.mkdir(parents=True, exist_ok=True)
    table = draw_exposures(random, sky, exposure_count)
    exposures: Table = {"path": "exposures.parquet", "angle_unit": "deg"}
    if readability == "raw at two sites":
        table = add_readability(random, table, [site for site in sites if workers[site]])
        exposures["readable_at"] = {"column": "sites"}
    pq.write_table(table, directory / "exposures.parquet")
    document: Table = {
        "name": f"unseen-{seed}",
        "exposures": exposures,
        "camera": SINGLE_DETECTOR if sky == "one pointing" else {"name": "lsstcam"},
        "sky": {"patch_order": 8} if sky == "one pointing" or graph == "large catalog" else {},
        "shares": shares,
        "policy": {"fence_after_s": round(duration_s * random.uniform(0.02, 0.04), 1), "reassign": "all"},
        "pipeline": {"synthetic": draw_pipeline(random, graph, duration_s)},
        "testbed": {
            "workers": workers,
            "round_trip_ms": random.choice((20, 80, 150, 150, 340)),
            "link_mbit_s": 1000 if links == "fast links" else random.choice((24, 50, 100)),
            "timeout_s": round(4 * duration_s),
        },
        "faults": faults,
    }
    path = directory / "scenario.toml"
    path.write_text(tomlkit.dumps(document))
    document["testbed"]["slots_per_worker"] = math.ceil(compute_work(path) / duration_s / WORKER_COUNT)
    path.write_text(tomlkit.dumps(document))
    return path, ", ".join((f"{len(sites)} sites", *kinds))


def compute_work(path: Path) -> float:
    campaign = load_scenario(path).campaign
    return campaign.pipeline.synthetic.compute_slot_seconds(build_plan(campaign).graph.stage_job_counts)


def draw_exposures(random: Random, sky: str, count: int) -> pa.Table:
    area_deg2 = count * SKY_DEG2_PER_EXPOSURE / (100 if sky == "one pointing" else 1)
    side_deg = math.sqrt(area_deg2 * random.uniform(0.6, 1.6))
    ra, dec, aspect = random.uniform(30, 300), random.uniform(-45, -10), random.uniform(1, 2)
    box = {"ra": (ra, ra + side_deg * aspect), "dec": (dec, dec + side_deg / aspect)}
    fractions = [random.uniform(0.01, 0.05)]
    if sky == "polar":
        box = {"ra": (0, 360), "dec": (-90, -90 + side_deg / 1.8)}
    elif sky in ("deep", "one pointing"):
        fractions = [random.uniform(0.3, 0.7)]
    elif sky == "fields":
        box = {"ra": (10, 350), "dec": (-60, 0)}
        weights = [random.uniform(1, 3) for _ in range(random.randint(5, 12))]
        fractions = [0.999999 * weight / sum(weights) for weight in weights]
    fields = [{key: random.uniform(*box[key]) for key in box} | {"fraction": item} for item in fractions]
    keys = {"count": count, "seed": random.getrandbits(32), **box, "deep_fields": fields}
    exposures = generate_exposures(msgspec.convert(keys, SyntheticExposures))
    columns = {name: convert_to_degrees(getattr(exposures, name)) for name in ("ra", "dec", "rotation")}
    columns["ra"] %= 360
    bands = [exposures.band_names[code] for code in exposures.band_codes]
    return pa.table({"exposure_id": exposures.ids, **columns, "band": bands})


def add_readability(random: Random, table: pa.Table, sites: list[str]) -> pa.Table:
    """Each range of right ascension is readable at two sites, so that one may be lost."""
    pairs = [" ".join(pair) for pair in itertools.combinations(sites, 2)]
    random.shuffle(pairs)
    ranks = table["ra"].to_numpy().argsort().argsort()
    return table.append_column("sites", pa.array([pairs[rank * len(pairs) // len(ranks)] for rank in ranks]))


def draw_workers(random: Random, shares: dict[str, int], capacity: str) -> dict[str, int]:
    weights = {site: random.uniform(1, 8) if capacity == "uneven" else shares[site] for site in shares}
    if capacity == "site without workers":
        del weights[random.choice(list(shares))]
    workers = {site: int(site in weights) for site in shares}
    while sum(workers.values()) < WORKER_COUNT:
        workers[max(weights, key=lambda site: weights[site] / (workers[site] + 0.5))] += 1
    return workers


def draw_faults(random: Random, fault: str, duration_s: float, workers: dict[str, int]) -> list[Table]:
    if fault == "lost site":
        site = min(workers, key=lambda site: (workers[site] == 0, workers[site]))
        return [
            {"at_s": round(duration_s * random.uniform(0.3, 0.7)), "action": "destroy_site", "site": site}
        ]
    faults, start_s = [], duration_s * random.uniform(0.1, 0.3)
    for _ in range(random.randint(1, 3) if fault == "outages" else 0):
        outage_s = duration_s * random.uniform(0.05, 0.12)
        action, site = random.choice(("isolate_site", "kill_site")), random.choice(list(workers))
        faults.append({"at_s": round(start_s), "action": action, "site": site, "duration_s": round(outage_s)})
        start_s += outage_s + duration_s * random.uniform(0.08, 0.15)
    return faults


def draw_link_limits(random: Random, sites: tuple[str, ...], duration_s: float) -> list[Table]:
    """Two links in turn become much slower than the others."""
    change_s = round(duration_s * random.uniform(0.2, 0.6))
    return [
        {"at_s": at_s, "action": "limit_link", "site": site, "peer": peer, "duration_s": limit_s}
        | {"mbit_s": random.choice((8, 16))}
        for (site, peer), (at_s, limit_s) in zip(
            random.sample(list(itertools.combinations(sites, 2)), 2),
            ((0, change_s), (change_s, round(duration_s))),
            strict=True,
        )
    ]


def draw_pipeline(random: Random, graph: str, duration_s: float) -> Table:
    def draw_seconds() -> float:
        return round(duration_s * random.uniform(0.002, 0.01), 2)

    def build_stage(dimension: str, *inputs: str, **keys: Any) -> Table:
        return {"dimension": dimension, "seconds": draw_seconds(), "inputs": list(inputs), **keys}

    pipeline: Table = {"duration_sigma": round(random.uniform(0.2, 0.5), 2)}
    row_count, image_bytes = random.choice((20, 100, 1000)), random.choice((256, 1024, 4096))
    if graph == "large catalog":
        row_count = random.randint(8000, 20_000)
    if graph in ("two stages", "large catalog"):
        seconds = {"image_seconds": draw_seconds(), "patch_seconds": draw_seconds()}
        return pipeline | seconds | {"image_bytes": image_bytes, "rows_per_patch": row_count}
    stages, sources = {}, []
    if graph == "release":
        sources = ["fit.model"]
        for name, dimension, inputs, output, size in (
            ("calibrate", "detector", [], "summary", 64),
            ("summarize", "exposure", ["calibrate.summary"], "visit", 256),
            ("fit", "survey", ["summarize.visit"], "model", 100_000),
        ):
            stages[name] = build_stage(dimension, *inputs, output_bytes={output: size}, publish=[output])
    stages["process"] = build_stage("detector", *sources, output_bytes={"image": image_bytes, "mask": 64})
    stages["coadd"] = build_stage("patch_band", "process.image", output_bytes={"image": 256})
    stages["measure"] = build_stage("patch", "coadd.image", publish=["catalog"], rows_per_job=row_count)
    if graph == "detector table":
        row_count = random.choice((5, 20))
        stages["force"] = build_stage(
            "detector", "measure.catalog", tables=["source"], rows_per_job=row_count
        )
    return pipeline | {"stages": stages}
