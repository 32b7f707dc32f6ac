"""Loads every kernel before a process serves, and fills a cold cache in parallel.

A kernel's argument types are known only once a warm-up function calls it, and most calls depend on earlier ones. So
`python -m draftmark.cluster.kernels` does a dry run of the warm-up: a kernel that returns nothing is compiled in a
forked process, and its call is skipped. The dry run only fills the cache; whatever it misses is compiled afterwards.
"""

import gc
import multiprocessing
import pkgutil
import subprocess
import sys
from collections.abc import Callable
from contextlib import suppress
from typing import Any
from unittest import mock

import numba
from numba.core import event
from numba.core.dispatcher import Dispatcher

from draftmark.cores import count_usable_cores
from draftmark.kernel_cache import find_cache_directory

_WARMUP_FUNCTIONS = (
    "draftmark.model.warmup:compile_kernels",
    "draftmark.ingest.warmup:compile_ingest_kernels",
    "draftmark.scan.kernels:compile_scan_kernels",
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
        if _count_processes() > 1:
            subprocess.run([sys.executable, "-P", "-m", __name__], stderr=subprocess.DEVNULL)
    else:
        print("Compiling kernels; set NUMBA_CACHE_DIR to a writable directory to do so only once.", flush=True)
    _run_warmup_functions()


def _run_warmup_functions() -> None:
    for name in _WARMUP_FUNCTIONS:
        pkgutil.resolve_name(name)()


def _count_processes() -> int:
    return min(count_usable_cores(), _MAX_PROCESS_COUNT)


def _fill_cache() -> None:
    gc.set_threshold(200_000)  # The compiler allocates millions of long-lived objects.
    context = multiprocessing.get_context("fork")
    slots = context.Semaphore(_count_processes())
    compile_for_arguments = Dispatcher._compile_for_args  # type: ignore[attr-defined]
    started_signatures = set()

    def compile_in_slot(kernel: Dispatcher, arguments: tuple[Any, ...]) -> None:
        with slots:
            compile_for_arguments(kernel, *arguments)

    def defer_compilation(kernel: Dispatcher, *arguments: Any) -> Callable[..., Any]:
        if kernel.py_func.__annotations__.get("return", True) is not None:
            return compile_for_arguments(kernel, *arguments)
        if (signature := (kernel, *map(numba.typeof, arguments))) not in started_signatures:
            started_signatures.add(signature)
            context.Process(target=compile_in_slot, args=(kernel, arguments)).start()
        return lambda *_: None

    with mock.patch.object(Dispatcher, "_compile_for_args", defer_compilation):
        for name in _WARMUP_FUNCTIONS:
            context.Process(target=lambda name=name: pkgutil.resolve_name(name)()).start()


if __name__ == "__main__":
    _fill_cache()
