"""The cluster file: sites and the addresses of their nodes. Workers are not listed; they only dial out."""

import enum
from functools import cached_property

import msgspec


class Role(enum.StrEnum):
    REGISTRY = "registry"
    STORE = "store"
    WORKER = "worker"
    OPERATOR = "operator"


class SiteConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    registry: tuple[str, ...]  # "host:port" of each node
    stores: tuple[str, ...]
    pack_copies: int | None = None
    allowed_pipelines: tuple[str, ...] = ()  # Modules that workers may import, besides the synthetic one.


class ProxyConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """An HTTP CONNECT proxy for connections between two sites, or inside one site if it is named twice."""

    sites: tuple[str, str]
    address: str


class Node(msgspec.Struct, frozen=True):
    name: str  # SITE-ROLE-INDEX, such as "lyra-store-2"
    site: str
    role: Role
    host: str
    port: int


class ClusterConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True, dict=True):
    sites: dict[str, SiteConfig]
    proxies: tuple[ProxyConfig, ...] = ()

    @cached_property
    def nodes(self) -> dict[str, Node]:
        nodes = {}
        for site, config in self.sites.items():
            for role, addresses in ((Role.REGISTRY, config.registry), (Role.STORE, config.stores)):
                for index, address in enumerate(addresses):
                    host, _, port = address.rpartition(":")
                    name = f"{site}-{role}-{index}"
                    nodes[name] = Node(name, site, role, host, int(port))
        return nodes

    def list_nodes(self, site: str, role: Role) -> list[str]:
        return [node.name for node in self.nodes.values() if node.site == site and node.role == role]

    def get_pack_copies(self, site: str) -> int:
        config = self.sites[site]
        return config.pack_copies or (3 if len(config.stores) >= 5 else 2)
