"""Downloads the objects that an s3:// URL stands for. Each file is read several times, so it needs a local copy."""

import glob
import os
from fnmatch import fnmatchcase
from itertools import takewhile
from pathlib import Path

import pyarrow.fs

from draftmark.errors import DraftmarkError, ErrorCode

S3_SCHEME = "s3://"


def download_objects(url: str, directory: Path) -> str:
    """Copy an object, a prefix or the matches of a glob to `directory`/BUCKET/KEY. Return the local pattern."""
    parts = url.removeprefix(S3_SCHEME).strip("/").split("/")
    prefix = "/".join(takewhile(lambda part: not glob.has_magic(part), parts))
    if not prefix or ".." in parts:
        raise DraftmarkError(ErrorCode.INVALID_REQUEST, "expected s3://BUCKET/PATH, without '..' or a glob in BUCKET")
    pattern = "/".join(parts).replace("**/", "*")
    file_system = pyarrow.fs.S3FileSystem(endpoint_override=os.environ.get("AWS_ENDPOINT_URL"))
    entries = [file_system.get_file_info(prefix)]
    if entries[0].type == pyarrow.fs.FileType.Directory:
        entries = file_system.get_file_info(pyarrow.fs.FileSelector(prefix, recursive=True))
    for entry in entries:
        if entry.is_file and fnmatchcase(f"{entry.path}/", f"{pattern}/*"):
            if ".." in entry.path.split("/"):
                raise DraftmarkError(ErrorCode.INVALID_REQUEST, f"the key {entry.path!r} has a part '..'")
            path = directory / entry.path
            path.parent.mkdir(parents=True, exist_ok=True)
            with file_system.open_input_file(entry.path) as source:
                source.download(str(path), buffer_size=16 << 20)
    return str(directory.joinpath(*parts))
