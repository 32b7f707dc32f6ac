"""Keeps the parsing and planning of long statements off the event loop."""

from collections.abc import Callable

from draftmark.concurrency.fair_share import FairExecutor, ResultT

_MAX_INLINE_SQL_LENGTH = 4096

# Parsing holds the GIL, so more threads would only delay the event loop.
_long_statement_executor = FairExecutor(1, 256, "long statements")


async def run_sql_work(function: Callable[[], ResultT], sql_length: int) -> ResultT:
    return await _long_statement_executor.run_function(function) if sql_length > _MAX_INLINE_SQL_LENGTH else function()
