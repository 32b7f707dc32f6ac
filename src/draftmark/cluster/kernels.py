"""Loads every kernel before a process serves.

`python -m draftmark.cluster.kernels` first fills a cold cache in parallel, from the recorded signatures.
"""

import fcntl
import gc
import multiprocessing
import pkgutil
import subprocess
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any
from unittest import mock

from numba.core import event
from numba.core.dispatcher import Dispatcher

from draftmark.cluster.kernel_signatures import Signature, SignatureTable, read_signatures
from draftmark.concurrency.cores import count_usable_cores
from draftmark.process.kernel_cache import find_cache_directory

_WARMUP_FUNCTIONS = (
    "draftmark.model.warmup:compile_model_kernels",
    "draftmark.model.fitting.warm_up:warm_up_fitting",
    "draftmark.ingest.warmup:compile_ingest_kernels",
    "draftmark.scan.kernels:compile_scan_kernels",
    "draftmark.sql.execution.cell_kernels:compile_cell_kernels",
    "draftmark.protocols.http.json_rows:compile_json_kernel",
    "draftmark.protocols.postgres.data_rows:compile_row_kernels",
)
_MAX_PROCESS_COUNT = 8  # Each takes about 300 MB.


class _CacheMissError(Exception):
    pass


class _CacheMissListener(event.Listener):
    def on_start(self, compile_event: event.Event) -> None:
        raise _CacheMissError

    def on_end(self, compile_event: event.Event) -> None:
        pass


def compile_all_kernels() -> None:
    """Load each kernel from the cache, or compile it. Starts no thread, so the caller may fork afterwards."""
    with suppress(_CacheMissError), event.install_listener("numba:compile", _CacheMissListener()):
        return _run_warmup_functions()
    if directory := find_cache_directory():
        print(f"Compiling kernels into {directory}; this happens once and takes about a minute.", flush=True)
        if count_usable_cores() > 1:
            subprocess.run([sys.executable, "-P", "-m", __name__], stderr=subprocess.DEVNULL)
    else:
        print("Compiling kernels; set NUMBA_CACHE_DIR to a writable directory to do so only once.", flush=True)
    _run_warmup_functions()


def _run_warmup_functions() -> None:
    for name in _WARMUP_FUNCTIONS:
        pkgutil.resolve_name(name)()


def compile_signature(table: SignatureTable, signature: Signature) -> bool:
    """Return False if `signature` is outdated."""
    try:
        pkgutil.resolve_name(signature.kernel_name).compile(table.decode_arguments(signature))
    except Exception:  # numba raises errors of many types for arguments that a kernel no longer accepts.
        return False
    return True


def _fill_cache(lock_directory: Path) -> None:
    gc.set_threshold(200_000)  # The compiler allocates millions of long-lived objects.
    for name in _WARMUP_FUNCTIONS:
        pkgutil.resolve_name(name)
    table, compile_kernel = read_signatures(), Dispatcher.compile

    def compile_once(kernel: Dispatcher, argument_types: Any) -> Any:
        """A process that needs a kernel which another one is compiling waits, and then loads it from the cache."""
        if kernel.stats.cache_path is None:
            return compile_kernel(kernel, argument_types)
        with open(lock_directory / f"{kernel.py_func.__module__}.{kernel.py_func.__name__}", "w") as lock_file:
            fcntl.lockf(lock_file, fcntl.LOCK_EX)
            return compile_kernel(kernel, argument_types)

    process_count = min(count_usable_cores() + 1, _MAX_PROCESS_COUNT)  # One of them is usually waiting.
    with (
        mock.patch.object(Dispatcher, "compile", compile_once),
        ProcessPoolExecutor(process_count, multiprocessing.get_context("fork")) as pool,
    ):
        list(pool.map(partial(compile_signature, table), table.signatures))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory_name:
        _fill_cache(Path(directory_name))
