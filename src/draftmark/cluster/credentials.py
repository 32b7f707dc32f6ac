"""Secret files and TLS directories."""

import os
import secrets
import tempfile
from pathlib import Path

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.process.config import TlsConfig

MIN_SECRET_LENGTH = 16


def write_private_file(path: Path, content: bytes) -> None:
    """Replace `path` atomically and durably with a file of mode 0600."""
    with tempfile.NamedTemporaryFile(dir=path.parent, prefix=f".{path.name}.", delete=False) as file:
        file.write(content)
        file.flush()
        os.fsync(file.fileno())
    os.replace(file.name, path)
    directory_descriptor = os.open(path.parent, os.O_RDONLY)
    try:
        os.fsync(directory_descriptor)
    finally:
        os.close(directory_descriptor)


def create_secret_file(path: Path) -> None:
    """Write a random 256-bit secret, unless `path` exists."""
    if not path.exists():
        write_private_file(path, secrets.token_hex(32).encode() + b"\n")


def read_secret_file(path: Path) -> str:
    secret = path.read_text().strip()
    if len(secret) < MIN_SECRET_LENGTH:
        raise DraftmarkError(
            ErrorCode.INVALID_REQUEST, f"{path} holds {len(secret)} characters, expected at least {MIN_SECRET_LENGTH}"
        )
    return secret


def get_tls_config(tls_directory: Path) -> TlsConfig:
    return TlsConfig(tls_directory / "certificate.pem", tls_directory / "key.pem", tls_directory / "ca.pem")
