"""A private certificate authority for a cluster."""

import ipaddress
import socket
from collections.abc import Iterator, Sequence
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from draftmark.cluster.credentials import get_tls_config, write_private_file
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.process.config import TlsConfig

_VALIDITY = timedelta(days=3650)
_CA_NAME = "Draftmark cluster CA"


def issue_certificate(ca_directory: Path, tls_directory: Path, host_names: Sequence[str]) -> TlsConfig:
    """Write a server and client certificate for `host_names` to `tls_directory`. Creates the CA on first use."""
    ca_key, ca_certificate = _load_or_create_ca(ca_directory)
    key = ec.generate_private_key(ec.SECP256R1())
    usages = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
    # With authentication enabled, etcd's JSON gateway refuses a client certificate that has a common name.
    subject = x509.Name([x509.NameAttribute(NameOID.ORGANIZATIONAL_UNIT_NAME, host_names[0][:64])])
    certificate = (
        _start_certificate(subject, ca_certificate.subject, key, is_ca=False)
        .add_extension(x509.SubjectAlternativeName([_parse_host_name(name) for name in host_names]), critical=False)
        .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
        .add_extension(x509.AuthorityKeyIdentifier.from_issuer_public_key(ca_key.public_key()), critical=False)
        .sign(ca_key, hashes.SHA256())
    )
    tls_directory.mkdir(0o700, parents=True, exist_ok=True)
    tls = get_tls_config(tls_directory)
    _write_key(tls.key_file, key)
    write_private_file(tls.certificate_file, certificate.public_bytes(serialization.Encoding.PEM))
    write_private_file(tls.ca_file, ca_certificate.public_bytes(serialization.Encoding.PEM))
    return tls


def select_certified_name(tls: TlsConfig, host_name: str, can_qualify: bool) -> str:
    """Return `host_name` if the certificate is valid for it, or else its fully qualified form if `can_qualify`."""
    extensions = x509.load_pem_x509_certificate(tls.certificate_file.read_bytes()).extensions
    try:
        names = [
            str(each.value).lower() for each in extensions.get_extension_for_class(x509.SubjectAlternativeName).value
        ]
    except x509.ExtensionNotFound:
        return host_name  # Peers compare the common name.

    def iterate_candidates() -> Iterator[str]:
        yield host_name
        if can_qualify:
            yield from (name for name in names if name.startswith(f"{host_name.lower()}."))
            yield socket.getfqdn(host_name)

    for candidate in iterate_candidates():
        name = str(_parse_host_name(candidate).value).lower()
        if name in names or f"*.{name.partition('.')[2]}" in names:
            return candidate
    message = f"{tls.certificate_file} is valid for {', '.join(names)}, but peers would connect to {host_name}"
    raise DraftmarkError(ErrorCode.INVALID_REQUEST, f"{message}; pass one of those names as --advertise-host")


def _load_or_create_ca(ca_directory: Path) -> tuple[ec.EllipticCurvePrivateKey, x509.Certificate]:
    key_file, certificate_file = ca_directory / "ca-key.pem", ca_directory / "ca.pem"
    if not certificate_file.exists():
        new_key = ec.generate_private_key(ec.SECP256R1())
        ca_directory.mkdir(0o700, parents=True, exist_ok=True)
        _write_key(key_file, new_key)
        _write_ca_certificate(certificate_file, new_key)
    key = serialization.load_pem_private_key(key_file.read_bytes(), password=None)
    if not isinstance(key, ec.EllipticCurvePrivateKey):
        raise DraftmarkError(ErrorCode.INVALID_REQUEST, f"{key_file} is not an elliptic-curve key")
    certificate = x509.load_pem_x509_certificate(certificate_file.read_bytes())
    min_expiry_time = datetime.now(UTC) + _VALIDITY - timedelta(days=1)
    if certificate.issuer == _build_name(_CA_NAME) and certificate.not_valid_after_utc < min_expiry_time:
        # With the same key and name, each of the CA's certificates verifies every certificate that it has issued.
        certificate = _write_ca_certificate(certificate_file, key)
    return key, certificate


def _write_ca_certificate(path: Path, key: ec.EllipticCurvePrivateKey) -> x509.Certificate:
    name = _build_name(_CA_NAME)
    usage = x509.KeyUsage(
        digital_signature=False,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        key_cert_sign=True,
        crl_sign=True,
        encipher_only=False,
        decipher_only=False,
    )
    builder = _start_certificate(name, name, key, is_ca=True).add_extension(usage, critical=True)
    certificate = builder.sign(key, hashes.SHA256())
    write_private_file(path, certificate.public_bytes(serialization.Encoding.PEM))
    return certificate


def _start_certificate(
    subject: x509.Name, issuer: x509.Name, key: ec.EllipticCurvePrivateKey, is_ca: bool
) -> x509.CertificateBuilder:
    now = datetime.now(UTC)
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .issuer_name(issuer)
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(now - timedelta(days=1))  # Tolerates hosts whose clocks are behind.
        .not_valid_after(now + _VALIDITY)
        .add_extension(x509.BasicConstraints(ca=is_ca, path_length=None), critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
    )


def _build_name(common_name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, common_name)])


def _parse_host_name(host_name: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host_name))
    except ValueError:
        return x509.DNSName(host_name)


def _write_key(path: Path, key: ec.EllipticCurvePrivateKey) -> None:
    encoding, key_format = serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8
    write_private_file(path, key.private_bytes(encoding, key_format, serialization.NoEncryption()))
