"""`draftmark bench suite`: coverage and accuracy on every benchmark table."""

import fnmatch
import os
import tempfile
from pathlib import Path
from typing import Any, get_args

import click

from draftmark.bench.attack_tables import ATTACK_TABLES
from draftmark.bench.datasets import GENERATORS, SHIPMENT_GROUP_COLUMNS, DatasetSpec
from draftmark.bench.offline_models import ModelState, StateName
from draftmark.bench.own_queries import OWN_MIX
from draftmark.bench.query_mix import QUERY_MIXES
from draftmark.bench.suite import run_suite
from draftmark.bench.suite_job import SuiteSettings
from draftmark.bench.suite_report import DETAIL_SECTIONS
from draftmark.bench.target import Target
from draftmark.bench.truth import DEFAULT_CACHE_DIRECTORY
from draftmark.cli.bench_options import POSITIVE_INTEGER, Count, Report, output_report, pass_target

_WIDE_TABLES = ("wide", "ad_bids", "cdn_requests", "mobile_usage", *SHIPMENT_GROUP_COLUMNS)
_WIDE_ROW_SHARE = 0.4
_MAX_ATTACK_ROW_COUNT = 2_000_000


def _match_tables(context: click.Context, parameter: click.Parameter, patterns: tuple[str, ...]) -> list[str]:
    for pattern in patterns:
        if not fnmatch.filter(GENERATORS, pattern):
            raise click.BadParameter(f"{pattern!r} matches none of {', '.join(GENERATORS)}")
    return [name for name in GENERATORS if any(fnmatch.fnmatch(name, pattern) for pattern in patterns)]


@click.command("suite")
@click.option("--table", "tables", multiple=True, default=["*"], callback=_match_tables, help="A name or a glob.")
@click.option("--rows", "row_count", type=Count(10_000), default="5e7")
@click.option("--wide-rows", "wide_row_count", type=Count(10_000), help="Of the wide tables. [default: 40% of --rows]")
@click.option("--attack-rows", "attack_row_count", type=Count(10_000), help="[default: --rows, at most 2e6]")
@click.option("--seed", "seeds", type=click.IntRange(0, 2**31), multiple=True, default=[1, 2, 3])
@click.option(
    "--state", "states", type=click.Choice(get_args(StateName)), multiple=True, default=["streaming", "settled"]
)
@click.option("--mix", "mixes", type=click.Choice([*QUERY_MIXES, OWN_MIX]), multiple=True, default=SuiteSettings.mixes)
@click.option("--class", "class_names", multiple=True, help="Skip the queries of other classes.")
@click.option(
    "--queries",
    "query_count",
    type=POSITIVE_INTEGER,
    default=SuiteSettings.query_count,
    help="Per mix and seed; stress has three times as many.",
)
@click.option("--placement", type=click.Choice(["key", "arrival"]), default="key", help="With a cluster only.")
@click.option("--hosts", "host_count", type=click.IntRange(1, 2**16), default=32, help="Simulated, without a cluster.")
@click.option("--processes", "process_count", type=POSITIVE_INTEGER, default=max(1, (os.cpu_count() or 1) // 4))
@click.option("--threads", "thread_count", type=POSITIVE_INTEGER, default=1, help="Per process.")
@click.option("--truth-cache", type=click.Path(path_type=Path), default=DEFAULT_CACHE_DIRECTORY)
@click.option(
    "--cells", "output_directory", type=click.Path(file_okay=False, path_type=Path), help="Keep scored cells."
)
@click.option("--details", "has_details", is_flag=True, help="Also report every class and size band.")
@output_report
@pass_target(is_required=False)
def measure_suite(
    target: Target | None,
    tables: list[str],
    row_count: int,
    wide_row_count: int | None,
    attack_row_count: int | None,
    seeds: tuple[int, ...],
    states: tuple[StateName, ...],
    placement: Any,
    host_count: int,
    process_count: int,
    output_directory: Path | None,
    has_details: bool,
    **options: Any,
) -> Report:
    """Score `model` answers on every benchmark table against DuckDB. Exits with status 1 unless coverage holds.

    Without a cluster, generated rows stream through the model code and are not stored. With one, each table is
    created, queried while its rows arrive and again after OPTIMIZE TABLE, and dropped.
    """
    if target and {*states} - {"streaming", "settled"}:
        raise click.UsageError("with a cluster, --state must be streaming or settled")
    row_counts = dict.fromkeys(_WIDE_TABLES, wide_row_count or int(_WIDE_ROW_SHARE * row_count))
    row_counts |= dict.fromkeys(ATTACK_TABLES, attack_row_count or min(row_count, _MAX_ATTACK_ROW_COUNT))
    datasets = [
        DatasetSpec(name, seed, row_counts.get(name, row_count), placement)
        for name in tables
        for seed in sorted({*seeds})
    ]
    model_states = tuple(ModelState(name, host_count) for name in dict.fromkeys(states))
    with tempfile.TemporaryDirectory() as temporary_directory:
        output_directory = output_directory or Path(temporary_directory)
        output_directory.mkdir(parents=True, exist_ok=True)
        report = run_suite(datasets, SuiteSettings(model_states, **options), target, output_directory, process_count)
    return {name: value for name, value in report.items() if has_details or name not in DETAIL_SECTIONS}
