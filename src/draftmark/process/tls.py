"""SSL contexts for listeners and clients."""

import ipaddress
import logging
import ssl
from urllib.parse import urlsplit
from weakref import WeakKeyDictionary

from draftmark.process.config import TlsConfig

logger = logging.getLogger(__name__)

_CONTEXTS: WeakKeyDictionary[ssl.SSLContext, TlsConfig] = WeakKeyDictionary()


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def is_protected_url(text: str) -> bool:
    """Return whether a request to this URL is encrypted or stays on this host."""
    try:
        url = urlsplit(text)
    except ValueError:
        return False
    return bool(url.hostname) and (url.scheme == "https" or (url.scheme == "http" and is_loopback(url.hostname or "")))


def create_server_context(tls: TlsConfig | None, *, require_client_certificate: bool = False) -> ssl.SSLContext | None:
    if tls is None:
        return None
    context = _create_context(tls, ssl.Purpose.CLIENT_AUTH)
    if require_client_certificate:
        context.verify_mode = ssl.CERT_REQUIRED
    return context


def create_client_context(tls: TlsConfig | None) -> ssl.SSLContext | None:
    """Return a context that presents the certificate, and verifies the server's chain and host name."""
    return _create_context(tls, ssl.Purpose.SERVER_AUTH) if tls else None


def reload_certificates() -> None:
    """Make every context of this process use the current files for new connections. Earlier CAs stay trusted."""
    contexts = dict(_CONTEXTS)
    for tls in set(contexts.values()):
        try:
            create_client_context(tls)  # A failed load would leave a context with a certificate but without its key.
            for context in [context for context in contexts if contexts[context] == tls]:
                context.load_verify_locations(tls.ca_file)
                context.load_cert_chain(tls.certificate_file, tls.key_file)
            logger.info("reloaded %s", tls.certificate_file)
        except OSError as error:
            logger.error("keeping the previous certificate: cannot load %s: %s", tls.certificate_file.parent, error)


def _create_context(tls: TlsConfig, purpose: ssl.Purpose) -> ssl.SSLContext:
    context = ssl.create_default_context(purpose, cafile=tls.ca_file)
    context.load_cert_chain(tls.certificate_file, tls.key_file)
    _CONTEXTS[context] = tls
    return context
