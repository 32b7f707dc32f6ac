"""The disk cache of compiled kernels.

numba's own cache notices edits only to a kernel's file, although the machine code also embeds the helpers, constants
and tuple types of other files. This one is keyed by a digest of the module and of everything that it imports.
"""

import fcntl
import functools
import hashlib
import os
import re
import shutil
import tempfile
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

import numba
from numba.core import caching

_PACKAGE_DIRECTORY = Path(__file__).parents[1]
_IMPORT_PATTERN = re.compile(rb"^(?:from|import) draftmark\.([\w.]+)", re.MULTILINE)


@functools.cache
def _read_source(file: Path) -> tuple[bytes, list[Path]]:
    """Return the digest of `file` and the files that it imports. Importing a package counts as all of its modules."""
    source = file.read_bytes()
    imported_files: list[Path] = []
    for name in _IMPORT_PATTERN.findall(source):
        path = _PACKAGE_DIRECTORY.joinpath(*name.decode().split("."))
        imported_files += sorted(path.glob("*.py")) if path.is_dir() else [path.with_suffix(".py")]
    return hashlib.sha256(source).digest(), imported_files


def compute_source_digest(file: Path) -> str:
    digest, files = hashlib.sha256(), [file]
    for member in files:
        file_digest, imported_files = _read_source(member)
        digest.update(file_digest)
        files += [imported for imported in dict.fromkeys(imported_files) if imported not in files]
    return digest.hexdigest()[:24]


@functools.cache
def find_cache_directory() -> Path | None:
    """Return the first writable one of $NUMBA_CACHE_DIR, the package's __pycache__ and the user's cache directory."""
    user_directory = os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache")
    installation_id = hashlib.sha256(bytes(_PACKAGE_DIRECTORY)).hexdigest()[:12]
    for parent in (os.environ.get("NUMBA_CACHE_DIR"), _PACKAGE_DIRECTORY / "__pycache__", user_directory):
        if parent:
            directory = Path(parent).absolute() / f"draftmark-kernels-{installation_id}"
            with suppress(OSError):
                directory.mkdir(parents=True, exist_ok=True)
                tempfile.TemporaryFile(dir=directory).close()
                return directory
    return None


class _Locator(caching.InTreeCacheLocator):
    """Places a kernel in <cache directory>/<module>/<source digest>."""

    def __init__(self, function: Any, file: str) -> None:
        super().__init__(function, file)
        self._digest = compute_source_digest(Path(file))
        self._cache_path = f"{find_cache_directory()}/{function.__module__}/{self._digest}"

    def get_source_stamp(self) -> str:
        return self._digest


class _CacheImplementation(caching.CompileResultCacheImpl):
    _locator_classes = (_Locator,)  # type: ignore[assignment]


class _KernelCache(caching.FunctionCache):
    _impl_class = _CacheImplementation

    def load_overload(self, signature: Any, context: Any) -> Any:
        """The files are not synced, so a power loss can damage them. Without them, the kernel is compiled again."""
        try:
            return super().load_overload(signature, context)
        except Exception:  # Unpickling raises errors of many types.
            for path in Path(self.cache_path).glob(f"{self._impl.filename_base}.*"):
                with suppress(OSError):
                    path.unlink()
            return None

    def save_overload(self, signature: Any, result: Any) -> None:
        """Save under a lock, or two processes could give one file name to two signatures. Delete older digests."""
        directory = Path(self.cache_path)
        with suppress(OSError), open(directory.parent / "lock", "w") as lock_file:  # A full disk only costs time.
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            super().save_overload(signature, result)
            for sibling in directory.parent.iterdir():
                if sibling.is_dir() and sibling != directory:
                    shutil.rmtree(sibling)


def create_kernel_decorator(**options: Any) -> Any:
    """Return the equivalent of numba.njit(cache=True, nogil=True, **options) that uses this cache."""

    def compile_function(function: Callable[..., Any]) -> Any:
        kernel: Any = numba.njit(nogil=True, **options)(function)
        if find_cache_directory() is not None:
            kernel._cache = _KernelCache(function)
        return kernel

    return compile_function
