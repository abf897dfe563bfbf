"""Loads a process's certificates, and maps a peer's certificate to its identity."""

import copy
import functools
import ssl
from pathlib import Path
from typing import Any

from skyledger.config.cluster import ClusterConfig, Role
from skyledger.net.expiry import Expiry, ExpiryTracker, describe_certificate
from skyledger.net.listener import FRONT_END_PROTOCOL, WORKER_PROTOCOL
from skyledger.net.rpc import Identity
from skyledger.system.errors import InputError

AUTHORITY = "ca"  # The file stem of a site's CA. The other stems are roles.


def get_site_directory(directory: Path, site: str) -> Path:
    return directory / "certificates" / site


def get_certificate_path(directory: Path, site: str, stem: str) -> Path:
    return get_site_directory(directory, site) / f"{stem}.crt"


def get_key_path(directory: Path, site: str, stem: str) -> Path:
    return get_site_directory(directory, site) / f"{stem}.key"


def format_site_domain(site: str) -> str:
    return f"{site.lower()}.skyledger.internal"


def format_dns_name(identity: Identity) -> str:
    """Return the subject alternative name that proves `identity`. It is never resolved."""
    return f"{identity.role}.{format_site_domain(identity.site)}"


def find_local_site(cluster: ClusterConfig, directory: Path, role: Role) -> str:
    """Return the first site for which `directory` has the private key of `role`."""
    for site in cluster.all_sites:
        if get_key_path(directory, site, role).exists():
            return site
    raise InputError(f"no file matches {get_key_path(directory, '*', role)}; run `skyledger cluster init`")


class Credentials:
    """The TLS contexts of one process. Both require TLS 1.3 and a peer certificate from a site's CA."""

    def __init__(self, cluster: ClusterConfig, directory: Path, identity: Identity) -> None:
        self.identity = identity
        authority_paths = {
            site: get_certificate_path(directory, site, AUTHORITY) for site in cluster.all_sites
        }
        authorities = {site: _read_authority(path) for site, path in authority_paths.items()}
        self._issuers = {site: authority["subject"] for site, authority in authorities.items()}
        self.expiry_tracker = ExpiryTracker(describe_certificate(identity.site, identity.role))
        self.expiry_tracker.in_use[
            _parse_expiry(identity.site, AUTHORITY, authorities[identity.site]["notAfter"])
        ] = 1
        identities = [Identity(site, role) for site in cluster.all_sites for role in Role]
        self._identities = {format_dns_name(each): each for each in identities}
        self.client_context = _create_context(ssl.PROTOCOL_TLS_CLIENT, directory, identity)
        self.server_context = _create_context(ssl.PROTOCOL_TLS_SERVER, directory, identity)
        self.for_front_ends = copy.copy(self)
        if identity.role == Role.WORKER:
            self.client_context.set_alpn_protocols([WORKER_PROTOCOL])
            self.for_front_ends.client_context = _create_context(ssl.PROTOCOL_TLS_CLIENT, directory, identity)
            self.for_front_ends.client_context.set_alpn_protocols([FRONT_END_PROTOCOL])
        self.server_context.num_tickets = 0  # Sessions are never resumed.
        for path in authority_paths.values():
            for context in {self.client_context, self.server_context, self.for_front_ends.client_context}:
                context.load_verify_locations(path)

    def identify_peer(self, session: ssl.SSLObject) -> tuple[Identity, Expiry]:
        """Return the identity and the expiry in the peer's verified certificate, or raise `ssl.SSLError`."""
        certificate: dict[str, Any] = session.getpeercert() or {}
        names = [value for kind, value in certificate.get("subjectAltName", ()) if kind == "DNS"]
        identity = self._identities.get(names[0]) if len(names) == 1 else None
        if identity is None:
            raise ssl.SSLError(ssl.SSL_ERROR_SSL, f"certificate names {names}, not one site and role")
        # A CA that a site supplies itself may lack the name constraint of a generated one.
        if certificate["issuer"] != self._issuers[identity.site]:
            raise ssl.SSLError(ssl.SSL_ERROR_SSL, f"{names[0]} was not issued by the CA of {identity.site}")
        return identity, _parse_expiry(identity.site, identity.role, certificate["notAfter"])


@functools.lru_cache
def _parse_expiry(site: str, stem: str, not_after: str) -> Expiry:
    return Expiry(describe_certificate(site, stem), ssl.cert_time_to_seconds(not_after))


def _read_authority(path: Path) -> dict[str, Any]:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    try:
        context.load_verify_locations(path)
    except OSError as error:
        raise InputError(
            f"{path}: {error.strerror}; run `skyledger cluster init`, or copy the file from its site"
        ) from error
    authorities = context.get_ca_certs()
    if len(authorities) != 1:
        raise InputError(f"{path}: expected 1 CA certificate, got {len(authorities)}")
    return authorities[0]


def _create_context(protocol: int, directory: Path, identity: Identity) -> ssl.SSLContext:
    context = ssl.SSLContext(protocol)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.verify_mode = ssl.CERT_REQUIRED
    certificate_path = get_certificate_path(directory, identity.site, identity.role)
    key_path = get_key_path(directory, identity.site, identity.role)
    try:
        context.load_cert_chain(certificate_path, key_path)
    except OSError as error:
        raise InputError(
            f"cannot load {certificate_path} with {key_path}: {error.strerror}; "
            "run `skyledger cluster init` where the site's ca.key is, and copy both files here"
        ) from error
    return context
