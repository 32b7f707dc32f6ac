"""The options that the `draftmark bench` commands share."""

import math
import os
from collections.abc import Callable
from functools import wraps
from pathlib import Path
from typing import Any

import click
import msgspec

from draftmark.bench.datasets import GENERATORS, DatasetSpec
from draftmark.bench.query_mix import QUERY_MIXES
from draftmark.bench.report import print_report
from draftmark.bench.target import Target
from draftmark.cluster import read_cluster_file

Report = dict[str, Any]
Command = Callable[..., Any]

POSITIVE_INTEGER = click.IntRange(min=1)
POSITIVE_FLOAT = click.FloatRange(min=0, min_open=True)


class Count(click.ParamType):
    """An integer that may be written as 2e7."""

    name = "count"

    def __init__(self, minimum: int) -> None:
        self._minimum = minimum

    def convert(self, value: Any, param: click.Parameter | None, ctx: click.Context | None) -> int:
        number = click.FLOAT.convert(value, param, ctx)
        if not (math.isfinite(number) and number.is_integer() and number >= self._minimum):
            self.fail(f"{value!r} is not an integer of at least {self._minimum}", param, ctx)
        return int(number)


def combine_options(*decorators: Callable[[Command], Command]) -> Callable[[Command], Command]:
    def apply_options(command: Command) -> Command:
        for decorator in reversed(decorators):
            command = decorator(command)
        return command

    return apply_options


add_query_options = combine_options(
    click.option("--mix", "mixes", type=click.Choice(list(QUERY_MIXES)), multiple=True, default=["standard"]),
    click.option("--queries", "query_count", type=POSITIVE_INTEGER, default=200, help="Per mix and seed."),
    click.option("--threads", "thread_count", type=POSITIVE_INTEGER, default=os.cpu_count()),
)


def pass_datasets(allows_several_seeds: bool) -> Callable[[Command], Command]:
    """Add the data set options, and pass `datasets`, one per seed, or a single `dataset`."""

    def decorate_command(command: Command) -> Command:
        @click.option("--generator", type=click.Choice(list(GENERATORS)), default="freight")
        @click.option("--rows", type=Count(1000), default="2e7", help="The size of the whole data set.")
        @click.option("--seed", "seeds", type=click.IntRange(0, 2**31), multiple=True, default=[1])
        @click.option("--placement", type=click.Choice(["key", "arrival"]), default="key")
        @wraps(command)
        def run_command(generator: str, rows: int, seeds: tuple[int, ...], placement: Any, **options: Any) -> Any:
            datasets = [DatasetSpec(generator, seed, rows, placement) for seed in seeds]
            if allows_several_seeds:
                return command(datasets=datasets, **options)
            if len(datasets) > 1:
                raise click.UsageError("this command takes one --seed")
            return command(dataset=datasets[0], **options)

        return run_command

    return decorate_command


def pass_target(is_required: bool) -> Callable[[Command], Command]:
    """Add the connection options, and pass `target`, which is None without them."""

    def decorate_command(command: Command) -> Command:
        @click.option("--directory", type=click.Path(path_type=Path), help="The directory of a local cluster.")
        @click.option("--url", "urls", multiple=True, help="A gateway; repeat for several. Needs DRAFTMARK_TOKEN.")
        @click.option("--ca-file", type=click.Path(exists=True), help="The CA certificate of an https URL.")
        @wraps(command)
        def run_command(directory: Path | None, urls: tuple[str, ...], ca_file: str | None, **options: Any) -> Any:
            if (directory and urls) or (is_required and not directory and not urls):
                raise click.UsageError("pass either --directory or --url")
            target = None
            if directory:
                cluster = read_cluster_file(directory)
                target = Target(tuple(item.http_url for item in cluster.gateways), cluster.token, ca_file, directory)
            elif urls:
                target = Target(tuple(url.rstrip("/") for url in urls), os.environ.get("DRAFTMARK_TOKEN", ""), ca_file)
            if target:
                with target.connect_client() as client:
                    client.get_status()  # Reports a wrong URL or token before any worker starts.
            return command(target=target, **options)

        return run_command

    return decorate_command


def output_report(command: Callable[..., Report]) -> Command:
    """Print the command's report, and exit with status 1 if it has a false `is_verified`."""

    @click.option("--json", "json_path", metavar="FILE", help="Also write JSON here; - prints only JSON.")
    @wraps(command)
    def run_command(json_path: str | None, **options: Any) -> None:
        if json_path and not Path(json_path).parent.is_dir():
            raise click.UsageError(f"the directory of --json {json_path} does not exist")
        report = command(**options)
        if json_path != "-":
            print_report(report)
        if json_path:
            with click.open_file(json_path, "wb") as file:
                file.write(msgspec.json.format(msgspec.json.encode(report)) + b"\n")
        if report.get("is_verified") is False:
            raise click.exceptions.Exit(1)

    return run_command
