"""The variations of a run besides its faults, and the campaign files that they need."""

import csv
from pathlib import Path
from random import Random
from typing import Any, NamedTuple

import msgspec
import numpy as np
import tomlkit
from msgspec.structs import replace

from skyledger.config.campaign import CameraConfig, CampaignConfig, ExposuresConfig, ReadabilityRule
from skyledger.config.reuse import RerunConfig
from skyledger.config.scenario import Action, Fault, FurtherCampaign, Scenario
from skyledger.plan.sphere import convert_to_degrees
from skyledger.plan.synthetic import generate_exposures
from tests.history.checker.events import ATTEMPT_LOG
from tests.history.checker.history import CONCURRENT_CAMPAIGN
from tests.history.overload import SERVICE_TIMES_S, STORAGE, OverloadFault
from tests.history.pipeline import FAILING_MAX_ATTEMPTS
from tests.history.schedule import LAST_TRIGGER_S
from tests.history.storage import StorageFault

FAULTS_ONLY_PERIOD = 5  # Every fifth seed has no commands, which could mask a stall or justify a revocation.
FIRST_CONCURRENT_SEED = 5_000_000  # From this seed, those runs have a second campaign instead.
CONCURRENT_EXPOSURE_COUNT = 15
FEATURE_RATE = 0.4
SITES_COLUMN = "sites"
RESTRICTED_RA_QUANTILES = (0.12, 0.7)
FAILING_JOB_PERIOD = 1500
LINK_CAP_MBIT_S = 2.0
SUPERSEDED_CAMPAIGN = "superseded"
SUPERSESSION_RATE = 0.7  # Among the runs with a cancellation.
SUPERSEDE_AFTER_S = 22.0
OVERLOAD_DURATIONS_S = (8, 25)
CRASH_LOG = "crashes.log"  # One line for each crash of a function.


class Workload(NamedTuple):
    operator_seed: int | None = None  # None: no random commands.
    cancel_after_s: float | None = None  # Another campaign runs first, and is cancelled after this time.
    capped_site: str | None = None  # Both of its links have the cap LINK_CAP_MBIT_S.
    storage_faults: tuple[StorageFault, ...] = ()
    overloads: tuple[OverloadFault, ...] = ()


def draw_workload(seed: int, scenario: Scenario, directory: Path) -> tuple[Scenario, Workload]:
    """The result keeps every fault of `scenario`. `directory` receives the exposure table."""
    if scenario.campaign.pipeline.stages:
        scenario = add_attempt_log(scenario, directory)
    if seed % FAULTS_ONLY_PERIOD == 0:
        if seed >= FIRST_CONCURRENT_SEED:
            scenario = add_concurrent_campaign(scenario, Random(f"concurrency-{seed}"))
        return scenario, Workload()
    random, workload = Random(f"workload-{seed}"), Workload(seed)
    campaign, faults = scenario.campaign, scenario.faults
    if random.random() < FEATURE_RATE:
        campaign = add_failing_jobs(campaign)
    if random.random() < FEATURE_RATE:
        destroyed_sites = [fault.site for fault in faults if fault.action == Action.DESTROY_SITE]
        campaign = restrict_readability(campaign, directory / "exposures.csv", random, destroyed_sites)
    if random.random() < FEATURE_RATE:
        workload = workload._replace(cancel_after_s=round(random.uniform(1, 9), 1))
        faults = _add_cancellation_fault(scenario, workload.cancel_after_s, random)
    if random.random() < FEATURE_RATE:
        workload = workload._replace(capped_site=random.choice(scenario.sites))
    if random.random() < FEATURE_RATE:
        campaign = set_parameters(campaign, has_schema_conflicts=True)
    if random.random() < FEATURE_RATE:
        campaign = set_parameters(campaign, crash_log=str(directory.absolute() / CRASH_LOG))
    if workload.cancel_after_s and random.random() < SUPERSESSION_RATE:
        exposure_ids = generate_exposures(scenario.campaign.exposures.synthetic).ids.tolist()
        rerun = RerunConfig(exposure=tuple(random.sample(exposure_ids, 3)))  # Their packs are partly reused.
        campaign = replace(campaign, reuse_from=SUPERSEDED_CAMPAIGN, rerun=rerun)
        faults = (
            *_postpone_faults(faults[:1], SUPERSEDE_AFTER_S),
            *_postpone_faults(faults[1:], SUPERSEDE_AFTER_S / 2),
        )
    return replace(scenario, campaign=campaign, faults=faults), workload


def add_attempt_log(scenario: Scenario, directory: Path) -> Scenario:
    path = directory.absolute() / "history" / ATTEMPT_LOG
    return replace(scenario, campaign=set_parameters(scenario.campaign, attempt_log=str(path)))


def add_concurrent_campaign(scenario: Scenario, random: Random) -> Scenario:
    """It has the same stages on a smaller survey, so its block numbers are among the main campaign's."""
    campaign = set_parameters(scenario.campaign, label=CONCURRENT_CAMPAIGN)
    synthetic = replace(campaign.exposures.synthetic, count=CONCURRENT_EXPOSURE_COUNT)
    campaign = replace(
        campaign,
        name=CONCURRENT_CAMPAIGN,
        exposures=replace(campaign.exposures, synthetic=synthetic),
        share=random.choice((0.3, 1.0, 3.0)),
    )
    at_s = round(random.uniform(0, LAST_TRIGGER_S), 1)
    return replace(scenario, campaigns=(FurtherCampaign(campaign, scenario.directory, at_s),))


def draw_overloads(seed: int, scenario: Scenario) -> tuple[OverloadFault, ...]:
    random = Random(f"overload-{seed}")
    shared_sites = [site for site, storage in scenario.testbed.storage.items() if storage == "shared"]
    return tuple(
        OverloadFault(
            random.choice(sites),
            resource,
            service_time_s=round(random.uniform(*service_times_s), 3),
            at_s=round(random.uniform(0, LAST_TRIGGER_S), 1),
            duration_s=random.randint(*OVERLOAD_DURATIONS_S),
        )
        for resource, service_times_s in SERVICE_TIMES_S.items()
        if (sites := shared_sites if resource == STORAGE else scenario.sites)
        and random.random() < FEATURE_RATE
    )


def add_failing_jobs(campaign: CampaignConfig) -> CampaignConfig:
    """The result can be published only after operators have retried some jobs and excluded others."""
    campaign = set_parameters(campaign, failing_job_period=FAILING_JOB_PERIOD)
    return replace(campaign, policy=replace(campaign.policy, max_attempts=FAILING_MAX_ATTEMPTS))


def set_parameters(campaign: CampaignConfig, **parameters: object) -> CampaignConfig:
    pipeline = campaign.pipeline
    return replace(campaign, pipeline=replace(pipeline, parameters=pipeline.parameters | parameters))


def restrict_readability(
    campaign: CampaignConfig, table_path: Path, random: Random, destroyed_sites: list[str]
) -> CampaignConfig:
    """Write the synthetic exposures as a table, in which each is readable at one, two or three sites."""
    exposures, sites = generate_exposures(campaign.exposures.synthetic), list(campaign.shares)
    only_site = random.choice([site for site in sites if site not in destroyed_sites])
    two_sites = " ".join(random.sample(sites, 2))
    ra, dec, rotation = map(convert_to_degrees, (exposures.ra, exposures.dec, exposures.rotation))
    # The middle of the sky is unrestricted, so that some shards can be rebalanced to any site.
    west_ra, east_ra = np.quantile(ra, RESTRICTED_RA_QUANTILES)
    site_sets = [
        only_site if value < west_ra else two_sites if value > east_ra else " ".join(sites) for value in ra
    ]
    with table_path.open("w", newline="") as file:
        writer = csv.writer(file)
        writer.writerow(("id", "ra", "dec", "rotation", SITES_COLUMN))
        writer.writerows(zip(exposures.ids, ra % 360, dec, rotation, site_sets, strict=True))
    config = ExposuresConfig(
        path=str(table_path.absolute()), angle_unit="deg", readable_at=ReadabilityRule(SITES_COLUMN)
    )
    camera = campaign.camera if campaign.camera.is_specified else CameraConfig("lsstcam")
    return replace(campaign, exposures=config, camera=camera)


def read_readable_sites(campaign: CampaignConfig) -> dict[str, list[str]]:
    """Return the sites of each exposure in a table of `restrict_readability`, without using the plan."""
    if campaign.exposures.readable_at != ReadabilityRule(SITES_COLUMN):
        return {}
    with Path(campaign.exposures.path).open(newline="") as file:
        return {row["id"]: row[SITES_COLUMN].split() for row in csv.DictReader(file)}


def write_campaign(campaign: CampaignConfig, directory: str | Path) -> Path:
    path = Path(directory, f"{campaign.name}.toml").absolute()
    path.write_text(tomlkit.dumps(_remove_nulls(msgspec.to_builtins(campaign))))
    return path


def _remove_nulls(value: Any) -> Any:
    if not isinstance(value, dict):
        return value
    return {key: _remove_nulls(item) for key, item in value.items() if item is not None}


def _add_cancellation_fault(scenario: Scenario, cancel_after_s: float, random: Random) -> tuple[Fault, ...]:
    """Make one site miss the cancellation, and postpone the other faults until the next campaign."""
    lead_s = random.uniform(0, min(cancel_after_s, 3))
    outage = Fault(
        random.choice((Action.ISOLATE_SITE, Action.KILL_SITE)),
        random.choice(scenario.sites),
        at_s=round(cancel_after_s - lead_s, 2),
        duration_s=round(lead_s + random.uniform(1, 7), 1),
    )
    return outage, *_postpone_faults(scenario.faults, cancel_after_s)


def _postpone_faults(faults: tuple[Fault, ...], delay_s: float) -> list[Fault]:
    return [fault if fault.at_s is None else replace(fault, at_s=fault.at_s + delay_s) for fault in faults]
