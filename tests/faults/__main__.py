"""`python -m tests.faults --help`"""

import asyncio
import contextlib
import random
import sys
from dataclasses import replace
from pathlib import Path

import click

from tests.faults.backup_run import run_backup_test
from tests.faults.dataset import Dataset
from tests.faults.history import HistoryWriter, read_history
from tests.faults.report import Report, build_report
from tests.faults.run import RunOptions, run_fault_test
from tests.faults.scenarios import SCENARIOS
from tests.faults.transport import GatewayAddress, open_transport
from tests.faults.workload import CHANGING_LOAD, LIGHT_LOAD, Workload
from tests.faults.write_run import FAULTS, run_write_test

_PATH = click.Path(path_type=Path)
_EXISTING_FILE = click.Path(exists=True, dir_okay=False, path_type=Path)
_output_option = click.option("--output-directory", type=_PATH, required=True, help="Must not exist.")
_seed_option = click.option("--seed", type=click.IntRange(0), default=1)
_row_count_option = click.option("--mean-row-count", type=click.IntRange(1), default=1500, help="Rows per batch.")


@click.group()
def main() -> None:
    """Record what clients see while a cluster fails, and check it against the promises."""


@main.command("run")
@_output_option
@_seed_option
@_row_count_option
@click.option("--nodes", "node_count", type=click.IntRange(3), default=5)
@click.option("--hosts", "host_count", type=click.IntRange(1), default=1, help="Simulated servers.")
@click.option("--coordinator", type=click.Choice(["etcd", "embedded"]), default="etcd")
@click.option("--scenario", "scenarios", type=click.Choice(list(SCENARIOS)), multiple=True, help="Default: all.")
@click.option("--light-load", "is_light_load", is_flag=True, help="A quarter of the load, without deletions.")
def run_scenarios(
    output_directory: Path, seed: int, scenarios: tuple[str, ...], is_light_load: bool, **options: object
) -> None:
    """Start a local cluster, inject faults under load and check the history."""
    output_directory.mkdir(parents=True)
    scenarios = scenarios or tuple(random.Random(seed).sample(list(SCENARIOS), len(SCENARIOS)))
    load = LIGHT_LOAD if is_light_load else CHANGING_LOAD
    _exit_with_report(run_fault_test(output_directory, RunOptions(seed, scenarios, load=load, **options)))


@main.command("backup")
@_output_option
@_seed_option
def check_backups(output_directory: Path, seed: int) -> None:
    """Back up a changing cluster and restore it into a smaller one, repeatedly and with faults in both."""
    output_directory.mkdir(parents=True)
    violation_count = asyncio.run(run_backup_test(output_directory.resolve(), seed))
    click.echo("FAILED" if violation_count else "PASSED")
    sys.exit(bool(violation_count))


@main.command("writes")
@_output_option
@_seed_option
@click.option("--repetitions", "repetition_count", type=click.IntRange(1), default=3, help="Of each fault.")
def check_writes(output_directory: Path, seed: int, repetition_count: int) -> None:
    """Interrupt, retry and override statements and transactions over both protocols, under faults."""
    output_directory.mkdir(parents=True)
    violations, outcome_counts = asyncio.run(run_write_test(output_directory, seed, FAULTS * repetition_count))
    for scenario, messages in violations.items():
        click.echo("\n".join(f"{scenario}: {message}" for message in messages))
    click.echo(f"{'FAILED' if violations else 'PASSED'}: {dict(outcome_counts)}")
    sys.exit(bool(violations))


@main.command("plant")
@_output_option
@_seed_option
@click.argument("names", nargs=-1)
def run_planted_bugs(output_directory: Path, seed: int, names: tuple[str, ...]) -> None:
    """Run with each named bug, or with all in turn. Fail unless each violates a safety rule."""
    from tests.faults.planted_bugs import PLANTED_BUGS  # The other commands must not import the product.

    if not set(names) <= PLANTED_BUGS.keys():
        raise click.BadParameter(f"expected names from {', '.join(PLANTED_BUGS)}")
    missed_names = []
    for name in names or PLANTED_BUGS:
        (output_directory / name).mkdir(parents=True)
        options = RunOptions(seed, PLANTED_BUGS[name].scenarios, PLANTED_BUGS[name].node_count)
        report = run_fault_test(output_directory / name, replace(options, planted_bug=name))
        rules = sorted(report.violations.keys() - {"progress", "unexpected_error", "coverage"})
        click.echo(f"{report.text}\n{name}: {'caught by ' + ', '.join(rules) if rules else 'MISSED'}\n")
        missed_names += [] if rules else [name]
    sys.exit(bool(missed_names))


@main.command("record")
@_seed_option
@_row_count_option
@click.option(
    "--gateway",
    "gateways",
    type=(str, int),
    metavar="HTTP_URL POSTGRES_PORT",
    multiple=True,
    required=True,
    help="A gateway of a cluster without the test's tables and users.",
)
@click.option("--token-file", type=_EXISTING_FILE, required=True)
@click.option("--ca-file", type=_EXISTING_FILE)
@click.option("--stop-file", type=_PATH, required=True, help="The load ends once this file exists.")
@click.argument("history_path", type=_PATH)
def record_history(
    seed: int,
    mean_row_count: int,
    gateways: tuple[tuple[str, int], ...],
    token_file: Path,
    ca_file: Path | None,
    stop_file: Path,
    history_path: Path,
) -> None:
    """Apply load to a running cluster, while something else injects the faults."""

    async def wait_for_stop_file() -> None:
        while not stop_file.exists():
            await asyncio.sleep(0.5)

    async def apply_load(history: HistoryWriter) -> None:
        token, dataset = token_file.read_text().strip(), Dataset(seed, mean_row_count)
        async with open_transport([GatewayAddress(*gateway) for gateway in gateways], ca_file) as transport:
            await Workload(transport, token, dataset, history, CHANGING_LOAD).run_during(wait_for_stop_file)

    with contextlib.closing(HistoryWriter(history_path)) as history:
        asyncio.run(apply_load(history))


@main.command("check")
@click.argument("paths", type=_EXISTING_FILE, nargs=-1, required=True)
def check_history(paths: tuple[Path, ...]) -> None:
    """Check a recorded history. Further files may list the faults."""
    _exit_with_report(build_report(read_history(*paths)))


def _exit_with_report(report: Report) -> None:
    click.echo(report.text)
    sys.exit(bool(report.violations))


main()
