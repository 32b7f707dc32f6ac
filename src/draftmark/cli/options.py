"""The options that say how to reach a multi-host cluster."""

import functools
import socket
from collections.abc import Callable
from pathlib import Path
from typing import Any

import click

from draftmark.cluster.credentials import get_tls_config, read_secret_file
from draftmark.cluster.directory import ClusterDirectory
from draftmark.process.config import CoordinatorConfig, ProcessConfig, TlsConfig
from draftmark.process.tls import create_client_context
from draftmark.rpc import parse_address

Command = Callable[..., None]

EXISTING_FILE = click.Path(exists=True, dir_okay=False, path_type=Path)
DIRECTORY = click.Path(file_okay=False, path_type=Path)
_EXISTING_DIRECTORY = click.Path(exists=True, file_okay=False, path_type=Path)

_CONNECTION_OPTIONS = [
    click.option(
        "--coordinator",
        metavar="URLS",
        envvar="DRAFTMARK_COORDINATOR",
        help="Client URLs of all etcd members, separated by commas, or HOST:PORT of an embedded coordinator.",
    ),
    click.option(
        "--secret-file", type=EXISTING_FILE, envvar="DRAFTMARK_SECRET_FILE", help="File with the cluster secret."
    ),
    click.option(
        "--tls-directory",
        type=_EXISTING_DIRECTORY,
        envvar="DRAFTMARK_TLS_DIRECTORY",
        help="Directory with certificate.pem, key.pem and ca.pem. Turns TLS on.",
    ),
    click.option(
        "--coordinator-tls-directory",
        type=_EXISTING_DIRECTORY,
        envvar="DRAFTMARK_COORDINATOR_TLS_DIRECTORY",
        help="The same for etcd, if it has its own CA.",
    ),
    click.option(
        "--coordinator-user-file",
        type=EXISTING_FILE,
        envvar="DRAFTMARK_COORDINATOR_USER_FILE",
        help="File with USER:PASSWORD, if etcd has authentication enabled.",
    ),
]


def add_connection_options(command: Command) -> Command:
    """Pass `config`, a ProcessConfig. If the command has `directory` and it is given, describe that local cluster."""

    @functools.wraps(command)
    def run_command(
        coordinator: str | None,
        secret_file: Path | None,
        tls_directory: Path | None,
        coordinator_tls_directory: Path | None,
        coordinator_user_file: Path | None,
        **options: Any,
    ) -> None:
        if options.get("directory"):
            cluster = ClusterDirectory(options["directory"])
            config = cluster.get_admin_config(cluster.read_layout())
        elif coordinator and secret_file:
            config = ProcessConfig(
                host_id=socket.gethostname(),
                coordinator=_parse_coordinator(
                    coordinator, _load_tls(coordinator_tls_directory or tls_directory), coordinator_user_file
                ),
                secret=read_secret_file(secret_file),
                tls=_load_tls(tls_directory),
            )
        else:
            alternative = ", or --directory for a local cluster" if "directory" in options else ""
            raise click.UsageError(f"--coordinator and --secret-file are required{alternative}")
        command(config=config, **options)

    decorated: Command = run_command
    for option in reversed(_CONNECTION_OPTIONS):
        decorated = option(decorated)
    return decorated


def _parse_coordinator(text: str, tls: TlsConfig | None, user_file: Path | None) -> CoordinatorConfig:
    endpoints = tuple(endpoint.strip() for endpoint in text.split(","))
    if all(endpoint.startswith(("http://", "https://")) for endpoint in endpoints):
        credentials = user_file.read_text().strip() if user_file else ""
        if user_file and ":" not in credentials:
            raise click.UsageError(f"--coordinator-user-file {user_file} must hold USER:PASSWORD")
        return CoordinatorConfig("etcd", endpoints, tls, credentials)
    if len(endpoints) > 1 or "://" in text:
        raise click.UsageError(f"--coordinator {text!r}: every etcd URL must start with http:// or https://")
    parse_address(endpoints[0])
    return CoordinatorConfig("embedded", endpoints)


def _load_tls(tls_directory: Path | None) -> TlsConfig | None:
    tls = get_tls_config(tls_directory) if tls_directory else None
    try:
        create_client_context(tls)
    except OSError as error:
        raise click.UsageError(f"cannot load certificate.pem, key.pem and ca.pem in {tls_directory}: {error}") from None
    return tls
