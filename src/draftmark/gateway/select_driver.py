"""Runs the SQL executor so that its array work on a large result does not block the event loop.

The executor is a coroutine that awaits only its source. Given a source that yields each call instead of making it, the
coroutine can be advanced from any thread, while the calls themselves are made on the loop.
"""

import types
from collections.abc import Awaitable, Callable, Coroutine, Generator, Sized
from contextlib import suppress
from functools import partial
from typing import Any

import pyarrow as pa

from draftmark.arrays.table_sizes import MAX_SLICE_BYTES, measure_decoded_table, measure_table
from draftmark.concurrency.fair_share import FairExecutor, ResultT
from draftmark.concurrency.query_budget import ByteScope, CpuLimitError, charge_bytes, limit_cpu_time
from draftmark.sql.aggregation import GroupEstimates
from draftmark.sql.execution.executor import execute_select
from draftmark.sql.execution.results import SelectResult
from draftmark.sql.execution.row_sources import RowSource
from draftmark.sql.execution.single_scan import find_single_scan
from draftmark.sql.planning.plan import SelectPlan

MAX_INLINE_GROUP_COUNT = 30_000
MAX_INLINE_ARRAY_COST_S = 0.01

_MAX_UNMETERED_BYTES = 4 << 20
_MAX_CELL_BYTES = 48  # An estimate and its bounds, as decimals.

_SourceCall = Callable[[], Awaitable[Any]]

_executor = FairExecutor(2, 256, "large results")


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

    def get_table_source(self, table_name: str) -> RowSource:
        return _YieldingSource(self._source.get_table_source(table_name))


async def run_array_work(function: Callable[[], ResultT], group_count: int) -> ResultT:
    """Call `function`, which has no side effects, on the event loop. If it proves slow, call it again in a thread."""
    if group_count <= MAX_INLINE_GROUP_COUNT:
        with suppress(CpuLimitError), ByteScope(), limit_cpu_time(MAX_INLINE_ARRAY_COST_S):
            return function()
    with ByteScope():
        return await _executor.run_function(function)


async def run_select(plan: SelectPlan, source: RowSource, max_absolute_error: float = 0.0) -> SelectResult:
    if (scan := find_single_scan(plan)) is None:
        return await run_steps(partial(execute_select, plan, max_absolute_error=max_absolute_error), source)
    estimates = await source.aggregate(scan.aggregation, scan.selector)
    if plan.stage.evaluates_only_slots and _is_small(estimates, len(plan.stage.outputs)):
        return scan.build_result(estimates, max_absolute_error)

    def build_result() -> SelectResult:
        charge_bytes(_measure_input(estimates), "the groups or rows")
        return _check_result_size(scan.build_result(estimates, max_absolute_error))

    return await run_array_work(build_result, estimates.group_count)


async def run_steps(execute: Callable[[RowSource], Coroutine[Any, Any, ResultT]], source: RowSource) -> ResultT:
    """Start on the event loop. After a large input or a slow step, start again in a thread, with the same inputs."""
    inputs: list[Any] = [None]
    with suppress(CpuLimitError), ByteScope():
        execution = execute(_YieldingSource(source))
        while _count_rows(inputs[-1]) <= MAX_INLINE_GROUP_COUNT:
            with limit_cpu_time(MAX_INLINE_ARRAY_COST_S):
                step = _advance_execution(execution, inputs[-1])
            if not isinstance(step, partial):
                return step
            inputs.append(await step())
    with ByteScope():
        execution = execute(_YieldingSource(source))
        while True:
            step = await _executor.run_function(partial(_advance_execution, execution, inputs.pop(0)))
            if not isinstance(step, partial):
                return step
            if not inputs:
                inputs.append(await step())


def _is_small(estimates: GroupEstimates, output_count: int) -> bool:
    """Return whether copying columns of `estimates` to `output_count` outputs needs no limit on time or bytes."""
    size_bytes = _MAX_CELL_BYTES * estimates.group_count
    for values in (*estimates.keys, *[interval.estimate for interval in estimates.measures]):
        if type(values) not in (pa.Int64Array, pa.DoubleArray):
            size_bytes = max(size_bytes, 3 * values.get_total_buffer_size())
    column_count = max(output_count, len(estimates.measures))
    return estimates.group_count <= MAX_INLINE_GROUP_COUNT and size_bytes * column_count <= _MAX_UNMETERED_BYTES


def _count_rows(value: GroupEstimates | Sized | None) -> int:
    return value.group_count if isinstance(value, GroupEstimates) else len(value or ())


def _measure_input(value: GroupEstimates | pa.Table) -> int:
    if isinstance(value, pa.Table):
        return measure_decoded_table(value)
    key_bytes = sum(key.get_total_buffer_size() for key in value.keys)
    return key_bytes + sum(
        interval.estimate.get_total_buffer_size() * (1 if interval.low is interval.estimate else 3)
        for interval in value.measures
    )


def _advance_execution(execution: Coroutine[Any, Any, Any], value: object) -> Any:
    """Return the next call of the source, which is a `partial`, or the result."""
    if value is not None:
        charge_bytes(_measure_input(value), "the groups or rows")
    try:
        return execution.send(value)
    except StopIteration as stop:
        return _check_result_size(stop.value) if isinstance(stop.value, SelectResult) else stop.value


def _check_result_size(result: SelectResult) -> SelectResult:
    if result.table.get_total_buffer_size() * result.table.num_columns > MAX_SLICE_BYTES:
        charge_bytes(measure_table(result.table), "the result")
    return result
