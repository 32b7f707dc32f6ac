"""`draftmark backup` and `draftmark restore`."""

import asyncio
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import timedelta
from pathlib import Path

import click
from msgspec.structs import replace
from rich.console import Console
from rich.progress import Progress, TextColumn

from draftmark.backup.export import BackupWriter
from draftmark.backup.index import BackupIndex
from draftmark.backup.restore import BackupRestorer, open_backup
from draftmark.backup.retries import ReportProgress
from draftmark.catalog.ticks import format_watermark
from draftmark.cli.options import DIRECTORY, add_connection_options
from draftmark.cli.terminal import escape_unprintable
from draftmark.cluster.admin import open_admin_context
from draftmark.process.config import ProcessConfig
from draftmark.storage.backup_location import BackupLocation

_DIRECTORY_OPTION = click.option("--directory", type=DIRECTORY, help="The directory of a local cluster.")


@click.command()
@_DIRECTORY_OPTION
@add_connection_options
@click.argument("destination")
def backup(config: ProcessConfig, directory: Path | None, destination: str) -> None:
    """Write every table up to one watermark as Parquet, with the schemas and users.

    DESTINATION is an s3:// URL, or a directory that every node shares with this host. Running the command again
    resumes or updates the backup there, and writes only the rows that it lacks.
    """
    location = BackupLocation.from_text(destination)

    async def write_backup() -> None:
        async with open_admin_context(config) as context:
            with _show_progress("Backing up") as report_progress:
                writer = BackupWriter(context, location, report_progress)
                index = await writer.write_backup()
        for notice in writer.notices:
            click.echo(escape_unprintable(notice), err=True)
        for name in writer.restoring_names:
            click.echo(escape_unprintable(f'table "{name}" is omitted, because its restore is unfinished'), err=True)
        if count := writer.abandoned_batch_count:
            click.echo(
                f"{count:,} batches may be in the backup in part; a restored table refuses their retries", err=True
            )
        written = f"wrote {writer.written_row_count:,} rows in {writer.written_bytes / 1e6:,.1f} MB"
        click.echo(f"Backed up {_describe_backup(index)}; {written}")

    asyncio.run(write_backup())


@click.command()
@_DIRECTORY_OPTION
@add_connection_options
@click.option("--table", "table_names", multiple=True, metavar="NAME", help="Restore only this table, and no user.")
@click.option("--accept-unverified-index", is_flag=True, help="Confirm the printed settings of a 0.3.0 backup.")
@click.argument("source")
def restore(
    config: ProcessConfig,
    directory: Path | None,
    table_names: tuple[str, ...],
    accept_unverified_index: bool,
    source: str,
) -> None:
    """Restore the backup at SOURCE into a running cluster of any size.

    No existing table or user is changed. Running the command again resumes it, and stores no row twice.
    """
    location = BackupLocation.from_text(source)
    index = open_backup(location, table_names)
    if index.format_version == 1:
        _confirm_index(index, accept_unverified_index)

    async def restore_backup() -> None:
        async with open_admin_context(config) as context:
            restorer = BackupRestorer(context, location, index)
            try:
                with _show_progress("Restoring") as report_progress:
                    tables = await restorer.restore_backup(report_progress)
            finally:  # A failed run may have finished tables whose overdue rows are about to expire.
                for notice in restorer.notices:
                    click.echo(escape_unprintable(notice), err=True)
        click.echo(f"Restored {_describe_backup(replace(index, tables=tables))}")

    asyncio.run(restore_backup())


def _confirm_index(index: BackupIndex, is_accepted: bool) -> None:
    """Print what no checksum or other file covers. Refuse if a damaged value could lose or duplicate rows."""
    lines = ["The index of this backup has no checksum. It has:"]
    for table in index.tables:
        schema = table.schema
        retention = (
            f"the retention {timedelta(microseconds=schema.retention_us)}" if schema.retention_us else "no retention"
        )
        lines.append(f'  table "{schema.name}", with {retention}')
        if schema.truncated_tick:
            lines.append(f"    last truncated at {format_watermark(schema.truncated_tick)}")
        lines += (f"    stream {name} at offset {each.start_offset}" for name, each in table.streams.items())
    lines += (f'  user "{user.name}", with the role {user.role}' for user in index.users)
    for line in lines:
        click.echo(escape_unprintable(line), err=True)
    has_risk = any(each.streams or each.schema.retention_us or each.schema.truncated_tick for each in index.tables)
    if has_risk and not is_accepted:
        raise click.ClickException(
            "a damaged retention, truncation time or offset would lose or duplicate rows; check those above, and pass "
            "--accept-unverified-index"
        )


def _describe_backup(index: BackupIndex) -> str:
    counts = {"table": len(index.tables), "row": index.row_count, "user": len(index.users)}
    parts = [f"{count:,} {noun}{'' if count == 1 else 's'}" for noun, count in counts.items()]
    return f"{', '.join(parts)} at watermark {index.watermark}"


@contextmanager
def _show_progress(description: str) -> Iterator[ReportProgress]:
    console = Console(stderr=True)
    columns = (*Progress.get_default_columns(), TextColumn("{task.completed:,} rows"))
    with Progress(*columns, console=console, transient=True, disable=not console.is_terminal) as progress:
        task = progress.add_task(description, total=None)
        yield lambda completed, total: progress.update(task, completed=completed, total=total)
