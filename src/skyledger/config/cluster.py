"""The cluster file: sites, the addresses of their nodes, and the hosts that run workers."""

import enum
import hashlib
import itertools
from collections.abc import Iterable
from functools import cached_property
from pathlib import Path
from typing import Annotated, Literal

import msgspec

from skyledger.config.hosts import expand_ranges, split_address, validate_address, validate_host
from skyledger.config.loading import load_toml
from skyledger.config.schema import SITE_NAME, SITE_NAME_RULE, CoreCount, Gigabytes, PositiveInt, Section
from skyledger.config.storage import parse_storage_url
from skyledger.specs.pipeline import AllowedPipeline
from skyledger.system.errors import InputError

MAX_SITE_COUNT = 16
LEDGER_SITE_COUNT = 3  # Or 1. Four voters would tolerate no more losses than three (R25).
REGISTRY_NODE_COUNTS = (3, 5)
MIN_PACK_COPIES = 2
LOCAL_HOST_ALIASES = frozenset({"localhost", "127.0.0.1", "::1"})
MAX_INCARNATION = (1 << 15) - 1  # An incarnation must fit in a Raft nonce.
# A site's incarnation starts those of its registry nodes at a multiple of this, above their earlier ones.
NODE_INCARNATIONS_PER_SITE = 256
MAX_SITE_INCARNATION = MAX_INCARNATION // NODE_INCARNATIONS_PER_SITE

LinkCap = Annotated[float, msgspec.Meta(ge=1, le=1e9)]  # Mbit/s
Incarnation = Annotated[int, msgspec.Meta(ge=0, le=MAX_INCARNATION)]


class Role(enum.StrEnum):
    REGISTRY = "registry"
    STORE = "store"
    WORKER = "worker"
    OPERATOR = "operator"
    READER = "reader"  # The dashboard and the catalog server.


class WorkerGroup(Section, frozen=True, omit_defaults=True, dict=True):
    """Workers that `cluster up` starts. Unlisted ones may join too, because workers only dial out."""

    hosts: str | tuple[str, ...]
    processes: Annotated[int, msgspec.Meta(ge=1, le=4096)] | None = None  # Default: 1, or all pinned cores.
    slots: PositiveInt | None = None  # Slots per process. The default is the process's core count.
    pin_cores: bool = False
    # `cores` and `memory_gb` are per process. The default is the process's share of the machine.
    cores: CoreCount | None = None
    memory_gb: Gigabytes | None = None

    @cached_property
    def host_names(self) -> tuple[str, ...]:
        hosts = expand_ranges("hosts", [self.hosts] if isinstance(self.hosts, str) else self.hosts)
        for host in hosts:
            validate_host("hosts", host)
        return tuple(host.strip("[]") for host in hosts)


class DashboardConfig(Section, frozen=True, omit_defaults=True):
    """A dashboard that `cluster up` starts. The defaults are those of `skyledger dashboard`."""

    host: str  # The machine that runs the dashboard.
    listen: str | None = None
    port: Annotated[int, msgspec.Meta(ge=1, le=65535)] | None = None


class SiteConfig(Section, frozen=True, omit_defaults=True):
    registry: tuple[str, ...]  # "host:port" of each node
    stores: tuple[str, ...]
    pack_copies: int | None = None
    link_mbit_s: LinkCap | dict[str, LinkCap] | None = None  # For each direction. A table is by peer site.
    allowed_pipelines: tuple[AllowedPipeline, ...] = ()  # What workers may run, besides the synthetic one.
    pipeline_path: str | None = None  # A directory of pipeline modules, relative to the cluster file.
    workers: tuple[WorkerGroup, ...] = ()
    dashboard: DashboardConfig | None = None
    storage: str | None = None  # A file:// or s3:// URL. Default: the stores' own disks.
    # 0 forms with the cluster. `site add` and `site rebuild` raise it (R25).
    incarnation: Annotated[int, msgspec.Meta(ge=0, le=MAX_SITE_INCARNATION)] = 0
    initial_registry_count: Literal[3] | None = None  # Set by `cluster resize-registry`.

    @property
    def uses_s3(self) -> bool:
        return bool(self.storage and parse_storage_url(self.storage).bucket)


class ProxyConfig(Section, frozen=True):
    """An HTTP CONNECT proxy for connections between two sites, or inside one site if it is named twice."""

    sites: tuple[str, str]
    address: str


class Node(msgspec.Struct, frozen=True):
    name: str  # SITE-ROLE-INDEX, such as "lyra-store-2"
    site: str
    role: Role
    host: str
    port: int

    @property
    def address(self) -> str:
        return f"[{self.host}]:{self.port}" if ":" in self.host else f"{self.host}:{self.port}"


class ClusterConfig(Section, frozen=True, omit_defaults=True, dict=True):
    sites: dict[str, SiteConfig]
    proxies: tuple[ProxyConfig, ...] = ()
    incarnations: dict[str, Incarnation] = {}  # By node name. `cluster replace-node` raises them (R12.6).
    ledger_sites: tuple[str, ...] | None = None  # Default: the first three. See `voting_sites`.
    # `load_cluster` moves a site with `stores = []` here. It only votes, so no code for campaigns sees it.
    ledger_only_sites: dict[str, SiteConfig] = {}

    @property
    def all_sites(self) -> dict[str, SiteConfig]:
        return self.sites | self.ledger_only_sites

    @cached_property
    def voting_sites(self) -> tuple[str, ...]:
        """R25: the sites whose registry nodes are the ledger's Raft group. The others follow it by RPC."""
        names = list(self.sites)[:LEDGER_SITE_COUNT] if self.ledger_sites is None else self.ledger_sites
        return tuple(site for site in self.all_sites if site in names)

    @cached_property
    def nodes(self) -> dict[str, Node]:
        nodes = {}
        for site, config in self.all_sites.items():
            for role, addresses in ((Role.REGISTRY, config.registry), (Role.STORE, config.stores)):
                for index, address in enumerate(addresses):
                    name = f"{site}-{role}-{index}"
                    nodes[name] = Node(name, site, role, *split_address(address))
        return nodes

    @cached_property
    def store_host_counts(self) -> dict[str, int]:
        """By site."""
        return {site: self._count_store_hosts(site) for site in self.sites}

    def _count_store_hosts(self, site: str) -> int:
        return len({self.nodes[store].host for store in self.list_nodes(site, Role.STORE)})

    def move_node(self, node: Node) -> None:
        """Apply a node's new address in a running process."""
        self.nodes[node.name] = node
        self.store_host_counts[node.site] = self._count_store_hosts(node.site)

    def list_nodes(self, site: str, role: Role) -> list[str]:
        return [node.name for node in self.nodes.values() if node.site == site and node.role == role]

    def list_registry_nodes(self, sites: Iterable[str]) -> list[str]:
        return [node for site in sites for node in self.list_nodes(site, Role.REGISTRY)]

    def list_initial_registry_nodes(self, site: str) -> list[str]:
        return self.list_nodes(site, Role.REGISTRY)[: self.all_sites[site].initial_registry_count]

    @cached_property
    def ledger_members(self) -> dict[str, list[str]]:
        """By voting site. R25: the nodes that a registry gained later have no replica."""
        return {site: self.list_initial_registry_nodes(site) for site in self.voting_sites}

    def is_ledger_member(self, name: str) -> bool:
        return name in self.ledger_members.get(self.nodes[name].site, ())

    def list_ledger_nodes(self, site: str) -> list[str]:
        """Return the ledger's members in the order in which `site` should try them."""
        members = self.ledger_members
        return interleave_nodes(members[each] for each in sorted(members, key=site.__ne__))

    def list_sites(self, first_site: str) -> list[str]:
        return list(dict.fromkeys([first_site, *self.sites]))

    def list_hosts(self) -> list[str]:
        hosts = [node.host for node in self.nodes.values()]
        hosts += [host for site in self.sites.values() for group in site.workers for host in group.host_names]
        hosts += [site.dashboard.host for site in self.sites.values() if site.dashboard]
        return list(dict.fromkeys(hosts))

    def has_multiple_hosts(self) -> bool:
        """Every machine has the `LOCAL_HOST_ALIASES`, so they denote no additional host."""
        return len({host.lower() for host in self.list_hosts()} - LOCAL_HOST_ALIASES) > 1

    def get_incarnation(self, name: str) -> int:
        """R25.3: a rebuilt site's registry nodes exclude the old machines, as replacements do (R12.6)."""
        node = self.nodes.get(name)
        is_registry = node and node.role == Role.REGISTRY
        site_incarnation = self.all_sites[node.site].incarnation if node and is_registry else 0
        return max(self.incarnations.get(name, 0), site_incarnation * NODE_INCARNATIONS_PER_SITE)

    def get_pack_copies(self, site: str) -> int:
        config = self.sites[site]
        if config.storage:
            return 1
        return config.pack_copies or (3 if len(config.stores) >= 5 else 2)

    def get_link_cap(self, site: str, peer_site: str) -> float | None:
        """Return the Mbit/s of bulk data that `site` allows to `peer_site`, and from it."""
        caps = None if peer_site == site else self.sites[site].link_mbit_s
        return caps.get(peer_site) if isinstance(caps, dict) else caps

    def get_link_caps(self, site: str) -> dict[str, float]:
        return {peer_site: cap for peer_site in self.sites if (cap := self.get_link_cap(site, peer_site))}

    def compute_digest(self) -> str:
        """Cover what all copies of the file must agree on. The other keys are each site's own settings."""
        shared: list[object] = [self.nodes, {site: self.get_pack_copies(site) for site in self.sites}]
        if len(self.voting_sites) < len(self.all_sites):
            shared.append(sorted(self.voting_sites))
        if resized_sites := [site for site, config in self.sites.items() if config.initial_registry_count]:
            shared.append({"resized": sorted(resized_sites)})
        return hashlib.sha256(msgspec.json.encode(shared, order="sorted")).hexdigest()

    def find_proxy(self, site: str, peer_site: str) -> ProxyConfig | None:
        return next((proxy for proxy in self.proxies if {*proxy.sites} == {site, peer_site}), None)

    def check_site(self, site: str, *, may_only_vote: bool = False) -> None:
        if site not in self.all_sites:
            raise InputError(f"unknown site {site!r}; the cluster file has {', '.join(self.all_sites)}")
        if site not in self.sites and not may_only_vote:
            raise InputError(f"site {site} has no stores, and only votes; use {' or '.join(self.sites)}")


def interleave_nodes(nodes_by_site: Iterable[list[str]]) -> list[str]:
    """Alternate between the sites, so that a caller who tries the nodes in turn soon leaves a dark one."""
    return [node for row in itertools.zip_longest(*nodes_by_site) for node in row if node]


def load_cluster(path: str | Path) -> ClusterConfig:
    cluster = load_toml(path, ClusterConfig)
    try:
        sites = {site: _expand_site(f"sites.{site}", config) for site, config in cluster.all_sites.items()}
        cluster = msgspec.structs.replace(cluster, sites=sites, ledger_only_sites={})
        _validate_sites(cluster)
        _validate_ledger_sites(cluster)
        _validate_node_addresses(cluster)
        _validate_proxies(cluster)
        if unknown_names := cluster.incarnations.keys() - cluster.nodes.keys():
            raise ValueError(f"incarnations: unknown node {min(unknown_names)!r}")
        return _separate_ledger_only_site(cluster)
    except ValueError as error:
        raise InputError(f"{path}: {error}") from error


def write_cluster(cluster: ClusterConfig, path: str | Path) -> None:
    import tomlkit  # Deferred, because nodes and most commands only read the file.

    Path(path).write_text(tomlkit.dumps(msgspec.json.decode(msgspec.json.encode(cluster))), encoding="utf-8")


def _expand_site(key: str, config: SiteConfig) -> SiteConfig:
    for index, group in enumerate(config.workers):
        try:
            if not group.host_names:
                raise ValueError("hosts: expected at least one host")
        except ValueError as error:
            raise ValueError(f"{key}.workers[{index}].{error}") from error
    if dashboard := config.dashboard:
        validate_host(f"{key}.dashboard.host", dashboard.host)
        dashboard = msgspec.structs.replace(dashboard, host=dashboard.host.strip("[]"))
    try:
        storage = None if config.storage is None else parse_storage_url(config.storage).format_url()
    except ValueError as error:
        raise ValueError(f"{key}.storage: {error}") from error
    return msgspec.structs.replace(
        config,
        storage=storage,
        dashboard=dashboard,
        registry=expand_ranges(f"{key}.registry", config.registry),
        stores=expand_ranges(f"{key}.stores", config.stores),
    )


def _separate_ledger_only_site(cluster: ClusterConfig) -> ClusterConfig:
    if not (separated := {site: config for site, config in cluster.sites.items() if not config.stores}):
        return cluster
    for site, config in separated.items():
        # A takeover or a drain would need its reports, and two storing sites do neither.
        if len(separated) > 1 or not len(cluster.sites) == len(cluster.voting_sites) == LEDGER_SITE_COUNT:
            raise ValueError(f"sites.{site}.stores: only one of exactly three voting sites may have none")
        if config != SiteConfig(config.registry, (), incarnation=config.incarnation):
            raise ValueError(f"sites.{site}: a site without stores only votes, so give it only a registry")
    sites = {site: config for site, config in cluster.sites.items() if config.stores}
    return msgspec.structs.replace(
        cluster, sites=sites, ledger_sites=cluster.voting_sites, ledger_only_sites=separated
    )


def _validate_sites(cluster: ClusterConfig) -> None:
    if not 1 <= (site_count := len(cluster.sites)) <= MAX_SITE_COUNT:
        raise ValueError(f"sites: expected 1 to {MAX_SITE_COUNT} sites, got {site_count}")
    if len({site.lower() for site in cluster.sites}) != site_count:  # Certificates hold them as DNS names.
        raise ValueError(f"sites: names must differ in more than letter case, got {', '.join(cluster.sites)}")
    for site, config in cluster.sites.items():
        key, store_count = f"sites.{site}", len(config.stores)
        if not SITE_NAME.fullmatch(site):
            raise ValueError(f"{key}: {SITE_NAME_RULE}")
        if len(config.registry) not in REGISTRY_NODE_COUNTS:
            raise ValueError(f"{key}.registry: expected 3 or 5 addresses, got {len(config.registry)}")
        if config.initial_registry_count == len(config.registry):
            raise ValueError(f"{key}.initial_registry_count: remove it, or list 5 registry addresses")
        if config.initial_registry_count and cluster.voting_sites == (site,):
            raise ValueError(f"{key}.initial_registry_count: the ledger's only voting site cannot grow")
        if 0 < store_count < MIN_PACK_COPIES:
            raise ValueError(f"{key}.stores: expected {MIN_PACK_COPIES} or more addresses, got {store_count}")
        for peer_site in config.link_mbit_s if isinstance(config.link_mbit_s, dict) else ():
            if peer_site == site or peer_site not in cluster.sites:
                raise ValueError(f"{key}.link_mbit_s: {peer_site!r} is not one of the other sites")
        if config.pack_copies is not None and config.storage:
            raise ValueError(f"{key}.pack_copies: remove it; a site with storage keeps one copy of each file")
        if config.pack_copies is not None and not MIN_PACK_COPIES <= config.pack_copies <= store_count:
            raise ValueError(
                f"{key}.pack_copies: expected {MIN_PACK_COPIES} to {store_count} (the number of stores), "
                f"got {config.pack_copies}"
            )


def _validate_ledger_sites(cluster: ClusterConfig) -> None:
    if cluster.ledger_sites is None:
        if len(cluster.sites) == 2:
            raise ValueError(
                "sites: with two sites, the ledger cannot survive the loss of either. Add a third site, "
                f'even with stores = [], or depend on one: ledger_sites = ["{next(iter(cluster.sites))}"]'
            )
        return
    for site in cluster.ledger_sites:
        if site not in cluster.sites:
            raise ValueError(f"ledger_sites: unknown site {site!r}")
    count = len(cluster.ledger_sites)
    if count not in (1, LEDGER_SITE_COUNT) or count != len(cluster.voting_sites):
        raise ValueError(
            f"ledger_sites: expected 1 or {LEDGER_SITE_COUNT} different sites, "
            f"got {list(cluster.ledger_sites)}"
        )


def _validate_node_addresses(cluster: ClusterConfig) -> None:
    keys_by_address: dict[str, str] = {}
    for site, config in cluster.sites.items():
        for field, addresses in (("registry", config.registry), ("stores", config.stores)):
            for index, address in enumerate(addresses):
                key = f"sites.{site}.{field}[{index}]"
                validate_address(key, address)
                if keys_by_address.setdefault(address, key) != key:
                    raise ValueError(f"{key}: {address!r} is already used by {keys_by_address[address]}")


def _validate_proxies(cluster: ClusterConfig) -> None:
    for index, proxy in enumerate(cluster.proxies):
        key = f"proxies[{index}]"
        validate_address(f"{key}.address", proxy.address)
        for site in proxy.sites:
            if site not in cluster.sites:
                raise ValueError(f"{key}.sites: unknown site {site!r}")
        if cluster.find_proxy(*proxy.sites) is not proxy:
            raise ValueError(f"{key}.sites: {' and '.join(proxy.sites)} already have a proxy")
