"""Runs the SQL executor so that its array work on a large result does not block the event loop.

The executor is a coroutine that awaits only its source. Given a source that yields each call instead of making it, the
coroutine can be advanced from any thread, while the calls themselves are made on the loop.
"""

import asyncio
import types
from collections.abc import Awaitable, Callable, Coroutine, Generator
from functools import partial
from typing import Any

from draftmark.sql.aggregation import GroupEstimates
from draftmark.sql.executor import RowSource, SelectResult, execute_select
from draftmark.sql.plan import SelectPlan

MAX_INLINE_GROUP_COUNT = 30_000

_SourceCall = Callable[[], Awaitable[Any]]


@types.coroutine
def _yield_call(call: _SourceCall) -> Generator[_SourceCall, Any, Any]:
    return (yield call)


class _YieldingSource:
    def __init__(self, source: RowSource) -> None:
        self._source = source

    async def aggregate(self, *arguments: Any, **keywords: Any) -> Any:
        return await _yield_call(partial(self._source.aggregate, *arguments, **keywords))

    async def preview_rows(self, *arguments: Any, **keywords: Any) -> Any:
        return await _yield_call(partial(self._source.preview_rows, *arguments, **keywords))


async def run_select(plan: SelectPlan, source: RowSource) -> SelectResult:
    execution = execute_select(plan, _YieldingSource(source))
    step = _advance_execution(execution, None)
    is_large = False
    while not isinstance(step, SelectResult):
        value = await step()
        is_large |= (value.group_count if isinstance(value, GroupEstimates) else len(value)) > MAX_INLINE_GROUP_COUNT
        if is_large:
            step = await asyncio.to_thread(_advance_execution, execution, value)
        else:
            step = _advance_execution(execution, value)
    return step


def _advance_execution(execution: Coroutine[Any, Any, SelectResult], value: object) -> _SourceCall | SelectResult:
    try:
        return execution.send(value)
    except StopIteration as stop:
        return stop.value
