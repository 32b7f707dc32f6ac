"""Downloads the objects that an s3:// URL stands for. Each file is read several times, so it needs a local copy."""

import glob
import os
from contextlib import suppress
from fnmatch import fnmatchcase
from itertools import takewhile
from pathlib import Path

import pyarrow.fs

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.ingest.decoding.paths import list_table_logs
from draftmark.process.s3_client import connect_s3

S3_SCHEME = "s3://"


def download_objects(url: str, directory: Path) -> str:
    """Copy an object, a prefix or the matches of a glob to `directory`/BUCKET/KEY. Return the local pattern."""
    parts = url.removeprefix(S3_SCHEME).strip("/").split("/")
    prefix = "/".join(takewhile(lambda part: not glob.has_magic(part), parts))
    if not prefix or ".." in parts:
        raise DraftmarkError(ErrorCode.INVALID_REQUEST, "expected s3://BUCKET/PATH, without '..' or a glob in BUCKET")
    exact_path = "/".join(parts)
    pattern = exact_path.replace("**/", "*")
    file_system = connect_s3(endpoint_override=os.environ.get("AWS_ENDPOINT_URL"))
    if prefix != exact_path and file_system.get_file_info(exact_path).type != pyarrow.fs.FileType.NotFound:
        prefix, pattern = exact_path, glob.escape(exact_path)  # As on disk, a path that exists is no glob.
    entries = [file_system.get_file_info(prefix)]
    if entries[0].type == pyarrow.fs.FileType.Directory:
        entries = file_system.get_file_info(pyarrow.fs.FileSelector(prefix, recursive=True))
    keys = [entry.path for entry in entries if entry.is_file and fnmatchcase(f"{entry.path}/", f"{pattern}/*")]
    for key in keys:
        if ".." in key.split("/"):
            raise DraftmarkError(ErrorCode.INVALID_REQUEST, f"the key {key!r} has a part '..'")
        _download_object(file_system, key, directory / key)
    # `list_files` refuses a table format by the directory of its log, which may be outside the pattern.
    listed_paths = {parent for entry in entries for parent in Path(entry.path).parents}
    for log in list_table_logs([Path(prefix)] if keys != [prefix] else []):
        with suppress(OSError):  # The credentials may cover only the prefix.
            if file_system.get_file_info(str(log)).type == pyarrow.fs.FileType.Directory:
                listed_paths.add(log)
    for log in listed_paths.intersection(list_table_logs(map(Path, keys))):
        (directory / log).mkdir(exist_ok=True)
    return str(directory.joinpath(*parts)) + "/" * url.endswith("/")  # As on disk, */ matches only directories.


def _download_object(file_system: pyarrow.fs.S3FileSystem, key: str, path: Path) -> None:
    """Each range is a request of its own, so the copy is of one version only if the version is the same afterwards."""

    def get_version(source: pyarrow.NativeFile) -> list[bytes | None]:
        return [source.metadata().get(name) for name in ("ETag", "VersionId", "Last-Modified")]

    path.parent.mkdir(parents=True, exist_ok=True)
    with file_system.open_input_file(key) as source:
        version = get_version(source)
        source.download(str(path), buffer_size=16 << 20)
    with file_system.open_input_file(key) as source:
        if get_version(source) != version:
            raise DraftmarkError(ErrorCode.UNAVAILABLE, f"the object {key!r} was replaced during its download")
