"""Alternative ways to one result, started one after another until one succeeds."""

import asyncio
from collections.abc import Callable, Coroutine, Sequence
from typing import Any, TypeVar

from draftmark.concurrency.tasks import cancel_tasks
from draftmark.errors import DraftmarkError

ResultT = TypeVar("ResultT")


async def run_hedged(attempts: Sequence[Callable[[], Coroutine[Any, Any, ResultT]]], hedge_after_s: float) -> ResultT:
    """Start the next of the non-empty `attempts` when one raises a DraftmarkError, or after `hedge_after_s`.

    Return the first result, or raise the last error.
    """
    untried, running = list(attempts), set[asyncio.Task[ResultT]]()
    try:
        while True:
            if untried:
                running.add(asyncio.create_task(untried.pop(0)()))
            timeout_s = hedge_after_s if untried else None
            for task in (await asyncio.wait(running, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED))[0]:
                running.remove(task)
                if not isinstance(task.exception(), DraftmarkError) or not (untried or running):
                    return task.result()
    finally:
        await cancel_tasks(running)
