"""Draws a scenario with overlapping faults, within the fault budget of docs/guarantees.md."""

from collections import Counter
from pathlib import Path
from random import Random
from typing import Any

from msgspec.structs import replace

from skyledger.config.cluster import Role
from skyledger.config.scenario import OWNER_SITE, Action, Fault, FaultRole, Scenario, load_scenario

CAMPAIGN_PATH = Path(__file__).with_name("campaign.toml")
GRAPH_PATH = Path(__file__).with_name("graph.toml")
FIRST_GRAPH_SEED = 2_000_000
REBUILD_PERIOD = 3  # Of the seeds with a graph.
FAULT_ACTIONS = tuple(action for action in Action if action not in (Action.ADD_SITE, Action.RETIRE_SITE))
SITE_ACTIONS = (Action.ISOLATE_SITE, Action.KILL_SITE, Action.DESTROY_SITE)
LINK_ACTIONS = (Action.CUT_LINK, Action.LIMIT_LINK, Action.RESET_LINK)
DATA_LOSS_ACTIONS = (
    Action.REPLACE_NODE,
    Action.WIPE_DISK,
    Action.FOREIGN_DISK,
    Action.ROLLBACK_DISK,
    Action.CORRUPT_DISK,
)
ACTION_WEIGHTS = dict.fromkeys(FAULT_ACTIONS, 1.0) | {
    Action.ISOLATE_SITE: 2,
    Action.KILL: 3,
    Action.DESTROY_SITE: 0.7,
}
LAST_TRIGGER_S = 28.0
MAX_DURATION_S = 14.0  # Twice `fence_after_s`.
POWER_LOSS_RATE = 0.2
# Without site faults, almost no revocation has a cause, so these runs test P1 most strictly.
MINORITY_ONLY_RATE = 0.25


def draw_scenario(seed: int) -> Scenario:
    random, scenario = Random(seed), load_scenario(GRAPH_PATH if seed >= FIRST_GRAPH_SEED else CAMPAIGN_PATH)
    campaign = scenario.campaign
    policy = replace(
        campaign.policy,
        reassign=random.choice(("all", "on_demand")),
        keep_intermediates=random.random() < 0.5,
    )
    exposures = replace(campaign.exposures, synthetic=replace(campaign.exposures.synthetic, seed=seed))
    testbed = replace(scenario.testbed, registry_nodes=random.choice((3, 5)))
    faults = _draw_faults(random, scenario.sites, testbed.registry_nodes // 2)
    if seed >= FIRST_GRAPH_SEED and seed % REBUILD_PERIOD == 0:
        faults = _add_rebuild(random, faults, random.choice(scenario.sites))
    return replace(
        scenario,
        campaign=replace(campaign, policy=policy, exposures=exposures),
        testbed=testbed,
        faults=(*faults, _draw_barrier_fault(random)) if seed >= FIRST_GRAPH_SEED else tuple(faults),
    )


def _add_rebuild(random: Random, faults: list[Fault], site: str) -> list[Fault]:
    """No other site is lost, and `site` loses no disk, since it has no fault budget until it has formed."""
    kept = (
        fault
        for fault in faults
        if fault.action != Action.DESTROY_SITE
        and not (fault.site == site and fault.action in DATA_LOSS_ACTIONS)
    )
    at_s, duration_s = round(random.uniform(5, 2 * LAST_TRIGGER_S), 1), random.randint(2, 20)
    return [*kept, Fault(Action.DESTROY_SITE, site, at_s=at_s, duration_s=duration_s)]


def _draw_barrier_fault(random: Random) -> Fault:
    """Stop the site that starts a stage after a barrier, before or after it has a result."""
    return Fault(
        random.choice((Action.ISOLATE_SITE, Action.KILL_SITE)),
        OWNER_SITE,
        at_stage=random.choice(("summarize", "fit", "fit", "fit", "reprocess")),
        delay_s=round(random.uniform(0, 3), 1),
        duration_s=round(random.uniform(5, 2 * MAX_DURATION_S), 1),
    )


def _draw_faults(random: Random, sites: list[str], minority_count: int) -> list[Fault]:
    """The whole run counts as one interval between repairs, because the schedule cannot wait for one."""
    has_site_faults = random.random() >= MINORITY_ONLY_RATE
    actions = [action for action in FAULT_ACTIONS if has_site_faults or action not in SITE_ACTIONS]
    loss_limits = {Role.REGISTRY: minority_count, Role.STORE: 1}
    loss_counts: Counter[tuple[str, Role]] = Counter()
    faults: list[Fault] = []
    fault_count = random.randint(5, 9)
    while len(faults) < fault_count:
        (action,) = random.choices(actions, [ACTION_WEIGHTS[action] for action in actions])
        fault = _draw_fault(random, action, sites, minority_count)
        if action == Action.DESTROY_SITE and any(other.action == action for other in faults):
            continue
        if action in DATA_LOSS_ACTIONS:
            role = fault.role.node_role
            if loss_counts[fault.site, role] + fault.count > loss_limits[role]:
                continue
            loss_counts[fault.site, role] += fault.count
        faults.append(fault)
    if has_site_faults and random.random() < POWER_LOSS_RATE:
        trigger = _draw_trigger(random, publication_rate=0.25)
        faults += [
            Fault(Action.KILL_SITE, site, duration_s=random.randint(1, 5), **trigger) for site in sites
        ]
    return faults


def _draw_trigger(random: Random, publication_rate: float) -> dict[str, Any]:
    if random.random() < publication_rate:
        return {"at_event": "publish"}
    return {"at_s": round(random.uniform(0, LAST_TRIGGER_S), 2)}


def _draw_fault(random: Random, action: Action, sites: list[str], minority_count: int) -> Fault:
    site, peer = random.sample(sites, 2)
    if action == Action.DESTROY_SITE:
        return Fault(action, site, **_draw_trigger(random, publication_rate=0.4))
    keys = _draw_trigger(random, publication_rate=0.12)
    keys["duration_s"] = round(random.uniform(0.5, MAX_DURATION_S), 1)
    if action in LINK_ACTIONS:
        keys["peer"] = peer
    elif action not in (*SITE_ACTIONS, Action.CHURN_WORKERS):
        needs_disk = action in (*DATA_LOSS_ACTIONS, Action.FILL_DISK, Action.HANG_DISK)
        role = random.choice([role for role in FaultRole if not (needs_disk and role == FaultRole.WORKER)])
        keys.update(
            role=role, count=random.randint(1, minority_count) if role.node_role == Role.REGISTRY else 1
        )
    match action:
        case Action.ISOLATE_SITE:
            keys["duration_s"] += 4
        case Action.HANG_DISK:
            keys["duration_s"] += 8  # Most hangs then outlast their detection.
        case Action.CUT_LINK:
            keys["one_way"] = random.random() < 0.5
        case Action.LIMIT_LINK:
            keys["mbit_s"] = random.choice((0.5, 2.0, 10.0))
        case Action.RESET_LINK:
            keys["every_s"] = random.choice((0.5, 1.5, 4.0))
        case Action.CHURN_WORKERS:
            keys["every_s"] = random.choice((2.0, 4.0))
        case Action.KILL:
            keys["reboot"] = random.random() < 0.5
    return Fault(action, site, **keys)
