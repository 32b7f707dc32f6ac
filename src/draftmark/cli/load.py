"""`draftmark load`: validates files whole, then stores them under idempotency keys derived from their contents."""

import codecs
import os
import time
import uuid
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from typing import Any

import click
import msgspec
from rich.console import Console
from rich.progress import BarColumn, Progress, TextColumn, TimeElapsedColumn

from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.schema import REPLACING_NAME_PREFIX, Column, TableSchema
from draftmark.cli.connection import pass_client
from draftmark.cli.load_inputs import (
    ValidatedFile,
    infer_schema,
    name_file_in_errors,
    open_files,
    print_notice,
    quote_identifier,
    validate_file,
    validate_files,
)
from draftmark.cli.load_keys import find_started_files, refuse_respelled_files, reserve_partitions
from draftmark.cli.load_retries import FileLoader
from draftmark.client import Client
from draftmark.client.answer import Answer
from draftmark.client.connection import DEFAULT_PARALLELISM
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.ingest.decoding.inference import SchemaInference
from draftmark.ingest.decoding.names import match_columns
from draftmark.ingest.decoding.notation import DELIMITERS, Notation
from draftmark.ingest.decoding.timestamps import UNIT_EXPONENTS
from draftmark.ingest.insert_result import InsertResult

_VISIBILITY_TIMEOUT_S = 300
_QUERY_TIMEOUT_MS = 30_000
_LOCAL_NICENESS = 19


def _parse_column_type(text: str) -> Column:
    # The SQL package takes long to import, and most loads do not need it.
    from draftmark.sql.parsing.parser import parse_statement
    from draftmark.sql.parsing.statements import AddColumn

    name, _, type_name = text.rpartition("=")
    if not name:
        raise click.BadParameter(f"expected NAME=TYPE, got {text!r}")
    try:
        statement = parse_statement(f"ALTER TABLE t ADD COLUMN c {type_name}")
    except DraftmarkError as error:
        raise click.BadParameter(f"{text!r}: {error}") from None
    assert isinstance(statement, AddColumn)
    return msgspec.structs.replace(statement.column, name=name)


@click.command()
@pass_client
@click.option("--create", is_flag=True, help="Infer and create the table if it does not exist.")
@click.option("--replace", "replaces", is_flag=True, help="Replace all rows of the table at one watermark.")
@click.option("--local", is_flag=True, help="Store the rows in this server's shards, at low priority.")
@click.option(
    "--column-type",
    "declared_columns",
    type=_parse_column_type,
    multiple=True,
    metavar="NAME=TYPE",
    help="The type of a column that --create would infer.",
)
@click.option("--exclude-column", "excluded_names", multiple=True, metavar="NAME", help="A column not to load.")
@click.option("--no-partitions", is_flag=True, help="Do not read NAME=VALUE directories as columns.")
@click.option("--decimal", type=click.Choice(["point", "comma"]), help="The decimal mark, if the file is ambiguous.")
@click.option("--date-order", type=click.Choice(["dmy", "mdy"]), help="The order in dates such as 01/02/2027.")
@click.option("--epoch-unit", type=click.Choice(list(UNIT_EXPONENTS)), help="Read numbers as times since 1970.")
@click.option("--null", help="A value that means NULL, such as NA or NaN. An empty CSV field always does.")
@click.option("--empty-rows", type=click.Choice(["skip", "keep"]), help="For CSV rows without values.")
@click.option("--repeated-headers", type=click.Choice(["skip", "keep"]), help="For CSV rows that equal the header.")
@click.option("--total-rows", type=click.Choice(["keep"]), help="For CSV rows that look like totals of other rows.")
@click.option("--delimiter", type=click.Choice(list(DELIMITERS)), help="The delimiter, if the file is ambiguous.")
@click.option("--quoting", type=click.Choice(["csv", "none"]), help="Whether double quotes enclose values.")
@click.option("--header-line", type=click.IntRange(1), help="The header's line number. Earlier lines are skipped.")
@click.option("--encoding", default="utf-8", show_default=True)
@click.option("--load-id", default="", help="Any new value stores a file again that was already loaded.")
@click.option("--accept-duplicates", is_flag=True, help="Do not search a table of 0.4.0 or earlier for the rows.")
@click.option("--parallelism", type=click.IntRange(1, 64), default=DEFAULT_PARALLELISM, show_default=True)
@click.argument("table_name", metavar="TABLE")
@click.argument("paths", metavar="PATH...", nargs=-1, required=True)
def load(
    client: Client,
    create: bool,
    replaces: bool,
    local: bool,
    declared_columns: tuple[Column, ...],
    excluded_names: tuple[str, ...],
    no_partitions: bool,
    load_id: str,
    accept_duplicates: bool,
    parallelism: int,
    table_name: str,
    paths: tuple[str, ...],
    **notation_options: Any,
) -> None:
    """Load Parquet, CSV or JSON files into TABLE, and wait until their rows are visible.

    A PATH is a file, a directory, a glob, an s3:// URL, or - for standard input. Nothing is stored unless every row is
    valid. A file is known by its contents, so running the command again resumes it and stores no row twice.
    """
    notation = Notation(**notation_options, excluded_names=frozenset(excluded_names))
    try:
        notation.encoding = codecs.lookup(notation.encoding).name
    except LookupError as error:
        raise click.BadParameter(str(error), param_hint="--encoding") from None
    if declared_columns and not create:
        raise click.UsageError("--column-type needs --create")
    if replaces and local:
        raise click.UsageError("--replace cannot be combined with --local, since each server would replace the table")
    if local:
        os.nice(_LOCAL_NICENESS)
        client.is_local_load = True
    started_s = time.monotonic()
    with ExitStack() as stack:
        files = open_files(paths, notation, not no_partitions, stack)
        progress = stack.enter_context(_create_progress_bar())
        inference = SchemaInference(declared_columns, notation.epoch_unit)
        schema = _find_table(client, table_name, create) or infer_schema(table_name.lower(), files, inference)
        _check_declared_types(schema, declared_columns)
        target_name, replaces = schema.name, replaces and bool(schema.table_id)
        if replaces:
            schema = stack.enter_context(_create_staging_table(client, schema))
        loader = FileLoader(client, schema, files, load_id)
        validated_files = validate_files(
            files, partial(loader.validate_file, progress=progress), bool(schema.primary_key)
        )
        if not schema.table_id:
            refuse_respelled_files(validated_files)
            if local:
                client.check_local_load()
            try:
                schema = _create_table(client, schema)
            except DraftmarkError as error:
                if error.code is not ErrorCode.ALREADY_EXISTS:
                    raise
                inferred, schema = schema, client.get_table(schema.name)  # A concurrent load has created it.
                _check_declared_types(schema, declared_columns)
                _check_inferred_types(schema, inferred)
                validate = partial(validate_file, schema=schema, progress=progress)
                validated_files = validate_files(files, validate, bool(schema.primary_key))
            loader = FileLoader(client, schema, files, load_id)
        insert_file = partial(loader.insert_file, parallelism=parallelism)
        row_count = _store_files(client, schema, validated_files, load_id, accept_duplicates, insert_file, progress)
        progress.update(progress.task_ids[-1], description="Waiting until the rows are visible")
        watermark = _wait_until_visible(client, schema)
        if client.get_table(schema.name).table_id != schema.table_id:
            raise _make_replaced_error(schema)
        if replaces:
            watermark = _replace_table(client, target_name, schema)
    elapsed_s = time.monotonic() - started_s
    click.echo(f"Loaded {row_count:,} rows into {target_name} in {elapsed_s:.1f} s; visible at watermark {watermark}")


def _create_progress_bar() -> Progress:
    console = Console(stderr=True)
    columns = (
        TextColumn("{task.description}", markup=False),
        BarColumn(),
        "{task.completed:,} rows",
        TimeElapsedColumn(),
    )
    return Progress(*columns, console=console, transient=True, disable=not console.is_terminal)


def _find_table(client: Client, table_name: str, may_be_absent: bool) -> TableSchema | None:
    """Try the name as given, then in lower case, as SQL reads a name without quotes."""
    try:
        return client.get_table(table_name)
    except DraftmarkError as error:
        if error.code not in (ErrorCode.UNKNOWN_TABLE, ErrorCode.FORBIDDEN):
            raise
        if table_name != table_name.lower():
            return _find_table(client, table_name.lower(), may_be_absent)
        if error.code is ErrorCode.FORBIDDEN:
            raise
        if not may_be_absent:
            raise DraftmarkError(error.code, f"{error}; pass --create to infer it from the files") from None
        return None


def _check_declared_types(schema: TableSchema, declared_columns: tuple[Column, ...]) -> None:
    names = match_columns(schema, [column.name for column in declared_columns])
    for column, declared in zip(map(schema.get_column, names), declared_columns, strict=True):
        if column.type_name != declared.type_name:
            message = f'column "{column.name}" of table "{schema.name}" is already {column.type_name}'
            raise DraftmarkError(ErrorCode.INVALID_REQUEST, f"--column-type: {message}, not {declared.type_name}")


def _check_inferred_types(schema: TableSchema, inferred: TableSchema) -> None:
    """Refuse the table of a concurrent load if a column would drop leading zeros or times of day of these files."""
    names = match_columns(schema, [column.name for column in inferred.columns])
    for column, own in zip(map(schema.get_column, names), inferred.columns, strict=True):
        is_narrower = own.type is ColumnType.TEXT or (own.type, column.type) == (ColumnType.TIMESTAMP, ColumnType.DATE)
        if is_narrower and column.type is not own.type:
            raise DraftmarkError(
                ErrorCode.INVALID_REQUEST,
                f'a concurrent load has created column "{column.name}" as {column.type_name}, but these files need '
                f"{own.type_name}; drop the table and pass --column-type, or run this again to convert the values",
            )


def _format_create_table(schema: TableSchema, is_local: bool) -> str:
    columns = ",\n".join(f"  {quote_identifier(column.name)} {column.type_name}" for column in schema.columns)
    # Inferred column names hold only letters, digits and underscores.
    options = {"time_column": schema.time_column, "group_columns": ",".join(schema.group_columns)}
    options["placement"] = "arrival" if is_local else None
    clause = ", ".join(f"{name} = '{value}'" for name, value in options.items() if value)
    return f"CREATE TABLE {quote_identifier(schema.name)} (\n{columns}\n)" + (f" WITH ({clause})" if clause else "")


def _create_table(client: Client, schema: TableSchema) -> TableSchema:
    """Return the definition with its table id."""
    statement = _format_create_table(schema, client.is_local_load)
    client.query(statement)
    click.echo(statement)
    created = client.get_table(schema.name)
    if created.columns[: len(schema.columns)] != schema.columns:
        raise _make_replaced_error(schema)
    return created


@contextmanager
def _create_staging_table(client: Client, schema: TableSchema) -> Iterator[TableSchema]:
    """Each load has its own, so that concurrent ones cannot mix their rows. It can replace only `schema`."""
    name = f"{REPLACING_NAME_PREFIX}{schema.table_id}_{uuid.uuid4().hex[:16]}"
    try:
        client.query(f"CREATE TABLE {name} (LIKE {quote_identifier(schema.name)} INCLUDING ALL)")
        yield client.get_table(name)
    except BaseException:
        with suppress(DraftmarkError):
            client.query(f"DROP TABLE IF EXISTS {name}")
        raise


def _replace_table(client: Client, target_name: str, staging: TableSchema) -> str:
    """Return the watermark of the replacement. If the response is lost, dropping `staging` decides the outcome."""
    try:
        statement = f"ALTER TABLE {quote_identifier(target_name)} SET (replace_with = '{staging.name}')"
        return client.query(statement).watermark
    except DraftmarkError as error:
        if not error.retryable:
            raise
        try:
            client.query(f"DROP TABLE IF EXISTS {staging.name}")
            current = client.get_table(target_name)
        except DraftmarkError as cause:
            message = f'table "{target_name}" may or may not have been replaced, so run the load again: {cause}'
            raise DraftmarkError(cause.code, message) from None
        if current.table_id != staging.table_id:
            raise DraftmarkError(error.code, f'table "{target_name}" was not replaced: {error}') from None
        return _wait_until_visible(client, current)


def _make_replaced_error(schema: TableSchema) -> DraftmarkError:
    message = f'table "{schema.name}" was dropped and created again during the load'
    return DraftmarkError(ErrorCode.UNKNOWN_TABLE, message)


def _store_files(
    client: Client,
    schema: TableSchema,
    files: list[ValidatedFile],
    load_id: str,
    accepts_duplicates: bool,
    insert_file: Callable[[ValidatedFile], Iterator[InsertResult]],
    progress: Progress,
) -> int:
    """Return the number of rows that were not visible before. A repeated part gets the watermark of the original."""
    answer = client.query("SELECT 1", mode="model", timeout_ms=_QUERY_TIMEOUT_MS)  # The table may have no models now.
    earlier_watermark = min(item or "" for item in (answer.watermark, *answer.lagging_shards.values()))
    task = progress.add_task("Loading", total=sum(file.row_count for file in files))
    new_row_count = 0
    started_names = find_started_files(client, schema, files, load_id, accepts_duplicates)
    # Only started files can conflict, so they come before any new one.
    for file in sorted(files, key=lambda file: file.name not in started_names):
        repeated_row_count = 0
        with name_file_in_errors(file.name):
            if file.name not in started_names:
                reserve_partitions(client, schema, file, load_id)
            for result in insert_file(file):
                progress.advance(task, result.row_count)
                repeated_row_count += result.row_count if result.watermark <= earlier_watermark else 0
        if repeated_row_count:
            print_notice(
                f"{file.name}: skipped {repeated_row_count:,} of {file.row_count:,} rows, which were already loaded; "
                "a new --load-id stores the file again"
            )
        new_row_count += file.row_count - repeated_row_count
    return new_row_count


def _read_watermark(client: Client, schema: TableSchema) -> Answer:
    """A local load names no table, so that the gateways of all servers need not load its models."""
    run_query = partial(client.query, mode="model", timeout_ms=_QUERY_TIMEOUT_MS)
    if not client.is_local_load:
        try:
            return run_query(f"SELECT COUNT(*) FROM {quote_identifier(schema.name)}")
        except DraftmarkError as error:
            if error.code is not ErrorCode.FORBIDDEN:  # The user may have only INSERT.
                raise
    return run_query("SELECT 1")


def _wait_until_visible(client: Client, schema: TableSchema) -> str:
    """The client adds the watermark of its inserts to the query. A partial answer may lack rows at that watermark."""
    deadline_s = time.monotonic() + _VISIBILITY_TIMEOUT_S
    while True:
        try:
            answer = _read_watermark(client, schema)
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
