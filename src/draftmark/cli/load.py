"""`draftmark load`: validates files whole, then stores them under idempotency keys derived from their contents."""

import codecs
import os
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import click
import pyarrow as pa
import xxhash
from rich.console import Console
from rich.progress import BarColumn, Progress, TextColumn, TimeElapsedColumn

from draftmark.cli.connection import pass_client
from draftmark.client import Client
from draftmark.client.connection import DEFAULT_PARALLELISM
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.ingest.decoding.files import InputFile
from draftmark.ingest.decoding.inference import infer_schema
from draftmark.ingest.decoding.notation import Notation
from draftmark.schema import TableSchema

# Part of every idempotency key. Increase it whenever a file is cut into different batches than before.
_BATCHING_VERSION = 1
_VISIBILITY_TIMEOUT_S = 300


@dataclass(frozen=True)
class _ValidatedFile:
    file: InputFile
    row_count: int
    idempotency_key: str
    file_version: tuple[int, int]


@click.command()
@pass_client
@click.option("--create", is_flag=True, help="Infer and create the table if it does not exist.")
@click.option("--decimal", type=click.Choice(["point", "comma"]), help="The decimal mark, if the file is ambiguous.")
@click.option("--date-order", type=click.Choice(["dmy", "mdy"]), help="The order in dates such as 01/02/2027.")
@click.option("--null", help="A CSV field that means NULL, such as NA. An empty field always does.")
@click.option("--empty-rows", type=click.Choice(["skip", "keep"]), help="For a table without a time column.")
@click.option("--encoding", default="utf-8", show_default=True)
@click.option("--load-id", default="", help="Any new value stores a file again that was already loaded.")
@click.option("--parallelism", type=click.IntRange(1, 64), default=DEFAULT_PARALLELISM, show_default=True)
@click.argument("table_name", metavar="TABLE")
@click.argument(
    "paths", metavar="FILE...", nargs=-1, required=True, type=click.Path(True, dir_okay=False, path_type=Path)
)
def load(
    client: Client,
    create: bool,
    load_id: str,
    parallelism: int,
    table_name: str,
    paths: tuple[Path, ...],
    **notation: Any,
) -> None:
    """Load Parquet, CSV or NDJSON files into TABLE, and wait until their rows are visible.

    Nothing is stored unless every row is valid. Running the same command again within 24 hours resumes it, and stores
    no row twice.
    """
    try:
        notation["encoding"] = codecs.lookup(notation["encoding"]).name
    except LookupError as error:
        raise click.BadParameter(str(error), param_hint="--encoding") from None
    files = []
    for path in {path.resolve(): path for path in paths}.values():
        with _name_file_in_errors(path):
            if not path.is_file():
                raise DraftmarkError(ErrorCode.INVALID_REQUEST, "not a regular file; it must be readable twice")
            files.append(InputFile(path, Notation(**notation)))
    started_s = time.monotonic()
    with _create_progress_bar() as progress:
        schema = _find_table(client, table_name, create) or infer_schema(table_name.lower(), _read_all_blocks(files))
        validated_files = [_validate_file(file, schema, load_id, progress) for file in files]
        if not schema.table_id:
            statement = _format_create_table(schema)
            client.query(statement)
            click.echo(statement)
        row_count = sum(item.row_count for item in validated_files)
        progress.add_task("Loading", total=row_count)
        for item in validated_files:
            if item.row_count:
                with _name_file_in_errors(item.file.path):
                    batches = _read_batches(item, schema, progress)
                    client.insert_batches(schema.name, batches, item.idempotency_key, parallelism)
        progress.update(progress.task_ids[-1], description="Waiting until the rows are visible")
        watermark = _wait_until_visible(client, schema)
    elapsed_s = time.monotonic() - started_s
    click.echo(f"Loaded {row_count:,} rows into {schema.name} in {elapsed_s:.1f} s; visible at watermark {watermark}")


def _create_progress_bar() -> Progress:
    console = Console(stderr=True)
    columns = (
        TextColumn("{task.description}", markup=False),
        BarColumn(),
        "{task.completed:,} rows",
        TimeElapsedColumn(),
    )
    return Progress(*columns, console=console, transient=True, disable=not console.is_terminal)


@contextmanager
def _name_file_in_errors(path: Path) -> Iterator[None]:
    try:
        yield
    except DraftmarkError as error:
        advice = "; run the same command again to resume" if error.retryable else ""
        raise DraftmarkError(error.code, f"{path}: {error}{advice}") from None
    except OSError as error:
        raise click.FileError(str(path), error.strerror) from None


def _find_table(client: Client, table_name: str, may_be_absent: bool) -> TableSchema | None:
    """Try the name as given, then in lower case, as SQL reads a name without quotes."""
    try:
        return client.get_table(table_name)
    except DraftmarkError as error:
        if error.code is not ErrorCode.UNKNOWN_TABLE:
            raise
        if table_name != table_name.lower():
            return _find_table(client, table_name.lower(), may_be_absent)
        if not may_be_absent:
            raise DraftmarkError(error.code, f"{error}; pass --create to infer it from the files") from None
        return None


def _read_all_blocks(files: list[InputFile]) -> Iterator[tuple[pa.Table, bool]]:
    for file in files:
        with _name_file_in_errors(file.path):
            for rows, _ in file.read_blocks(None):
                yield rows, file.format_name == "Parquet"


def _quote_identifier(name: str) -> str:
    return '"' + name.replace('"', '""') + '"'


def _format_create_table(schema: TableSchema) -> str:
    columns = ",\n".join(f"  {_quote_identifier(column.name)} {column.type.upper()}" for column in schema.columns)
    # Inferred column names hold only letters, digits and underscores.
    options = {"time_column": schema.time_column, "group_columns": ",".join(schema.group_columns)}
    clause = ", ".join(f"{name} = '{value}'" for name, value in options.items() if value)
    return f"CREATE TABLE {_quote_identifier(schema.name)} (\n{columns}\n)" + (f" WITH ({clause})" if clause else "")


def _get_file_version(path: Path) -> tuple[int, int]:
    status = path.stat()
    return status.st_size, status.st_mtime_ns


def _validate_file(file: InputFile, schema: TableSchema, load_id: str, progress: Progress) -> _ValidatedFile:
    task = progress.add_task(f"Validating {file.path.name}", total=None)
    with _name_file_in_errors(file.path):
        file_version = _get_file_version(file.path)
        row_count = file.validate_rows(schema, lambda count: progress.update(task, completed=count))
        # The path is part of the key, because two files with equal contents are two sets of rows.
        digest = xxhash.xxh3_128(os.fsencode(f"{file.path.resolve()}\0{load_id}\0"))
        with file.path.open("rb") as stream:
            while block := stream.read(1 << 20):
                digest.update(block)
    progress.remove_task(task)
    return _ValidatedFile(file, row_count, f"load-{_BATCHING_VERSION}-{digest.hexdigest()}", file_version)


def _read_batches(item: _ValidatedFile, schema: TableSchema, progress: Progress) -> Iterator[pa.Table]:
    for rows in item.file.read_rows(schema):
        if _get_file_version(item.file.path) != item.file_version:
            raise DraftmarkError(
                ErrorCode.INVALID_REQUEST, "the file changed after it was validated; some of its rows may be stored"
            )
        if rows.num_rows:
            yield rows
            progress.advance(progress.task_ids[-1], rows.num_rows)


def _wait_until_visible(client: Client, schema: TableSchema) -> str:
    """The client adds the watermark of its inserts to the query. A partial answer may lack rows at that watermark."""
    deadline_s = time.monotonic() + _VISIBILITY_TIMEOUT_S
    while True:
        try:
            answer = client.query(f"SELECT COUNT(*) FROM {_quote_identifier(schema.name)}", mode="model")
            if answer.status != "partial":
                return answer.watermark
            cause = f"the shards {', '.join(answer.lagging_shards)} are lagging"
        except DraftmarkError as error:
            if not error.retryable:
                raise
            cause = error.message
        if time.monotonic() > deadline_s:
            raise DraftmarkError(ErrorCode.TIMEOUT, f"every row is stored, but not yet visible: {cause}")
        time.sleep(0.5)
