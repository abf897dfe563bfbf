"""Derives a cluster, a campaign and a schedule of faults from one seed."""

import asyncio
import enum
import itertools
from collections.abc import Awaitable
from dataclasses import replace
from random import Random
from unittest import mock

from skyledger.config.campaign import Policy
from skyledger.protocol.records import MoveReason
from skyledger.store.directory import MAX_FLAT_FILES
from skyledger.system.concurrency import gather_results, open_background_tasks
from tests.simulation.cluster import SimulatedCluster, run_cluster
from tests.simulation.concurrency import RandomConcurrency
from tests.simulation.faults import FaultInjector
from tests.simulation.graphs import GRAPHS, draw_graph
from tests.simulation.invariants.violations import check_rule
from tests.simulation.life_cycle import RandomLifeCycle
from tests.simulation.loop import SimulatedProcess
from tests.simulation.machine_faults import MachineFaults
from tests.simulation.operations import RandomOperator
from tests.simulation.overload import Bottleneck, Overload, PowerLoss, run_overload
from tests.simulation.pipeline import build_conflicting_columns
from tests.simulation.read_faults import ReadFaults
from tests.simulation.settings import FIRST_CONCURRENT_SEED, SITES, Settings, StageGraph
from tests.simulation.successors import RandomSuccession
from tests.simulation.suspensions import inject_suspensions, run_random_restore

PLAN_COUNT = 8
STORAGE_SITE_COUNTS = (0, 1, 0, 2, 0, 0, 3)  # By `seed % 7`: the sites with a shared filesystem.
CAMPAIGN_WINDOW_S = 8.0
PUBLICATION_WINDOW_S = 1.2
# By `seed % 16`: the seeds in which operators act during the faults, with two variants.
OPERATED_SEEDS = (11, 13, 14, 15)
CANCELLING_SEED, RESTRICTED_SEED = 13, 14
SCHEMA_CONFLICT_SEEDS = (2, 5, 7, 15)
SUCCESSOR_SEEDS = (16, 17, 18, 19, 20, 22, 26, 27, 28, 31)  # By `seed % 32`.
EXCLUDING_SEED_INTERVAL = 5  # Coprime with 16, so that permanent failures meet every other variant.
FINITE_CAPACITY_INTERVAL = 3
MAX_LOGGED_ROW_BYTES = (0, 0, 300, 64 << 10)  # All, some or no rows go to the spools.
# From this seed, the sites and the stages vary too. Tests and the journal name earlier seeds' schedules.
FIRST_SHAPED_SEED = 1_000_000
SITE_COUNTS = (3, 3, 3, 4, 5)
# The last pair exposes any code that still takes a name for a dimension.
STAGE_NAMES = (("image", "patch"), ("calibrate", "measure"), ("patch", "image"))
FIRST_GRAPH_SEED = 2_000_000  # From this seed, the pipeline is a random or a named `Graph`.
FIRST_GRAPH_SUCCESSOR_SEED = 3_000_000  # From this seed, graphs have successors too.
CONCURRENCY_RATE = 0.35
GRAPH_SITE_COUNTS = (3,) * 8 + (4, 4, 4, 5)
LIFE_CYCLE_SEEDS = (3, 6, 10)  # By `seed % 16`.
ONE_VOTER_SEEDS = (1, 12, 21)  # By `seed % 32`.
NAMED_GRAPH_RATE = 0.3
OVERLOAD_INTERVAL = 61  # A fleet's overload takes as much CPU time as 20 other seeds.


class Profile(enum.Enum):
    TRANSIENT = enum.auto()  # Overlapping faults that end, and at most one lost site.
    PERMANENT = enum.auto()  # A minority of each site, and one site or link, never return.
    MINORITY = enum.auto()  # Only minority crashes, which must not revoke anything.
    LIFE_CYCLE = enum.auto()  # During faults that end, a site is lost and replaced, and another is added.
    ONE_VOTER = enum.auto()  # Faults that end, in a cluster of one or two sites that store files.
    OVERLOAD = enum.auto()  # A fleet overloads one site, which must recover. Nothing is published.


def get_profile(seed: int) -> Profile:
    if seed % OVERLOAD_INTERVAL == OVERLOAD_INTERVAL - 1 and seed < FIRST_GRAPH_SEED:
        return Profile.OVERLOAD
    if seed >= FIRST_GRAPH_SEED and seed % 16 in LIFE_CYCLE_SEEDS:
        return Profile.LIFE_CYCLE
    if seed >= FIRST_GRAPH_SEED and seed % 32 in ONE_VOTER_SEEDS:
        return Profile.ONE_VOTER
    return {8: Profile.PERMANENT, 9: Profile.MINORITY}.get(seed % 16, Profile.TRANSIENT)


def draw_overload(seed: int) -> Overload:
    random = Random(f"overload-{seed}")
    return Overload(
        random.choice(list(Bottleneck)),
        seed,
        load_factor=random.choice((4.0, 5.0, 8.0)),
        power_loss=random.choice((PowerLoss.NONE, PowerLoss.NONE, *PowerLoss)),
    )


def draw_settings(seed: int) -> Settings:
    random = Random(f"settings-{seed}")
    profile = get_profile(seed)
    if profile is Profile.OVERLOAD:
        return draw_overload(seed).build_settings()
    is_excluding = seed % EXCLUDING_SEED_INTERVAL == 4
    settings = Settings(
        seed=seed,
        registry_count=random.choice((3, 3, 3, 3, 5)),
        store_count=random.choice((2 if profile is Profile.TRANSIENT else 3, 3, 3, 3, 3, 5)),
        worker_count=random.choice((1, 2)),
        slot_count=random.choice((2, 4)),
        plan_seed=random.randrange(PLAN_COUNT),
        shares=random.choice(((40, 35, 25), (40, 35, 25), (1, 1, 6), (1, 0, 1))),
        policy=Policy(
            fence_after_s=4.0 if profile is Profile.MINORITY else random.choice((1.0, 2.5, 4.0)),
            reassign=random.choice(("all", "on_demand")),
            keep_intermediates=random.random() < 0.5,
            max_unaccepted_jobs=random.choice((1, 8, 1000, 1000)),
            checkpoint_interval_s=random.choice((0.0, 0.4, 2.0)),
            exclude_after_s=Random(f"exclusion-delay-{seed}").choice((0.0, 2.0)),
            on_exhausted="exclude" if is_excluding else "block",
            max_excluded_fraction=1.0,  # The workload may exclude most of a stage, since stages are so small.
        ),
        # Every image stays readable after the loss of any one site.
        site_sets=tuple(itertools.combinations(SITES, 2)) if seed % 16 == RESTRICTED_SEED else (),
        pipeline={
            "job_seconds": random.choice((0.1, 0.3, 0.5)),
            "image_bytes": random.choice((16, 16, 16, 24_000)),
            "failure_rate": random.choice((0.0, 0.05)),
            "permanent_failure_rate": 0.07 if is_excluding else 0.0,
            "exclusion_rate": random.choice((0.0, 0.05, 0.2)),
            "straggler_rate": random.choice((0.0, 0.05)),
            "is_deterministic": random.random() < 0.15,
            **({"build_columns": build_conflicting_columns} if seed % 16 in SCHEMA_CONFLICT_SEEDS else {}),
        },
        has_finite_capacity=seed % FINITE_CAPACITY_INTERVAL == 1,
        max_logged_row_bytes=Random(f"spool-{seed}").choice(MAX_LOGGED_ROW_BYTES),
        storage_sites=tuple(Random(f"storage-{seed}").sample(SITES, STORAGE_SITE_COUNTS[seed % 7])),
    )
    if seed >= FIRST_GRAPH_SEED:
        return _draw_graph_settings(settings)
    return _draw_shape(settings) if seed >= FIRST_SHAPED_SEED else settings


def _draw_shape(settings: Settings) -> Settings:
    random = Random(f"shape-{settings.seed}")
    further_shares = random.choices((0, 0.2, 1), k=random.choice(SITE_COUNTS) - len(SITES))
    shares = (*settings.shares, *(share * max(settings.shares) for share in further_shares))
    max_flat_files = Random(f"flat-files-{settings.seed}").choice((0, 10, MAX_FLAT_FILES))
    stage_graph = StageGraph(
        names=random.choice(STAGE_NAMES),
        inputs=random.choice((("image",), ("mask", "image"))),
        publish=random.choice((("coadd", "catalog"), ("weights", "coadd", "catalog"))),
    )
    return replace(settings, shares=shares, stage_graph=stage_graph, max_flat_files=max_flat_files)


def _draw_graph_settings(settings: Settings) -> Settings:
    """Use small sites and short faults, since the earlier seeds cover the layers that know no stages."""
    random = Random(f"graph-{settings.seed}")
    site_counts = (3, 4, 4, 5) if get_profile(settings.seed) is Profile.LIFE_CYCLE else GRAPH_SITE_COUNTS
    further_shares = random.choices((0, 0.2, 1), k=random.choice(site_counts) - len(SITES))
    graph = random.choice(list(GRAPHS.values())) if random.random() < NAMED_GRAPH_RATE else draw_graph(random)
    shares = (*settings.shares, *(share * max(settings.shares) for share in further_shares))
    if get_profile(settings.seed) is Profile.ONE_VOTER:
        shares = shares[: random.choice((1, 2))]
    has_third_voter = len(shares) == 2 and settings.seed >= FIRST_CONCURRENT_SEED and settings.seed % 3 != 0
    return replace(
        settings,
        max_joined_bytes=Random(f"joined-{settings.seed}").choice((0, 100, 1 << 16)),
        min_small_pack_count=Random(f"merged-{settings.seed}").choice((2, settings.min_small_pack_count)),
        min_confirmed_blocks=Random(f"confirmed-{settings.seed}").choice((1, settings.min_confirmed_blocks)),
        stage_graph=graph,
        shares=shares,
        ledger_only_site="arbiter" if has_third_voter else None,
        storage_sites=tuple(site for site in settings.storage_sites if site in SITES[: len(shares)]),
        registry_count=3,
        store_count=min(settings.store_count, 3),
        slot_count=4 * settings.slot_count,
        fault_duration_scale=random.choice((0.3, 0.3, 0.3, 0.6, 1.0)),
        has_finite_capacity=settings.has_finite_capacity and random.random() < 0.2,
    )


def has_concurrent_campaigns(settings: Settings) -> bool:
    """Only workers can expand a restricted plan, and `MachineFaults` predicts the status of one campaign."""
    is_possible = not settings.site_sets and settings.policy.on_exhausted != "exclude"
    is_drawn = Random(f"concurrency-{settings.seed}").random() < CONCURRENCY_RATE
    return settings.seed >= FIRST_CONCURRENT_SEED and is_possible and is_drawn


def run_seed(seed: int) -> SimulatedCluster:
    try:
        settings = draw_settings(seed)
        with mock.patch("skyledger.pipeline.loader.verify_code"):  # No plan has the digests of its code.
            return run_cluster(
                _run_campaigns if has_concurrent_campaigns(settings) else _run_campaign, settings
            )
    except Exception as error:
        error.add_note(f"Replay seed {seed}: python -m tests.simulation.run --seeds {seed} --log-level INFO")
        raise


async def _run_campaigns(cluster: SimulatedCluster) -> None:
    others = RandomConcurrency(cluster)
    await gather_results([_run_campaign(cluster), others.run_campaigns(CAMPAIGN_WINDOW_S)])
    await others.check_releases()


async def _run_campaign(cluster: SimulatedCluster) -> None:
    if get_profile(cluster.settings.seed) is Profile.OVERLOAD:
        await run_overload(cluster, draw_overload(cluster.settings.seed))
        return
    random = Random(f"faults-{cluster.settings.seed}")
    if cluster.settings.seed % 16 in SCHEMA_CONFLICT_SEEDS:
        cluster.monitor.allowed_moves.add(MoveReason.SCHEMA)
    run_faults = {
        Profile.TRANSIENT: _run_transient_faults,
        Profile.PERMANENT: _run_permanent_faults,
        Profile.MINORITY: _run_minority_crashes,
        Profile.ONE_VOTER: _run_one_voter_faults,
        Profile.LIFE_CYCLE: _run_life_cycle,
    }[get_profile(cluster.settings.seed)]
    plans = map(cluster.get_plan, (None, *cluster.concurrent_settings))
    if any(stage.needs_approval for plan in plans for stage in plan.graph.stages):
        SimulatedProcess("approver").create_task(RandomOperator(cluster).approve_stages())
    injector = FaultInjector(cluster, random)
    if cluster.settings.policy.on_exhausted == "exclude":
        await _run_with_machine_faults(cluster, injector, run_faults(cluster, injector, random))
        return
    await run_faults(cluster, injector, random)
    await cluster.finish_campaign()
    if cluster.settings.seed >= FIRST_GRAPH_SEED:
        if not cluster.settings.site_sets:  # `restrict_plan` gives a plan that only workers can expand.
            await cluster.verify_release()
    elif (
        get_profile(cluster.settings.seed) is Profile.TRANSIENT and cluster.settings.seed >= FIRST_SHAPED_SEED
    ):
        await run_random_restore(cluster)
    # No fault of a seed justifies a permanent refusal.
    check_rule(
        "P4", "blocked" not in cluster.monitor.view.states, "a status reported the campaign as blocked"
    )


async def _run_with_machine_faults(
    cluster: SimulatedCluster, injector: FaultInjector, other_faults: Awaitable[None]
) -> None:
    machines = MachineFaults(cluster)
    cluster.monitor.view.may_be_blocked = machines.may_be_blocked
    is_transient = get_profile(cluster.settings.seed) is Profile.TRANSIENT
    faults = machines.draw_faults() if is_transient else []
    async with open_background_tasks() as start_task:
        start_task(machines.track_missing_successes())
        start_task(machines.run_operator())
        await asyncio.gather(
            other_faults, *(injector.inject_fault(fault, CAMPAIGN_WINDOW_S) for fault in faults)
        )
        await cluster.finish_campaign()


async def _run_minority_crashes(cluster: SimulatedCluster, injector: FaultInjector, random: Random) -> None:
    cluster.monitor.allowed_moves = {MoveReason.REBALANCE}
    await cluster.wait_for_repairs()
    await cluster.submit_campaign(site=random.choice(cluster.settings.sites))
    await asyncio.gather(
        *(injector.crash_minority(site, CAMPAIGN_WINDOW_S / 2) for site in cluster.settings.sites)
    )


async def _run_life_cycle(cluster: SimulatedCluster, injector: FaultInjector, random: Random) -> None:
    life_cycle = RandomLifeCycle(cluster)
    life_cycle.withhold_site()
    injector.omit_data_loss()
    await cluster.submit_campaign(site=random.choice(cluster.surviving_sites))
    await asyncio.gather(
        life_cycle.add_site(CAMPAIGN_WINDOW_S),
        life_cycle.replace_site(CAMPAIGN_WINDOW_S),
        injector.inject_faults(random.randint(0, 10), 2 * CAMPAIGN_WINDOW_S),
    )
    await life_cycle.destroy_second_site()


async def _run_one_voter_faults(cluster: SimulatedCluster, injector: FaultInjector, random: Random) -> None:
    if len(cluster.settings.sites) == 1:
        injector.omit_links()
    voter = cluster.settings.ledger_only_site
    await asyncio.gather(
        cluster.submit_campaign(site=random.choice(cluster.settings.sites)),
        injector.inject_faults(random.randint(3, 14), CAMPAIGN_WINDOW_S),
        *(injector.inject_voter_fault(voter, CAMPAIGN_WINDOW_S) for _ in range(3 if voter else 0)),
    )


async def _run_permanent_faults(cluster: SimulatedCluster, injector: FaultInjector, random: Random) -> None:
    await cluster.wait_for_repairs()
    await asyncio.gather(
        cluster.submit_campaign(site=random.choice(cluster.settings.sites)),
        injector.inject_fault(
            random.choice((injector.destroy_site, injector.destroy_link)), CAMPAIGN_WINDOW_S / 2
        ),
        *(injector.destroy_minority(site, CAMPAIGN_WINDOW_S / 2) for site in cluster.settings.sites),
    )


async def _run_transient_faults(cluster: SimulatedCluster, injector: FaultInjector, random: Random) -> None:
    site_loss = random.choice((injector.destroy_site, injector.destroy_site, injector.wipe_site_stores))
    loss_phase = random.choice((None, None, None, "campaign", "campaign", "publication"))
    # Publication restores missing copies itself, which would hide a failure of the background repair.
    is_publication_deferred = loss_phase != "publication" and random.random() < 0.4

    seed = cluster.settings.seed
    has_successors = (
        seed % 32 in SUCCESSOR_SEEDS and not FIRST_GRAPH_SEED <= seed < FIRST_GRAPH_SUCCESSOR_SEED
    )
    succession = RandomSuccession(cluster) if has_successors else None

    async def inject_faults(phase: str, fault_count: int, window_s: float) -> None:
        losses = [injector.inject_fault(site_loss, window_s)] if phase == loss_phase else []
        await asyncio.gather(injector.inject_faults(fault_count, window_s), *losses)

    async def operate_campaign() -> None:
        operator, variant = RandomOperator(cluster), cluster.settings.seed % 16
        if variant == CANCELLING_SEED:
            await operator.submit_and_cancel(CAMPAIGN_WINDOW_S / 2)
        if succession:
            await succession.submit_chain(CAMPAIGN_WINDOW_S)
        else:
            await cluster.submit_campaign(site=random.choice(cluster.settings.sites))
        if variant in OPERATED_SEEDS:
            await operator.run_operations(CAMPAIGN_WINDOW_S)
        await cluster.wait_for_acceptance()
        if not is_publication_deferred:
            await asyncio.gather(
                cluster.publish_release(random.choice(cluster.settings.sites)),
                inject_faults("publication", random.choice((0, 0, 1, 2)), PUBLICATION_WINDOW_S),
            )
        if succession:
            await asyncio.gather(
                succession.prune_campaigns(0.7, PUBLICATION_WINDOW_S),
                inject_faults("pruning", random.randint(0, 3), CAMPAIGN_WINDOW_S),
            )

    link_injector = FaultInjector(cluster, link_random := Random(f"node-links-{cluster.settings.seed}"))
    await asyncio.gather(
        operate_campaign(),
        ReadFaults(cluster).inject_faults(CAMPAIGN_WINDOW_S),
        inject_suspensions(cluster, CAMPAIGN_WINDOW_S),
        inject_faults("campaign", random.randint(3, 14), CAMPAIGN_WINDOW_S * (4 if succession else 1)),
        *(
            link_injector.inject_fault(link_injector.cut_node_links, CAMPAIGN_WINDOW_S)
            for _ in range(link_random.choice((0, 0, 1, 3)))
        ),
    )
    if is_publication_deferred:
        await cluster.wait_for_repairs()
