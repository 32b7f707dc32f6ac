"""`draftmark node` and `draftmark gateway`: foreground processes for real servers."""

import os
import re
import signal
import socket
import sys
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import click

from draftmark.cli.options import DIRECTORY, EXISTING_FILE, Command, add_connection_options
from draftmark.cli.sign_in import add_sign_in_options
from draftmark.cluster.certificates import select_certified_name
from draftmark.cluster.credentials import read_secret_file
from draftmark.cluster.local import MAX_NODE_COUNT
from draftmark.cluster.runtime import SERVER_ENVIRONMENT, ServerConfig
from draftmark.cluster.supervisor import run_servers
from draftmark.process.config import MAX_GATEWAY_COUNT, GatewayConfig, NodeConfig, ProcessConfig
from draftmark.process.tls import is_loopback

_PORT = click.IntRange(1, 65535)


def _validate_id(_: click.Context, __: click.Parameter, value: str | None) -> str | None:
    if value is not None and not re.fullmatch(r"\w[\w.-]{0,99}", value, re.ASCII):
        raise click.BadParameter(f"{value!r} must be 1 to 100 letters, digits, '_', '.' and '-'")
    return value


def _add_server_options(command: Command) -> Command:
    for option in (
        click.option("--log-directory", type=DIRECTORY, help="Write one log file per process, not standard error."),
        click.option("--allow-plaintext", is_flag=True, help="Allow listening beyond loopback without TLS."),
        click.option("--listen-host", default="127.0.0.1", show_default=True, help="Address to listen on."),
        click.option("--host-id", callback=_validate_id, help="Failure domain. Defaults to the host name."),
    ):
        command = option(command)
    return add_connection_options(command)


@click.command()
@click.option("--data-directory", type=DIRECTORY, required=True, help="Holds one subdirectory per node.")
@click.option("--count", type=click.IntRange(1, MAX_NODE_COUNT), default=1, help="Number of node processes.")
@click.option("--first-index", type=click.IntRange(0), default=0, help="Node ids are HOST_ID-INDEX, from this index.")
@click.option("--port", type=_PORT, default=7400, show_default=True, help="Node INDEX listens on this port + INDEX.")
@click.option("--advertise-host", help="Name that peers connect to. Defaults to --listen-host or the host name.")
@click.option("--zone", callback=_validate_id, help="Rack or availability zone. By default each host is its own.")
@_add_server_options
def node(
    config: ProcessConfig,
    data_directory: Path,
    count: int,
    first_index: int,
    port: int,
    advertise_host: str | None,
    zone: str | None,
    log_directory: Path | None,
    **options: Any,
) -> None:
    """Run this host's nodes in the foreground and join them to a cluster."""
    fields = _build_common_fields(config, port + first_index + count - 1, **options)
    is_wildcard = fields["listen_host"] in ("0.0.0.0", "::")
    fields["advertise_host"] = advertise_host or (socket.gethostname() if is_wildcard else fields["listen_host"])
    if config.tls is not None:
        can_qualify = is_wildcard and not advertise_host
        fields["advertise_host"] = select_certified_name(config.tls, fields["advertise_host"], can_qualify)
    fields["zone"] = zone or ""
    node_ids = {index: f"{fields['host_id']}-{index}" for index in range(first_index, first_index + count)}
    configs = [
        NodeConfig(**fields, node_id=node_id, data_directory=data_directory / node_id, port=port + index)
        for index, node_id in node_ids.items()
    ]
    _run_in_server_environment(configs, log_directory)


@click.command()
@click.option("--cache-directory", type=DIRECTORY, required=True, help="Model cache, shared by this host's gateways.")
@click.option(
    "--token-file", type=EXISTING_FILE, required=True, envvar="DRAFTMARK_TOKEN_FILE", help="File with the admin token."
)
@click.option("--count", type=click.IntRange(1, MAX_GATEWAY_COUNT), default=1, help="Number of gateway processes.")
@click.option("--http-port", type=_PORT, default=8080, show_default=True, help="First of --count consecutive ports.")
@click.option(
    "--postgres-port", type=_PORT, default=5433, show_default=True, help="First of --count consecutive ports."
)
@click.option("--lazy-models", is_flag=True, help="Load a table's models at its first query; for ingest gateways.")
@add_sign_in_options
@_add_server_options
def gateway(
    config: ProcessConfig,
    cache_directory: Path,
    token_file: Path,
    count: int,
    http_port: int,
    postgres_port: int,
    lazy_models: bool,
    sign_in_fields: dict[str, Any],
    log_directory: Path | None,
    **options: Any,
) -> None:
    """Run this host's gateways in the foreground."""
    if abs(http_port - postgres_port) < count:
        raise click.UsageError(f"the {count} ports from --http-port and from --postgres-port overlap")
    fields = _build_common_fields(config, max(http_port, postgres_port) + count - 1, **options)
    if sign_in_fields["ldap"] and config.tls is None and not is_loopback(fields["listen_host"]):
        raise click.UsageError("--ldap-url needs --tls-directory, because clients send their passwords to the gateway")
    configs = [
        GatewayConfig(
            **fields,
            **sign_in_fields,
            gateway_id=f"{fields['host_id']}-gateway-{http_port + index}",
            cache_directory=cache_directory,
            http_port=http_port + index,
            postgres_port=postgres_port + index,
            admin_token=read_secret_file(token_file),
            loads_models_lazily=lazy_models,
            process_index=index,
        )
        for index in range(count)
    ]
    _run_in_server_environment(configs, log_directory)


def _build_common_fields(
    config: ProcessConfig, last_port: int, host_id: str | None, listen_host: str, allow_plaintext: bool
) -> dict[str, Any]:
    if last_port > 65535:
        raise click.UsageError(f"the last port would be {last_port}, above 65535")
    if config.tls is None and not allow_plaintext and not is_loopback(listen_host):
        raise click.UsageError(
            f"--listen-host {listen_host} is not loopback: pass --tls-directory or --allow-plaintext"
        )
    return vars(config) | {"host_id": host_id or config.host_id, "listen_host": listen_host}


def _run_in_server_environment(configs: Sequence[ServerConfig], log_directory: Path | None) -> None:
    signal.signal(signal.SIGHUP, signal.SIG_IGN)  # Until the servers handle it.
    # The libraries read these variables when they are loaded, which has already happened.
    if not SERVER_ENVIRONMENT.keys() <= os.environ.keys():
        os.execve(sys.executable, sys.orig_argv, SERVER_ENVIRONMENT | os.environ)
    run_servers(configs, log_directory)
