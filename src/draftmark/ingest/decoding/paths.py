"""The files that a path, a directory or a glob stands for, and the column values in their directory names."""

import glob
import os
import re
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path
from urllib.parse import unquote

import pyarrow as pa

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.ingest.decoding.path_order import sort_paths

_HIVE_NULL = "__HIVE_DEFAULT_PARTITION__"
_MARKER_PREFIXES = ("_SUCCESS", "_metadata", "_common_metadata", "_committed_", "_started_")
_UNCOMMITTED_DIRECTORY_NAME = "_temporary"  # Has the output of each task attempt of Spark and Hadoop.
_TABLE_LOG_NAMES = {"_delta_log", ".hoodie"}
# A zstd file can start with a skippable frame.
_COMPRESSION_PATTERNS = {"gzip": rb"\x1f\x8b", "zstd": rb"\x28\xb5\x2f\xfd|[\x50-\x5f]\x2a\x4d\x18"}


def list_files(pattern: str, may_be_expanded: bool = False) -> tuple[list[Path], list[Path]]:
    """Return the data files, and the files that are ignored: markers, and hidden or empty files in a directory.

    With `may_be_expanded`, `pattern` may be a match of a shell's glob, so it is also ignored if empty.
    """
    matches = [pattern] if os.path.exists(pattern) else sort_paths(glob.glob(pattern, recursive=True))
    if not matches:
        raise DraftmarkError(ErrorCode.INVALID_REQUEST, "no such file or directory")
    data_paths: list[Path] = []
    ignored_paths: list[Path] = []
    pattern_names = set(Path(pattern).parts)
    for path in dict.fromkeys(path for match in matches for path in _walk_path(Path(match))):
        found_names = set(path.parts) - pattern_names
        # Only a partition directory, such as _id=1, can start with an underscore.
        is_hidden = any(
            name.startswith(".") or (name.startswith("_") and (name == path.name or "=" not in name))
            for name in found_names
        )
        is_hidden |= _UNCOMMITTED_DIRECTORY_NAME in path.parts
        is_listed = found_names or (may_be_expanded and path.is_file())
        is_ignored = is_hidden or path.name.startswith(_MARKER_PREFIXES) or (is_listed and _is_empty(path))
        (ignored_paths if is_ignored else data_paths).append(path)
    refuse_table_formats([path for path in data_paths + ignored_paths if path != Path(pattern)])
    return data_paths, ignored_paths


def _walk_path(path: Path, ancestors: tuple[Path, ...] = ()) -> Iterator[Path]:
    """Yield all but directories, also links without a target. A link to one of the `ancestors` adds no file."""
    if not path.is_dir():
        yield path
    elif (target := path.resolve()) not in ancestors:
        for child in sort_paths(path.iterdir()):
            yield from _walk_path(child, (*ancestors, target))


def _is_empty(path: Path) -> bool:
    if not path.exists():
        raise DraftmarkError(ErrorCode.INVALID_REQUEST, f"{path} is a link to a file that does not exist")
    if not path.stat().st_size:
        return True
    # Validation names a file that cannot be read.
    with suppress(OSError), open_decompressed(path) as stream:
        return not stream.read(1)
    return False


def open_decompressed(path: Path) -> pa.NativeFile:
    return pa.input_stream(pa.OSFile(bytes(path)), compression=detect_compression(path))


def detect_compression(path: Path) -> str | None:
    with path.open("rb") as file:
        signature = file.read(4)
    return next((name for name, pattern in _COMPRESSION_PATTERNS.items() if re.match(pattern, signature)), None)


def list_table_logs(paths: Iterable[Path]) -> list[Path]:
    """Return where the log of a Delta Lake or Hudi table would be, if the table had one of `paths`."""
    directories = {directory for path in paths for directory in path.parents if directory.name}
    return [directory / name for directory in sorted(directories) for name in _TABLE_LOG_NAMES]


def refuse_table_formats(paths: Iterable[Path]) -> None:
    for log in filter(os.path.exists, list_table_logs(Path(os.path.realpath(path)) for path in paths)):
        message = f"the files of a Delta Lake or Hudi table ({log.parent.name}/{log.name}) include deleted rows"
        raise DraftmarkError(ErrorCode.UNSUPPORTED, f"{message}; export the table as Parquet")


def parse_partitions(path: Path, empty_value: str | None = None) -> dict[str, str | None]:
    """Return the values of the NAME=VALUE directories above `path`, which do not depend on the working directory.

    A path through a link has the values of its target, unless it has a value that the target lacks.
    In a file's key, which is a stored format, an empty value counts as NULL.
    """
    own_values, target_values = (
        _parse_directories(each, empty_value) for each in (os.path.abspath(path), os.path.realpath(path))
    )
    return target_values if own_values.items() <= target_values.items() else own_values


def _parse_directories(absolute_path: str, empty_value: str | None) -> dict[str, str | None]:
    segments = (part.partition("=") for part in Path(absolute_path).parent.parts)
    return {
        unquote(name): None if value == _HIVE_NULL else unquote(value) or empty_value
        for name, separator, value in segments
        if name and separator
    }
