"""File operations that survive a power loss, and the threads that wait for them."""

import asyncio
import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import ParamSpec, TypeVar

Parameters = ParamSpec("Parameters")
ResultT = TypeVar("ResultT")

_DISK_EXECUTOR = ThreadPoolExecutor(16, thread_name_prefix="disk")


async def run_disk_io(
    function: Callable[Parameters, ResultT], /, *arguments: Parameters.args, **options: Parameters.kwargs
) -> ResultT:
    """Run `function` in a thread for disk writes, so that a slow disk cannot fill the default executor.

    Cancellation waits for a call that has started, so that it cannot write into a successor's directory.
    """
    call = _DISK_EXECUTOR.submit(function, *arguments, **options)
    future = asyncio.wrap_future(call)
    try:
        return await asyncio.shield(future)
    except asyncio.CancelledError:
        if not call.cancel():
            await asyncio.wait([future])
        raise


def delete_file(path: Path) -> None:
    """Delete `path` if it exists: in the background if called on the event loop, and otherwise before returning."""
    unlink = partial(path.unlink, missing_ok=True)
    try:
        # The garbage collector may call this while the executor's lock is held, so the submission is deferred.
        asyncio.get_running_loop().call_soon(_DISK_EXECUTOR.submit, unlink)
    except RuntimeError:
        unlink()


def sync_directory(path: Path) -> None:
    """Make the creations, renames and deletions in directory `path` durable."""
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def create_directory(path: Path) -> None:
    """Create `path` and its missing parents durably."""
    if not path.is_dir():
        create_directory(path.parent)
        path.mkdir(exist_ok=True)
        sync_directory(path.parent)


def write_file_atomically(path: Path, data: bytes) -> None:
    temporary_path = path.with_name(path.name + ".tmp")
    with temporary_path.open("wb") as file:
        file.write(data)
        file.flush()
        os.fsync(file.fileno())
    temporary_path.replace(path)
    sync_directory(path.parent)
