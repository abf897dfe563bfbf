"""Issues each site's CA certificate, and one certificate for each of its roles."""

import datetime
import os
import tempfile
from collections.abc import Sequence
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from skyledger.config.cluster import ClusterConfig, Role
from skyledger.net.expiry import WARNING_PERIOD_S
from skyledger.net.rpc import Identity
from skyledger.net.tls import (
    AUTHORITY,
    format_dns_name,
    format_site_domain,
    get_certificate_path,
    get_key_path,
)
from skyledger.system.disk import LocalDisk
from skyledger.system.errors import InputError

MAX_CLOCK_SKEW = datetime.timedelta(days=366)
LIFETIME = datetime.timedelta(days=20 * 365)
MIN_REMAINING_LIFETIME = datetime.timedelta(seconds=WARNING_PERIOD_S)

PrivateKey = ec.EllipticCurvePrivateKey


def create_certificates(cluster: ClusterConfig, directory: Path, sites: Sequence[str] = ()) -> list[Path]:
    """Create the missing certificates of `sites` (default: all), and return the paths to distribute."""
    return [
        path for site in sites or cluster.all_sites for path in _create_site_certificates(directory, site)
    ]


def issue_authority_certificate(site: str, key: PrivateKey) -> x509.Certificate:
    """Return a self-signed CA certificate that is valid only for the names of `site`."""
    subject = _build_subject(site, AUTHORITY)
    return (
        _start_certificate(subject, key, is_authority=True)
        .issuer_name(subject)
        .add_extension(x509.NameConstraints([x509.DNSName(format_site_domain(site))], None), critical=True)
        .sign(key, hashes.SHA256())
    )


def issue_role_certificate(
    identity: Identity, key: PrivateKey, authority: x509.Certificate, authority_key: PrivateKey
) -> x509.Certificate:
    usages = [ExtendedKeyUsageOID.CLIENT_AUTH, ExtendedKeyUsageOID.SERVER_AUTH]
    key_identifier = x509.AuthorityKeyIdentifier.from_issuer_public_key(authority_key.public_key())
    return (
        _start_certificate(_build_subject(identity.site, identity.role), key, is_authority=False)
        .issuer_name(authority.subject)
        .add_extension(x509.SubjectAlternativeName([x509.DNSName(format_dns_name(identity))]), critical=False)
        .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
        .add_extension(key_identifier, critical=False)
        .sign(authority_key, hashes.SHA256())
    )


def find_certificate_problem(data: bytes) -> str | None:
    """Check the validity period of a PEM certificate. A TLS handshake checks everything else."""
    try:
        certificate = x509.load_pem_x509_certificate(data)
    except ValueError:
        return "the certificate is not in PEM format"
    now = datetime.datetime.now(datetime.UTC)
    start, end = certificate.not_valid_before_utc, certificate.not_valid_after_utc
    if start <= now <= end - MIN_REMAINING_LIFETIME:
        return None
    return f"the certificate is valid only from {start:%F} to {end:%F}"


def read_public_key(path: Path) -> bytes:
    key = _load_certificate(path).public_key()
    return key.public_bytes(serialization.Encoding.DER, serialization.PublicFormat.SubjectPublicKeyInfo)


def _create_site_certificates(directory: Path, site: str) -> list[Path]:
    paths = {stem: get_certificate_path(directory, site, stem) for stem in (AUTHORITY, *Role)}
    missing_paths = {stem: path for stem, path in paths.items() if not path.exists()}
    authority_key_path = get_key_path(directory, site, AUTHORITY)
    is_new_site = len(missing_paths) == len(paths)
    if not is_new_site and not authority_key_path.exists():
        return []  # The CA is on another machine.
    # A renewed certificate is useless without its key, so a new one must be distributed too.
    key_paths = [] if is_new_site else [get_key_path(directory, site, stem) for stem in missing_paths]
    new_key_paths = [path for path in key_paths if not path.exists()]
    authority_key = _load_or_create_key(authority_key_path)
    if AUTHORITY in missing_paths:
        _write_certificate(paths[AUTHORITY], issue_authority_certificate(site, authority_key))
    authority = _load_certificate(paths[AUTHORITY])
    for role in Role:
        if role in missing_paths:
            key = _load_or_create_key(get_key_path(directory, site, role))
            certificate = issue_role_certificate(Identity(site, role), key, authority, authority_key)
            _write_certificate(paths[role], certificate)
    return [*missing_paths.values(), *new_key_paths]


def _build_subject(site: str, stem: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, f"skyledger {site} {stem}")])


def _start_certificate(subject: x509.Name, key: PrivateKey, *, is_authority: bool) -> x509.CertificateBuilder:
    now = datetime.datetime.now(datetime.UTC)
    key_usage = x509.KeyUsage(
        digital_signature=not is_authority,
        key_cert_sign=is_authority,
        crl_sign=is_authority,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        encipher_only=False,
        decipher_only=False,
    )
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(now - MAX_CLOCK_SKEW)
        .not_valid_after(now + LIFETIME)
        .add_extension(x509.BasicConstraints(is_authority, 0 if is_authority else None), critical=True)
        .add_extension(key_usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
    )


def _load_or_create_key(path: Path) -> PrivateKey:
    if not path.exists():
        data = ec.generate_private_key(ec.SECP256R1()).private_bytes(
            serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
        )
        _write_file(path, data, mode=0o600)
    try:
        key = serialization.load_pem_private_key(path.read_bytes(), password=None)
    except (TypeError, ValueError) as error:
        raise InputError(f"{path}: expected an unencrypted private key in PEM format") from error
    if not isinstance(key, PrivateKey):
        raise InputError(f"{path}: expected an elliptic-curve key, got {type(key).__name__}")
    return key


def _load_certificate(path: Path) -> x509.Certificate:
    try:
        return x509.load_pem_x509_certificate(path.read_bytes())
    except ValueError as error:
        raise InputError(f"{path}: expected a certificate in PEM format") from error


def _write_certificate(path: Path, certificate: x509.Certificate) -> None:
    _write_file(path, certificate.public_bytes(serialization.Encoding.PEM), mode=0o644)


def _write_file(path: Path, data: bytes, *, mode: int) -> None:
    """Create `path` atomically. Unlike a rename, the link fails if a concurrent call created it first."""
    path.parent.mkdir(parents=True, exist_ok=True)
    with tempfile.NamedTemporaryFile(dir=path.parent) as file:
        file.write(data)
        file.flush()
        os.fchmod(file.fileno(), mode)
        os.fsync(file.fileno())
        os.link(file.name, path)
    for directory in path.absolute().parents[:3]:  # certificates/ and the site's directory may be new too.
        LocalDisk(directory).sync_directory("")
