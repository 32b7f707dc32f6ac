"""The directory or S3 prefix that holds a backup."""

import os
import secrets
from collections.abc import Iterator
from contextlib import contextmanager
from functools import lru_cache
from pathlib import Path

import msgspec
import pyarrow as pa
import pyarrow.fs

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.storage.files import create_directory, sync_directory

TEMPORARY_SUFFIX = ".partial"
_S3_SCHEME = "s3://"
_S3_VARIABLES = {
    "endpoint_override": "AWS_ENDPOINT_URL",
    "region": "AWS_REGION",
    "access_key": "AWS_ACCESS_KEY_ID",
    "secret_key": "AWS_SECRET_ACCESS_KEY",
    "session_token": "AWS_SESSION_TOKEN",
}


class BackupLocation(msgspec.Struct, frozen=True):
    """Every method blocks. A `name` is a path relative to `root`."""

    root: str
    s3_options: tuple[tuple[str, str], ...] | None = None  # None for a directory.

    @staticmethod
    def from_text(text: str) -> "BackupLocation":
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

    def list_files(self) -> dict[str, int]:
        """Return the size of each file, by name."""
        selector = pyarrow.fs.FileSelector(self.root, allow_not_found=True, recursive=True)
        with self._translate_errors(""):
            entries = _open_file_system(self).get_file_info(selector)
        return {entry.path.removeprefix(f"{self.root}/"): entry.size for entry in entries if entry.is_file}

    @contextmanager
    def open_file(self, name: str) -> Iterator[pa.NativeFile]:
        with self._translate_errors(name), _open_file_system(self).open_input_file(f"{self.root}/{name}") as file:
            yield file

    def write_file(self, name: str, content: bytes | pa.Buffer) -> None:
        """Create or replace a file atomically and durably, even if another process writes it at the same time."""
        with self._translate_errors(name):
            if self.s3_options is not None:
                with _open_file_system(self).open_output_stream(f"{self.root}/{name}") as stream:
                    stream.write(content)
                return
            if not os.path.isdir(self.root):
                raise OSError("the directory does not exist on this host; mount it on every node, or use s3://")
            path = Path(self.root, name)
            create_directory(path.parent)
            temporary_path = path.with_name(f".{secrets.token_hex(8)}{TEMPORARY_SUFFIX}")
            try:
                with temporary_path.open("wb") as file:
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
            raise DraftmarkError(ErrorCode.INVALID_REQUEST, f"{self}/{name}: {error}") from None


@lru_cache(2)
def _open_file_system(location: BackupLocation) -> pyarrow.fs.FileSystem:
    if location.s3_options is None:
        return pyarrow.fs.LocalFileSystem()
    return pyarrow.fs.S3FileSystem(**dict(location.s3_options), request_timeout=60)
