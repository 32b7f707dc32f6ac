"""SSL contexts for listeners and clients."""

import ssl

from draftmark.config import TlsConfig


def create_server_context(tls: TlsConfig | None, *, require_client_certificate: bool = False) -> ssl.SSLContext | None:
    if tls is None:
        return None
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH, cafile=tls.ca_file)
    context.load_cert_chain(tls.certificate_file, tls.key_file)
    if require_client_certificate:
        context.verify_mode = ssl.CERT_REQUIRED
    return context


def create_client_context(tls: TlsConfig | None) -> ssl.SSLContext | None:
    """Return a context that presents the certificate, and verifies the server's chain and host name."""
    if tls is None:
        return None
    context = ssl.create_default_context(cafile=tls.ca_file)
    context.load_cert_chain(tls.certificate_file, tls.key_file)
    return context
