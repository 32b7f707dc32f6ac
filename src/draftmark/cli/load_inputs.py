"""The files of `draftmark load`: finding them, inferring their table, and validating them."""

import dataclasses
import os
import shutil
import tempfile
from collections.abc import Callable, Collection, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from functools import cache
from pathlib import Path

import click
import pyarrow as pa
from rich.progress import Progress

from draftmark.catalog.schema import TableSchema
from draftmark.cli.terminal import escape_unprintable
from draftmark.client.batching import RowFingerprint
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.ingest.decoding.files import InputFile, PartitionValues
from draftmark.ingest.decoding.inference import SchemaInference
from draftmark.ingest.decoding.limits import InvalidCellError
from draftmark.ingest.decoding.names import are_names_alike
from draftmark.ingest.decoding.notation import Notation
from draftmark.ingest.decoding.paths import list_files, parse_partitions, refuse_table_formats
from draftmark.ingest.decoding.s3 import S3_SCHEME, download_objects

_ADVICE = {
    ErrorCode.UNKNOWN_COLUMN: "; add it to the table, or pass --exclude-column",
    ErrorCode.IDEMPOTENCY_CONFLICT: (
        "; the file was loaded with other options or columns, or by a version that read it differently, so repeat "
        "that load's options or leave the file out (a new --load-id would store its rows a second time)"
    ),
}


@dataclass(frozen=True)
class ValidatedFile:
    name: str
    file: InputFile
    row_count: int
    partition_values: PartitionValues  # Those that this load adds to the rows.
    digests: dict[PartitionValues, bytes]  # For every choice of them.
    fingerprint: str
    file_version: tuple[int, int]
    stored_partition_values: list[object]  # Of the columns that directories name, converted and in the table's order.

    @property
    def digest(self) -> bytes:
        return self.digests[self.partition_values]

    def read_rows(self, schema: TableSchema) -> Iterator[pa.Table]:
        for rows in self.file.read_rows(schema):
            self._check_version()
            yield rows
        self._check_version()

    def _check_version(self) -> None:
        if _get_file_version(self.file.path) != self.file_version:
            message = "the file changed after it was validated; some of its rows may be stored"
            raise DraftmarkError(ErrorCode.INVALID_REQUEST, message)


def quote_identifier(name: str) -> str:
    return '"' + name.replace('"', '""') + '"'


def print_notice(text: str) -> None:
    click.echo(escape_unprintable(text))


@contextmanager
def name_file_in_errors(name: str) -> Iterator[None]:
    try:
        yield
    except DraftmarkError as error:
        advice = "; run the same command again to resume" if error.retryable else _ADVICE.get(error.code, "")
        raise DraftmarkError(error.code, f"{name}: {error}{advice}") from None
    except OSError as error:
        raise click.FileError(name, error.strerror or str(error)) from None


def open_files(
    patterns: Collection[str], notation: Notation, has_partitions: bool, stack: ExitStack
) -> dict[str, InputFile]:
    """Return the files by their names in messages. Copies of standard input and of S3 last as long as `stack`."""
    paths: dict[str, Path] = {}
    ignored_paths: list[str] = []
    get_mirror = cache(lambda: Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="draftmark-"))))

    def format_url(path: Path) -> str:
        return f"{S3_SCHEME}{path.relative_to(get_mirror())}"

    for pattern in dict.fromkeys(patterns):
        with name_file_in_errors(pattern):
            if pattern == "-":
                copy = stack.enter_context(tempfile.NamedTemporaryFile(prefix="draftmark-"))  # noqa: SIM115
                shutil.copyfileobj(click.open_file("-", "rb"), copy)
                copy.flush()
                paths[pattern] = Path(copy.name)
            else:
                is_remote = pattern.startswith(S3_SCHEME)
                local_pattern = download_objects(pattern, get_mirror()) if is_remote else pattern
                data_paths, other_paths = list_files(local_pattern, may_be_expanded=len(patterns) > 1)
                format_name = format_url if is_remote else str
                paths |= {format_name(path): path for path in data_paths}
                ignored_paths += map(format_name, other_paths)
    if ignored_paths:
        print_notice(
            f"Skipping hidden, empty and marker files ({len(ignored_paths):,} in all): {', '.join(ignored_paths)}"
        )
    if not paths:
        raise DraftmarkError(ErrorCode.INVALID_REQUEST, "the paths have no data file")
    if len(paths) > 1:  # The shell may have expanded a glob.
        refuse_table_formats(paths.values())
    files = {}
    for name, path in _drop_links(paths, has_partitions, notation.excluded_names).items():
        with name_file_in_errors(name):
            if not path.is_file():
                raise DraftmarkError(ErrorCode.INVALID_REQUEST, "not a regular file; pass - to read standard input")
            partitions = parse_partitions(path, empty_value="") if has_partitions and name != "-" else {}
            files[name] = InputFile(path, dataclasses.replace(notation), partitions)
    is_skipping = notation.empty_rows == "skip" or (notation.header_line or 1) > 1
    if is_skipping and all(file.format_name != "CSV" for file in files.values()):
        message = "--empty-rows skip and --header-line apply only to CSV, and no file is CSV"
        raise DraftmarkError(ErrorCode.INVALID_REQUEST, message)
    return files


def _drop_links(paths: dict[str, Path], has_partitions: bool, excluded_names: Collection[str]) -> dict[str, Path]:
    """Drop further paths of a file, except links to it that add partition values, as a content store makes them.

    A link to a directory that adds values is refused: day=3 may be another partition, and day=latest only an alias.
    """
    partitions = {name: set(parse_partitions(path).items()) for name, path in paths.items()}
    entries = {name: path.parent.resolve() / path.name for name, path in paths.items()}
    kept_names: dict[str, list[str]] = {}  # By real path.
    kept_paths = dict(paths)

    def rank_name(name: str) -> tuple[int, int]:
        return -len(partitions[name]), sum(path.is_symlink() for path in (paths[name], *paths[name].parents))

    for name in sorted(paths, key=rank_name):
        others = kept_names.setdefault(os.path.realpath(paths[name]), [])
        for other in others:
            if entries[name] == entries[other] or partitions[name] <= partitions[other]:
                if has_partitions and any(
                    not any(are_names_alike(column_name, each) for each in excluded_names)
                    for column_name, _ in partitions[name] - partitions[other]
                ):
                    raise DraftmarkError(
                        ErrorCode.INVALID_REQUEST,
                        f"{name} is {other} through a link to a directory, but has other partition values; leave "
                        "one path out, or load them in separate commands to store the rows with both values",
                    )
                print_notice(f"{name}: skipped, because it is the same file as {other}")
                del kept_paths[name]
                break
        else:
            others.append(name)
    return kept_paths


def infer_schema(table_name: str, files: dict[str, InputFile], inference: SchemaInference) -> TableSchema:
    for name, file in files.items():
        with name_file_in_errors(name):
            inference.add_file(file.read_blocks(None), file.notation)
    return inference.build_schema(table_name)


def validate_files(
    files: dict[str, InputFile], validate: Callable[[str, InputFile], ValidatedFile], is_keyed: bool
) -> list[ValidatedFile]:
    """Return the distinct files that have rows, and print what will not be stored.

    With `is_keyed`, later rows replace earlier ones, so the last of equal files is kept instead of the first.
    """
    distinct_files: dict[bytes, ValidatedFile] = {}
    for name, file in files.items():
        validated = validate(name, file)
        for omission in sorted(file.notation.omissions):
            print_notice(f"{name}: skipping {omission}")
        if is_keyed and (earlier := distinct_files.pop(validated.digest, None)):
            print_notice(f"{earlier.name}: skipped, because it has the same contents as {name}")
        if validated.row_count and (first := distinct_files.setdefault(validated.digest, validated)) is not validated:
            print_notice(f"{name}: skipped, because it has the same contents as {first.name}")
    notations = [file.notation for file in files.values()]
    for name in notations[0].excluded_names.difference(*(item.found_excluded_names for item in notations)):
        raise DraftmarkError(ErrorCode.UNKNOWN_COLUMN, f'--exclude-column: no file has a column "{name}"')
    return list(distinct_files.values())


def validate_file(name: str, file: InputFile, schema: TableSchema, progress: Progress) -> ValidatedFile:
    task = progress.add_task(f"Validating {escape_unprintable(Path(name).name)}", total=None)
    partition_names = find_partition_columns(schema, file.path)
    stored_values: list[object] = []

    def hash_rows(tables: Iterator[pa.Table]) -> RowFingerprint:
        fingerprint = RowFingerprint(schema)
        for rows in tables:
            fingerprint.add_rows(rows)
            if rows.num_rows:
                stored_values[:] = [rows[column_name][0].as_py() for column_name in partition_names]
            progress.update(task, completed=fingerprint.row_count)
        return fingerprint

    with name_file_in_errors(name):
        file_version = _get_file_version(file.path)
        try:
            fingerprint = file.validate_rows(schema, hash_rows)
        except InvalidCellError as error:
            advice = "" if schema.table_id else "; if the inferred type is wrong, pass --column-type NAME=TYPE"
            raise DraftmarkError(error.code, f"{error}{advice}") from None
        partition_values = file.get_added_partitions()
        digests = file.compute_digests()
    progress.remove_task(task)
    return ValidatedFile(
        name,
        file,
        fingerprint.row_count,
        partition_values,
        digests,
        fingerprint.compute_hex_digest(),
        file_version,
        stored_values,
    )


def find_partition_columns(schema: TableSchema, path: Path) -> list[str]:
    """Return the names of the table's columns that a NAME=VALUE directory of `path` may name."""
    names = parse_partitions(path)
    return [column.name for column in schema.columns if any(are_names_alike(column.name, name) for name in names)]


def _get_file_version(path: Path) -> tuple[int, int]:
    status = path.stat()
    return status.st_size, status.st_mtime_ns
