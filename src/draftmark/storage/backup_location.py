"""The directory or S3 prefix that holds a backup."""

import os
import re
import secrets
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import lru_cache, partial
from pathlib import Path

import msgspec
import pyarrow as pa
import pyarrow.fs
import xxhash

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.process.s3_client import connect_s3, is_transient_error
from draftmark.storage.files import create_directory, sync_directory

TEMPORARY_SUFFIX = ".partial"
_CHECKSUM_PATTERN = re.compile(r".*-([0-9a-f]{32})\.\w+")
_SUBDIRECTORY_PATTERNS = ("batches/*", "tables/*/*")
_S3_SCHEME = "s3://"
_S3_VARIABLES = {
    "endpoint_override": "AWS_ENDPOINT_URL",
    "region": "AWS_REGION",
    "access_key": "AWS_ACCESS_KEY_ID",
    "secret_key": "AWS_SECRET_ACCESS_KEY",
    "session_token": "AWS_SESSION_TOKEN",
}


def compute_checksum(content: bytes | memoryview) -> str:
    return xxhash.xxh3_128_hexdigest(content)


def parse_checksum(name: str) -> str | None:
    """Return the checksum in a file's name. An index, and a file of format 1, has none there."""
    return match[1] if (match := _CHECKSUM_PATTERN.fullmatch(name)) else None


class BackupLocation(msgspec.Struct, frozen=True):
    """Every method blocks. A `name` is a path relative to `root`."""

    root: str
    s3_options: tuple[tuple[str, str], ...] | None = None  # None for a directory.

    @staticmethod
    def from_text(text: str) -> "BackupLocation":
        if re.search("[\ud800-\udfff]", text if "://" in text else os.path.abspath(text)):
            raise DraftmarkError(ErrorCode.INVALID_REQUEST, f"the path of {text!r} is not valid UTF-8")
        if text.startswith(_S3_SCHEME):
            options = tuple((key, os.environ[name]) for key, name in _S3_VARIABLES.items() if os.environ.get(name))
            return BackupLocation(text.removeprefix(_S3_SCHEME).strip("/"), options)
        if "://" in text or not text:
            raise DraftmarkError(ErrorCode.INVALID_REQUEST, f"expected a directory or s3://BUCKET/PATH, got {text!r}")
        return BackupLocation(os.path.abspath(text))

    def __repr__(self) -> str:
        """Omits the credentials."""
        return self.root if self.s3_options is None else _S3_SCHEME + self.root

    def create_root(self) -> None:
        """A new directory is private to its owner, because a backup has every row and the password verifiers."""
        if self.s3_options is None:
            with self._translate_errors(""):
                Path(self.root).mkdir(mode=0o700, parents=True, exist_ok=True)

    def list_files(self, is_recursive: bool = True) -> dict[str, int]:
        """Return the size of each file, by name. It may omit the subdirectories that no backup writes."""
        with self._translate_errors(""):
            if self.s3_options is not None:
                selector = pyarrow.fs.FileSelector(self.root, allow_not_found=True, recursive=is_recursive)
                entries = _open_file_system(self).get_file_info(selector)
                return {entry.path.removeprefix(f"{self.root}/"): entry.size for entry in entries if entry.is_file}
            root, file_sizes = Path(self.root), {}
            paths = list(root.iterdir()) if root.exists() else []
            for pattern in _SUBDIRECTORY_PATTERNS if is_recursive else ():
                paths += root.glob(pattern)
            for path in paths:
                file_sizes[name := str(path.relative_to(root))] = 0  # A file that is deleted meanwhile stays listed.
                with suppress(OSError):
                    file_sizes[name] = path.stat().st_size
            return file_sizes

    @contextmanager
    def open_file(self, name: str) -> Iterator[pa.NativeFile]:
        with self._translate_errors(name), _open_file_system(self).open_input_file(f"{self.root}/{name}") as file:
            yield file

    def read_file(self, name: str) -> bytes:
        """Raise CORRUPT_DATA if `name` has a checksum that the content does not match."""
        with self.open_file(name) as file:
            content: bytes = file.read()
        if (checksum := parse_checksum(name)) and checksum != compute_checksum(content):
            message = f"{self}/{name} is damaged: its content does not match the checksum in its name"
            raise DraftmarkError(ErrorCode.CORRUPT_DATA, message)
        return content

    def write_checksummed_file(self, prefix: str, suffix: str, content: bytes | memoryview) -> str:
        """Return the file's name, which has the checksum of `content`. No other content is ever written under it."""
        self.write_file(name := f"{prefix}-{compute_checksum(content)}{suffix}", content)
        return name

    def write_file(self, name: str, content: bytes | memoryview) -> None:
        """Create or replace a file atomically and durably, even if another process writes it at the same time."""
        with self._translate_errors(name):
            if self.s3_options is not None:
                with _open_file_system(self).open_output_stream(f"{self.root}/{name}", compression=None) as stream:
                    stream.write(content)
                return
            if not os.path.isdir(self.root):
                raise OSError("the directory does not exist on this host; mount it on every node, or use s3://")
            path = Path(self.root, name)
            create_directory(path.parent)
            temporary_path = path.with_name(f".{path.name}.{secrets.token_hex(8)}{TEMPORARY_SUFFIX}")
            try:
                with open(temporary_path, "xb", opener=partial(os.open, mode=0o600)) as file:
                    file.write(content)
                    file.flush()
                    os.fsync(file.fileno())
                temporary_path.replace(path)
            finally:
                temporary_path.unlink(missing_ok=True)
            sync_directory(path.parent)

    def delete_file(self, name: str) -> None:
        with self._translate_errors(name):
            _open_file_system(self).delete_file(f"{self.root}/{name}")

    @contextmanager
    def _translate_errors(self, name: str) -> Iterator[None]:
        try:
            yield
        except (OSError, ValueError, pa.ArrowException) as error:
            code = ErrorCode.UNAVAILABLE if is_transient_error(error) else ErrorCode.INVALID_REQUEST
            raise DraftmarkError(code, f"{self}/{name}: {error}") from None


@lru_cache(2)
def _open_file_system(location: BackupLocation) -> pyarrow.fs.FileSystem:
    if location.s3_options is None:
        return pyarrow.fs.LocalFileSystem()
    return connect_s3(**dict(location.s3_options))
