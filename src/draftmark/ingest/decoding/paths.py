"""The files that a path, a directory or a glob stands for, and the column values in their directory names."""

import glob
import os
from pathlib import Path
from urllib.parse import unquote

import pyarrow.fs

from draftmark.errors import DraftmarkError, ErrorCode

_HIVE_NULL = "__HIVE_DEFAULT_PARTITION__"
_IGNORED_PREFIXES = (".", "_")
_MARKER_PREFIXES = ("_SUCCESS", "_metadata", "_common_metadata", "_committed_", "_started_")
_TABLE_LOG_NAMES = {"_delta_log", ".hoodie"}


def list_files(pattern: str) -> tuple[list[Path], list[Path]]:
    """Return the data files, and the files that are ignored: markers, and hidden or empty files in a directory."""
    matches = [pattern] if os.path.exists(pattern) else sorted(glob.glob(pattern, recursive=True))
    if not matches:
        raise DraftmarkError(ErrorCode.INVALID_REQUEST, "no such file or directory")
    data_paths: list[Path] = []
    ignored_paths: list[Path] = []
    for match in map(Path, matches):
        for path in _list_directory(match) if match.is_dir() else [match]:
            found_names = set(path.parts) - set(Path(pattern).parts)
            if found_names & _TABLE_LOG_NAMES:
                message = "the files of a Delta Lake or Hudi table include deleted rows; export the table as Parquet"
                raise DraftmarkError(ErrorCode.UNSUPPORTED, message)
            is_hidden = any(name.startswith(_IGNORED_PREFIXES) and "=" not in name for name in found_names)
            is_ignored = (
                is_hidden or path.name.startswith(_MARKER_PREFIXES) or (found_names and not path.stat().st_size)
            )
            (ignored_paths if is_ignored else data_paths).append(path)
    return data_paths, ignored_paths


def _list_directory(directory: Path) -> list[Path]:
    entries = pyarrow.fs.LocalFileSystem().get_file_info(pyarrow.fs.FileSelector(str(directory), recursive=True))
    return sorted(Path(entry.path) for entry in entries if entry.type != pyarrow.fs.FileType.Directory)


def parse_partitions(path: Path) -> dict[str, str | None]:
    """Return the values of the NAME=VALUE directories above `path`, which do not depend on the working directory."""
    segments = (part.partition("=") for part in Path(os.path.abspath(path)).parent.parts)
    return {
        unquote(name): None if value in ("", _HIVE_NULL) else unquote(value)
        for name, separator, value in segments
        if name and separator
    }
