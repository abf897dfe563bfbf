"""The scenario file: a campaign, the testbed that runs it and the faults to inject."""

import enum
import math
from pathlib import Path
from typing import Annotated, Literal, NamedTuple

import msgspec
from msgspec import Meta

from skyledger.config.campaign import SCENARIO_KEYS, CampaignConfig, load_campaign
from skyledger.config.cluster import LEDGER_SITE_COUNT, MAX_SITE_COUNT, MIN_PACK_COPIES, Role
from skyledger.config.loading import convert_document, read_toml
from skyledger.config.pipeline import resolve_pipeline
from skyledger.config.schema import Fraction, PositiveInt, PositiveSeconds, Seconds, Section
from skyledger.config.storage import parse_storage_url

MAX_WORKER_PROCESSES = 1000  # The limit is per site.
OWNER_SITE = "owner"  # As a fault's `site`: the one that starts the first job of `at_stage`.

Bandwidth = Annotated[float, Meta(ge=0.001, le=1e6)]


class Action(enum.StrEnum):
    ISOLATE_SITE = "isolate_site"
    CUT_LINK = "cut_link"
    LIMIT_LINK = "limit_link"
    RESET_LINK = "reset_link"
    KILL_SITE = "kill_site"
    DESTROY_SITE = "destroy_site"
    KILL = "kill"
    PAUSE = "pause"
    REPLACE_NODE = "replace_node"
    WIPE_DISK = "wipe_disk"
    FOREIGN_DISK = "foreign_disk"
    ROLLBACK_DISK = "rollback_disk"
    CORRUPT_DISK = "corrupt_disk"
    FILL_DISK = "fill_disk"
    HANG_DISK = "hang_disk"
    ISOLATE_NODE = "isolate_node"
    CHURN_WORKERS = "churn_workers"
    ADD_SITE = "add_site"
    RETIRE_SITE = "retire_site"


class FaultRole(enum.StrEnum):
    REGISTRY_LEADER = "registry_leader"
    REGISTRY_FOLLOWER = "registry_follower"
    STORE = "store"
    WORKER = "worker"

    @property
    def node_role(self) -> Role:
        return Role(self.partition("_")[0])


class _ActionKeys(NamedTuple):
    required: tuple[str, ...]
    optional: tuple[str, ...]


_NODE_KEYS = _ActionKeys(("role",), ("duration_s", "count"))
_ACTION_KEYS = {
    Action.ISOLATE_SITE: _ActionKeys((), ("duration_s", "until_done_jobs")),
    Action.CUT_LINK: _ActionKeys(("peer",), ("duration_s", "one_way")),
    Action.LIMIT_LINK: _ActionKeys(("peer", "mbit_s"), ("duration_s",)),
    Action.RESET_LINK: _ActionKeys(("peer", "every_s"), ("duration_s",)),
    Action.KILL_SITE: _ActionKeys((), ("duration_s",)),
    Action.DESTROY_SITE: _ActionKeys((), ("duration_s",)),
    Action.ADD_SITE: _ActionKeys((), ()),
    Action.RETIRE_SITE: _ActionKeys((), ()),
    Action.KILL: _ActionKeys(("role",), ("duration_s", "count", "reboot")),
    Action.PAUSE: _NODE_KEYS,
    Action.REPLACE_NODE: _NODE_KEYS,
    Action.WIPE_DISK: _NODE_KEYS,
    Action.FOREIGN_DISK: _NODE_KEYS,
    Action.ROLLBACK_DISK: _NODE_KEYS,
    Action.CORRUPT_DISK: _NODE_KEYS,
    Action.FILL_DISK: _NODE_KEYS,
    Action.HANG_DISK: _NODE_KEYS,
    Action.ISOLATE_NODE: _NODE_KEYS,
    Action.CHURN_WORKERS: _ActionKeys(("every_s",), ("duration_s", "count")),
}


class Trigger(NamedTuple):
    """Exactly one of the `at_` fields is set."""

    at_progress: float | None = None
    at_s: float | None = None
    at_event: str | None = None
    at_stage: str | None = None
    delay_s: float = 0.0  # After `at_stage`.


class Fault(Section, frozen=True):
    action: Action
    site: str
    at_progress: Fraction | None = None
    at_s: Seconds | None = None
    at_event: Literal["publish"] | None = None
    at_stage: str | None = None
    delay_s: Seconds = 0.0
    duration_s: Seconds | None = None
    until_done_jobs: PositiveInt | None = None
    peer: str | None = None
    one_way: bool = False
    mbit_s: Bandwidth | None = None
    every_s: Annotated[float, Meta(ge=0.01, le=1e9)] | None = None
    role: FaultRole | None = None
    count: PositiveInt = 1
    reboot: bool = False  # Also deletes the node's runtime directory, which forces a cold restart (R12).

    def __post_init__(self) -> None:
        keys = [
            field.name for field in msgspec.structs.fields(self) if getattr(self, field.name) != field.default
        ]
        if sum(key.startswith("at_") for key in keys) != 1:
            raise ValueError("set exactly one of at_progress, at_s, at_event and at_stage")
        if self.delay_s and self.at_stage is None:
            raise ValueError("delay_s requires the key at_stage")
        if self.hits_owner and self.action in (Action.ADD_SITE, Action.RETIRE_SITE):
            raise ValueError(f'action = "{self.action}" does not accept site = "{OWNER_SITE}"')
        if self.hits_owner and self.peer is not None:
            raise ValueError(f'site = "{OWNER_SITE}" does not accept the key peer, which may be that site')
        required, optional = _ACTION_KEYS[self.action]
        for key in required:
            if key not in keys:
                raise ValueError(f'action = "{self.action}" requires the key {key}')
        for key in keys:
            if key not in ("action", "site", *Trigger._fields, *required, *optional):
                raise ValueError(f'action = "{self.action}" does not accept the key {key}')
        if self.duration_s is not None and self.until_done_jobs is not None:
            raise ValueError("set at most one of duration_s and until_done_jobs")
        if (
            self.action in (Action.HANG_DISK, Action.FOREIGN_DISK, Action.REPLACE_NODE)
            and self.role == FaultRole.WORKER
        ):
            raise ValueError(f'action = "{self.action}" needs a data directory, which role = "worker" lacks')
        if self.peer == self.site:
            raise ValueError(f"peer = {self.peer!r} must differ from site")

    @property
    def trigger(self) -> Trigger:
        return Trigger(self.at_progress, self.at_s, self.at_event, self.at_stage, self.delay_s)

    @property
    def hits_owner(self) -> bool:
        return self.site == OWNER_SITE and self.at_stage is not None


class TestbedConfig(Section, frozen=True):
    workers: dict[str, Annotated[int, Meta(ge=0, le=1_000_000)]] = msgspec.field(default_factory=dict)
    workers_per_process: Annotated[int, Meta(ge=1, le=10_000)] = 1
    slots_per_worker: Annotated[int, Meta(ge=1, le=1_000_000)] = 1
    registry_nodes: Literal[3, 5] = 3
    store_nodes: Annotated[int, Meta(ge=MIN_PACK_COPIES, le=64)] = 3
    round_trip_ms: Annotated[float, Meta(ge=0, le=10_000)] = 150.0
    # By site: what it adds to the round trip of each of its links.
    added_round_trip_ms: dict[str, Annotated[float, Meta(ge=0, le=10_000)]] = {}
    link_mbit_s: Bandwidth = 1000.0
    timeout_s: PositiveSeconds = 600.0
    storage: dict[str, str] = {}  # By site: "local", "shared" or an s3:// URL.

    def compute_round_trip_ms(self, sites: tuple[str, str]) -> float:
        return self.round_trip_ms + sum(self.added_round_trip_ms.get(site, 0.0) for site in sites)

    def count_nodes(self, site: str, role: Role) -> int:
        if role == Role.WORKER:
            return self.workers.get(site, 1)
        return self.registry_nodes if role == Role.REGISTRY else self.store_nodes

    def count_processes(self, site: str, role: Role) -> int:
        return math.ceil(
            self.count_nodes(site, role) / (self.workers_per_process if role == Role.WORKER else 1)
        )


class _CampaignEntry(Section, frozen=True):
    """An item of `[[campaigns]]`."""

    path: str  # Relative to the scenario file.
    at_s: Seconds = 0.0


class _CampaignEntries(Section, frozen=True):
    campaigns: tuple[_CampaignEntry, ...] = ()


class FurtherCampaign(Section, frozen=True):
    config: CampaignConfig
    directory: str
    at_s: float


class Scenario(Section, frozen=True):
    campaign: CampaignConfig
    directory: str  # The scenario file's directory, from which workers import pipeline modules.
    testbed: TestbedConfig = TestbedConfig()
    faults: tuple[Fault, ...] = ()
    campaigns: tuple[FurtherCampaign, ...] = ()  # They run beside `campaign`, to which the faults refer.

    def __post_init__(self) -> None:
        if not 1 <= len(self.sites) <= MAX_SITE_COUNT:
            raise ValueError(f"shares must name 1 to {MAX_SITE_COUNT} sites, not {len(self.sites)}")
        for site in self.testbed.workers:
            self._check_site("testbed.workers", site)
            if self.testbed.count_processes(site, Role.WORKER) > MAX_WORKER_PROCESSES:
                raise ValueError(
                    f"testbed.workers.{site} needs over {MAX_WORKER_PROCESSES} processes; "
                    "raise workers_per_process"
                )
        for site in self.testbed.added_round_trip_ms:
            self._check_site("testbed.added_round_trip_ms", site)
        for site, storage in self.testbed.storage.items():
            self._check_site("testbed.storage", site)
            if storage not in ("local", "shared") and not _is_s3_url(storage):
                raise ValueError(
                    f'testbed.storage.{site}: expected "local", "shared" or "s3://BUCKET/PREFIX"'
                )
        if self.slot_count == 0:
            raise ValueError("testbed.workers must give at least one site a worker")
        for index, fault in enumerate(self.faults):
            self._check_fault(f"faults[{index}]", fault)
        for index, item in enumerate(self.campaigns):
            self._check_campaign(f"campaigns[{index}]", item)
        if not self.voting_sites:
            raise ValueError("faults: one site must be neither added nor retired, to hold the ledger")
        if len(self.sites) - len(self.list_sites_with(Action.RETIRE_SITE)) < min(2, len(self.sites)):
            raise ValueError('faults: "retire_site" must leave two sites to hold every file')

    @property
    def sites(self) -> list[str]:
        return list(self.campaign.shares)

    @property
    def configs(self) -> list[CampaignConfig]:
        return [self.campaign, *(item.config for item in self.campaigns)]

    @property
    def has_user_code(self) -> bool:
        return any(config.pipeline.synthetic is None for config in self.configs)

    @property
    def slot_count(self) -> int:
        worker_count = sum(self.testbed.count_nodes(site, Role.WORKER) for site in self.sites)
        return worker_count * self.testbed.slots_per_worker

    @property
    def voting_sites(self) -> tuple[str, ...]:
        """The first three sites that are neither added nor retired, or the first if there are fewer."""
        changing_sites = self.list_sites_with(Action.ADD_SITE) + self.list_sites_with(Action.RETIRE_SITE)
        sites = tuple(site for site in self.sites if site not in changing_sites)
        return sites[: LEDGER_SITE_COUNT if len(sites) >= LEDGER_SITE_COUNT else 1]

    @property
    def initial_sites(self) -> list[str]:
        return [site for site in self.sites if site not in self.list_sites_with(Action.ADD_SITE)]

    def list_sites_with(self, action: Action) -> list[str]:
        return list(dict.fromkeys(fault.site for fault in self.faults if fault.action == action))

    def list_target_sites(self, fault: Fault) -> list[str]:
        """Return the sites that `fault` may hit. Only one with workers can start a job."""
        if fault.hits_owner:
            return [site for site in self.sites if self.testbed.count_nodes(site, Role.WORKER)]
        return [fault.site]

    def _check_site(self, key: str, site: str) -> None:
        if site not in self.sites:
            raise ValueError(f"{key}: {site!r} is not one of the sites in shares: {', '.join(self.sites)}")

    def _check_campaign(self, key: str, item: FurtherCampaign) -> None:
        config = item.config
        if sum(other.name == config.name for other in self.configs) > 1:
            raise ValueError(f"{key}: two campaigns have name = {config.name!r}")
        if config.reuse_from:
            raise ValueError(f"{key}: reuse_from requires `skyledger submit`")
        if config.pipeline.synthetic is None and item.directory != self.directory:
            raise ValueError(f"{key}.path: workers import from {self.directory}, so the file must be there")
        for site in config.shares:
            self._check_site(f"{key}: shares", site)

    def _check_fault(self, key: str, fault: Fault) -> None:
        if fault.at_stage is not None:
            stages = resolve_pipeline(self.campaign.pipeline).stages
            if fault.at_stage not in stages:
                raise ValueError(f"{key}.at_stage: {fault.at_stage!r} is not one of {', '.join(stages)}")
        if fault.hits_owner and OWNER_SITE in self.sites:
            raise ValueError(f"{key}.site: {OWNER_SITE!r} is ambiguous with at_stage; rename that site")
        for site in self.list_target_sites(fault):
            self._check_target(key, msgspec.structs.replace(fault, site=site))

    def _check_target(self, key: str, fault: Fault) -> None:
        self._check_site(f"{key}.site", fault.site)
        is_rebuild = fault.action == Action.DESTROY_SITE and fault.duration_s is not None
        if is_rebuild and self.voting_sites == (fault.site,):
            raise ValueError(
                f"{key}.duration_s: {fault.site} is the only voting site, so it cannot be rebuilt"
            )
        if fault.peer is not None:
            self._check_site(f"{key}.peer", fault.peer)
        worker_count = self.testbed.count_nodes(fault.site, Role.WORKER)
        if fault.action == Action.CHURN_WORKERS and fault.count > worker_count:
            raise ValueError(f"{key}.count = {fault.count}, but {fault.site} has {worker_count} workers")
        if fault.role is None:
            return
        node_count = self.testbed.count_processes(fault.site, fault.role.node_role)
        if fault.role == FaultRole.REGISTRY_FOLLOWER:
            node_count -= 1
        if fault.count > node_count:
            raise ValueError(
                f"{key}.count = {fault.count}, but {fault.site} has {node_count} of role {fault.role}"
            )


def _is_s3_url(text: str) -> bool:
    try:
        return bool(parse_storage_url(text).bucket)
    except ValueError:
        return False


def load_scenario(path: str | Path) -> Scenario:
    document = {key: value for key, value in read_toml(path).items() if key in SCENARIO_KEYS}
    directory, campaigns = Path(path).absolute().parent, []
    for entry in convert_document(
        {"campaigns": document.get("campaigns", ())}, _CampaignEntries, path
    ).campaigns:
        file = directory / entry.path
        campaigns.append(FurtherCampaign(load_campaign(file), str(file.parent), entry.at_s))
    document.update(campaign=load_campaign(path), directory=str(directory), campaigns=campaigns)
    return convert_document(document, Scenario, path)
