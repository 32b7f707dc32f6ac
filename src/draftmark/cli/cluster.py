"""`draftmark cluster`: starting, inspecting and changing a cluster."""

import asyncio
import logging
import re
import signal
import sys
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import TypeVar

import click
import msgspec
from rich.console import Console
from rich.table import Table

from draftmark.catalog.ticks import parse_watermark
from draftmark.cli.options import DIRECTORY, Command, add_connection_options
from draftmark.cluster import admin, local, rebuild, shard_recovery, upgrade
from draftmark.cluster.certificates import issue_certificate
from draftmark.cluster.credentials import create_secret_file
from draftmark.cluster.directory import ClusterDirectory
from draftmark.cluster.status import ClusterStatus, collect_local_status, collect_status
from draftmark.concurrency.cores import count_usable_cores
from draftmark.coordinator.context import ProcessContext
from draftmark.process.config import CoordinatorKind, ProcessConfig
from draftmark.process.formats import FORMAT_VERSION
from draftmark.replication import lost_keys

ResultT = TypeVar("ResultT")

_directory_option = click.option("--directory", type=DIRECTORY, required=True, help="The cluster's directory.")


def _add_cluster_options(command: Command) -> Command:
    option = click.option("--directory", type=DIRECTORY, help="The directory of a local cluster.")
    return option(add_connection_options(command))


def _parse_settings(_: click.Context, __: click.Parameter, assignments: tuple[str, ...]) -> dict[str, str]:
    for assignment in assignments:
        if "=" not in assignment:
            raise click.BadParameter(f"{assignment!r} is not of the form NAME=VALUE")
    return dict(assignment.split("=", 1) for assignment in assignments)


_settings_option = click.option(
    "--set", "changes", multiple=True, metavar="NAME=VALUE", callback=_parse_settings, help="Change a cluster setting."
)


@click.group()
def cluster() -> None:
    """Start, inspect and change a cluster."""
    # An exception, unlike the default action, stops the processes that an interrupted command has started.
    for signal_number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(signal_number, lambda number, _: sys.exit(128 + number))
    logging.getLogger("draftmark.coordinator").setLevel(logging.ERROR)


@cluster.command("up")
@_directory_option
@click.option("--nodes", type=int, help="Number of nodes in a new cluster.  [default: 3]")
@click.option("--gateways", type=int, help="Number of gateways in a new cluster.  [default: 3 per 4 cores, up to 24]")
@click.option("--hosts", type=int, help="Number of simulated servers in a new cluster.  [default: 1]")
@click.option("--coordinator", type=click.Choice(["embedded", "etcd"]), help="[default: embedded]")
@_settings_option
@click.option("--wait/--no-wait", default=True, help="Wait until the cluster answers queries.")
def start_cluster(
    directory: Path,
    nodes: int | None,
    gateways: int | None,
    hosts: int | None,
    coordinator: CoordinatorKind | None,
    changes: dict[str, str],
    wait: bool,
) -> None:
    """Start a cluster on this host, or the stopped processes of the one in --directory."""
    node_count = 3 if nodes is None else nodes
    gateway_count = min(max(3 * count_usable_cores() // 4, 1), 24) if gateways is None else gateways
    host_count = 1 if hosts is None else hosts
    cluster_file = local.start_cluster(
        directory, node_count, gateway_count, coordinator or "embedded", changes, wait, host_count
    )
    layout = ClusterDirectory(directory).read_layout()
    for option, requested, actual in (
        ("--nodes", nodes, len(layout.nodes)),
        ("--gateways", gateways, len(layout.gateways)),
        ("--hosts", hosts, layout.host_count),
        ("--coordinator", coordinator, layout.coordinator),
    ):
        if requested not in (None, actual):
            click.echo(f"Warning: the existing cluster keeps {option} {actual}, not {requested}.", err=True)
    click.echo(f"The cluster is up, with {len(layout.nodes)} node(s) and the {layout.coordinator} coordinator.")
    for gateway in cluster_file.gateways:
        click.echo(f"{gateway.gateway_id}: {gateway.http_url}")
    click.echo(f"The token and the PostgreSQL URLs are in {directory / 'cluster.json'}.")


@cluster.command("down")
@_directory_option
def stop_cluster(directory: Path) -> None:
    """Stop every process of a local cluster. Its data is kept."""
    local.stop_cluster(directory)
    click.echo("The cluster is stopped.")


@cluster.command("status")
@_add_cluster_options
@click.option("--json", "is_json", is_flag=True, help="Print JSON.")
def show_status(config: ProcessConfig, directory: Path | None, is_json: bool) -> None:
    """Show the health of the processes and shards."""
    status = asyncio.run(collect_local_status(ClusterDirectory(directory)) if directory else collect_status(config))
    if is_json:
        _print_json(status)
    else:
        _print_status(status)


@cluster.command("restart-node")
@_directory_option
@click.argument("node_id")
def restart_node(directory: Path, node_id: str) -> None:
    """Start a node (or gateway, or coordinator) of a local cluster again, stopping it first if it runs."""
    local.restart_node(directory, node_id)
    click.echo(f"{node_id} is up.")


@cluster.command("add-node")
@_directory_option
@click.option("--count", type=click.IntRange(1), default=1, help="Number of nodes to add.")
def add_nodes(directory: Path, count: int) -> None:
    """Add nodes to a local cluster. On other hosts, `draftmark node` joins by itself."""
    click.echo(f"Added {', '.join(local.add_nodes(directory, count))}. Replicas move in the background.")


@cluster.command("drain-node")
@_add_cluster_options
@click.argument("node_id")
@click.option("--cancel", is_flag=True, help="Let the node hold replicas again.")
def drain_node(config: ProcessConfig, directory: Path | None, node_id: str, cancel: bool) -> None:
    """Move every replica off a node. The drain continues if this command is interrupted."""
    if cancel:
        _run_with_context(config, lambda context: admin.set_draining(context, node_id, False))
    else:
        _run_with_context(config, lambda context: admin.drain_node(context, node_id, _create_reporter(node_id)))
    click.echo(f"{node_id} accepts replicas." if cancel else f"{node_id} is drained.")


@cluster.command("remove-node")
@_add_cluster_options
@click.argument("node_id")
def remove_node(config: ProcessConfig, directory: Path | None, node_id: str) -> None:
    """Drain a node and remove it from the cluster. A local cluster's node is also stopped."""
    if directory:
        local.remove_node(directory, node_id, _create_reporter(node_id))
    else:
        _run_with_context(config, lambda context: admin.drain_node(context, node_id, _create_reporter(node_id)))
        _run_with_context(config, lambda context: admin.unregister_node(context, node_id))
    click.echo(f"{node_id} is removed. Its data directory can be deleted once it is stopped.")


@cluster.command("recover-shard")
@_add_cluster_options
@click.argument("shard_id", type=int)
@click.option("--from-node", required=True, help="The replica whose data becomes the shard's data.")
@click.option("--accept-data-loss", is_flag=True, help="Confirm that rows missing on that replica are lost.")
@click.option("--accept-deleted-rows", is_flag=True, help="Accept a copy that is too old to be told of every deletion.")
def recover_shard(
    config: ProcessConfig,
    directory: Path | None,
    shard_id: int,
    from_node: str,
    accept_data_loss: bool,
    accept_deleted_rows: bool,
) -> None:
    """Restart a shard that has permanently lost its quorum from one remaining replica."""
    if not accept_data_loss:
        _, copies = _run_with_context(config, lambda context: shard_recovery.fetch_copies(context, shard_id))
        click.echo(f"Reachable replicas of shard {shard_id} (the highest epoch, then index, is the most recent):")
        for node_id, copy in copies.items():
            is_intact = not copy.has_damaged_file and (copy.vote.is_intact if copy.vote else copy.last.log_index > 0)
            condition = "intact" if is_intact else "not intact"
            click.echo(f"{node_id}: epoch {copy.last.epoch}, index {copy.last.log_index}, {condition}")
        raise click.UsageError(f"acknowledged rows that {from_node} lacks will be lost; pass --accept-data-loss")
    _run_with_context(
        config, lambda context: shard_recovery.recover_shard(context, shard_id, from_node, accept_deleted_rows)
    )
    click.echo(f"Shard {shard_id} is recovering from {from_node}.")


@cluster.command("accept-duplicates")
@_add_cluster_options
def accept_duplicates(config: ProcessConfig, directory: Path | None) -> None:
    """Resume the inserts that are refused because recover-shard may have lost their idempotency keys.

    The retry of a batch from before the recovery can then store its surviving rows twice.
    """
    names = _run_with_context(config, lambda context: lost_keys.accept_duplicates(context.topology))
    click.echo(f"Inserts resume for {', '.join(map(repr, names))}." if names else "No table refuses unknown keys.")


@cluster.command("rebuild-coordinator")
@_add_cluster_options
@click.option(
    "--timeout", "timeout_s", type=click.FloatRange(0), default=60, show_default=True, help="Seconds to wait for nodes."
)
@click.option("--accept-data-loss", is_flag=True, help="Proceed even if missing nodes may hold the only recent copies.")
@click.option(
    "--min-watermark", metavar="TIME", help="The latest time that the missing nodes' clocks can have shown, or `now`."
)
@click.option("--accept-unverified-copy", is_flag=True, help="Use a copy that version 0.3.0 wrote without a checksum.")
def rebuild_coordinator(
    config: ProcessConfig,
    directory: Path | None,
    timeout_s: float,
    accept_data_loss: bool,
    min_watermark: str | None,
    accept_unverified_copy: bool,
) -> None:
    """Fill a coordinator that has lost its data from the nodes' disks."""
    min_tick: rebuild.MinTick | None = None
    if min_watermark == "now" or (directory and min_watermark is None):  # A local cluster has this host's clock.
        min_tick = "now"
    elif min_watermark is not None:
        min_tick = parse_watermark(min_watermark)

    def report_progress(node_count: int) -> None:
        click.echo(f"{node_count} node(s) have answered.")

    async def run_rebuild(context: ProcessContext, node_count: int | None = None) -> None:
        plan = await rebuild.rebuild_coordinator(
            context, timeout_s, accept_data_loss, report_progress, node_count, min_tick, accept_unverified_copy
        )
        click.echo(f"The coordinator is rebuilt, with {len(plan.values)} records.")
        if plan.missing_node_ids and not directory:
            node_ids = rebuild.format_node_ids(plan.missing_node_ids)
            click.echo(f"{node_ids} did not answer, or had a damaged copy, which a running node replaces by itself.")
            click.echo("Start those that are stopped, on an empty directory if the data is lost. Their shards wait.")

    if directory:
        local.rebuild_local_coordinator(directory, run_rebuild)
    else:
        _run_with_context(config, run_rebuild)


@cluster.command("finalize-upgrade")
@_add_cluster_options
def finalize_upgrade(config: ProcessConfig, directory: Path | None) -> None:
    """End a rolling upgrade, once every node and gateway runs this version. It cannot be rolled back afterwards."""
    is_changed = _run_with_context(config, upgrade.finalize_upgrade)
    click.echo(f"The cluster {'now' if is_changed else 'already'} has format version {FORMAT_VERSION}.")


@cluster.command("settings")
@_add_cluster_options
@_settings_option
def change_settings(config: ProcessConfig, directory: Path | None, changes: dict[str, str]) -> None:
    """Show or change the cluster-wide settings."""
    _print_json(_run_with_context(config, lambda context: admin.update_settings(context, changes)))


@cluster.command("create-credentials")
@click.option("--output-directory", type=DIRECTORY, required=True, help="Existing secrets and the CA are kept.")
@click.argument("hosts", nargs=-1)
def create_credentials(output_directory: Path, hosts: tuple[str, ...]) -> None:
    """Create the cluster secret, the admin token, and a TLS directory for each of HOSTS.

    Give a host with several names or addresses as one argument, separated by commas.
    """
    output_directory.mkdir(0o700, parents=True, exist_ok=True)
    create_secret_file(output_directory / "secret")
    create_secret_file(output_directory / "token")
    for host in hosts:
        names = host.split(",")
        if not all(re.fullmatch(r"[\w:*][\w.:-]*", name, re.ASCII) for name in names):
            raise click.BadParameter(f"{host!r} is not a list of host names or IP addresses", param_hint="HOSTS")
        issue_certificate(output_directory / "ca", output_directory / "hosts" / names[0], names)
    click.echo(f"The credentials are in {output_directory}.")


def _run_with_context(config: ProcessConfig, operation: Callable[[ProcessContext], Awaitable[ResultT]]) -> ResultT:
    async def run_operation() -> ResultT:
        async with admin.open_admin_context(config) as context:
            return await operation(context)

    return asyncio.run(run_operation())


def _create_reporter(node_id: str) -> Callable[[int], None]:
    counts: list[int] = []

    def report_progress(replica_count: int) -> None:
        if counts[-1:] != [replica_count]:
            counts.append(replica_count)
            click.echo(f"{node_id}: {replica_count} of {max(counts)} replicas left to move")

    return report_progress


def _print_json(value: object) -> None:
    click.echo(msgspec.json.format(msgspec.json.encode(value)).decode())


def _print_status(status: ClusterStatus) -> None:
    table = Table("Process", "State", "PID", "Address", "Replicas", "Primaries", box=None, pad_edge=False)
    for process in status.coordinators + status.gateways:
        table.add_row(process.name, process.state, str(process.pid or ""), process.address)
    for node in status.nodes:
        state = f"{node.state}, draining" if node.is_draining else node.state
        counts = ("" if count is None else str(count) for count in (node.replica_count, node.primary_count))
        table.add_row(node.node_id, state, str(node.pid or ""), node.address, *counts)
    Console(markup=False).print(table)
    summary = status.coordinator_error or (
        f"{status.shard_count} shards, {status.under_replicated_shard_count} under-replicated, "
        f"{status.moving_shard_count} moving; the controller is {status.controller or 'not elected'}"
    )
    click.echo(f"\n{'Healthy' if status.is_healthy else 'Unhealthy'}: {summary}.")
    if upgraded_count := sum((node.format_version or 0) > (status.format_version or 0) for node in status.nodes):
        click.echo(f"{upgraded_count} of {len(status.nodes)} nodes run a later version; see `finalize-upgrade`.")
    for message in dict.fromkeys(problem.message for problem in status.problems):
        click.echo(f"- {message}")
