"""The options with which `sql` and `load` reach a cluster."""

from collections.abc import Callable
from functools import wraps
from pathlib import Path
from typing import Any

import click

from draftmark.client import connect
from draftmark.cluster import read_cluster_file


def pass_client(command: Callable[..., None]) -> Callable[..., None]:
    """Add the connection options, and call `command` with a client as its first argument."""

    @click.option("--directory", type=click.Path(path_type=Path), help="The directory of a local cluster.")
    @click.option("--url", "urls", multiple=True, help="A gateway; repeat for failover. Needs DRAFTMARK_TOKEN.")
    @click.option("--ca-file", type=click.Path(exists=True), help="The CA certificate of an https URL.")
    @wraps(command)
    def run_command(directory: Path | None, urls: tuple[str, ...], ca_file: str | None, **options: Any) -> None:
        if (directory is None) == (not urls):
            raise click.UsageError("pass either --directory or --url")
        token = None
        if directory is not None:
            cluster = read_cluster_file(directory)
            urls, token = tuple(gateway.http_url for gateway in cluster.gateways), cluster.token
        with connect(urls, token, ca_file=ca_file) as client:
            command(client, **options)

    return run_command
