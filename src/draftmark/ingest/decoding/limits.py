"""Limits on one batch, and the errors that name a bad value."""

from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from typing import NamedTuple

from draftmark.errors import DraftmarkError, ErrorCode

MAX_BODY_BYTES = 512 << 20
MAX_DECODED_BYTES = 512 << 20
MAX_BATCH_ROWS = 10_000_000
MAX_TEXT_BYTES = 65_535
MAX_INPUT_COLUMNS = 2_000

_SCHEMA_ITEM_BYTES, _SCHEMA_TEXT_COPY_COUNT = 512, 8


class DecodingBudget(NamedTuple):
    max_decoded_bytes: int = MAX_DECODED_BYTES
    allows_slow_steps: bool = True


class BudgetExceededError(Exception):
    """The body may be valid, but decoding it needs a larger DecodingBudget."""


_budget: ContextVar[DecodingBudget | None] = ContextVar("decoding_budget", default=None)


class InvalidCellError(DraftmarkError):
    """A value cannot be stored in its column."""


class AmbiguousInputError(InvalidCellError):
    """A value has two readings. A later part of the same file may still determine the notation."""


def make_input_error(message: str) -> DraftmarkError:
    return DraftmarkError(ErrorCode.INVALID_ROW, message)


def quote_value(value: object) -> str:
    text = repr(value)
    return text if len(text) <= 80 else text[:77] + "..."


@contextmanager
def apply_budget(budget: DecodingBudget) -> Iterator[None]:
    """Make the checks below raise BudgetExceededError before decoding exceeds `budget`."""
    token = _budget.set(budget)
    try:
        yield
    finally:
        _budget.reset(token)


def check_slow_step() -> None:
    """Call before a step whose time is not bounded by the decoded size, or that runs Python code for each value."""
    if (budget := _budget.get()) and not budget.allows_slow_steps:
        raise BudgetExceededError


def check_decoded_size(size_bytes: int, row_count: int = 0) -> None:
    if row_count > MAX_BATCH_ROWS:
        raise DraftmarkError(ErrorCode.LIMIT_EXCEEDED, f"the batch exceeds {MAX_BATCH_ROWS:,} rows; split it")
    if size_bytes > MAX_DECODED_BYTES:
        raise DraftmarkError(
            ErrorCode.LIMIT_EXCEEDED, f"the decoded batch exceeds {MAX_DECODED_BYTES >> 20} MiB; split it"
        )
    if (budget := _budget.get()) and size_bytes > budget.max_decoded_bytes:
        raise BudgetExceededError


class SchemaCharge:
    """The memory that the schemas and metadata of one body will take, which is limited like that of its rows."""

    def __init__(self) -> None:
        self._size_bytes = 0

    def add_item(self, text_bytes: int) -> None:
        """Charge a field or a metadata entry with its texts."""
        self._size_bytes += _SCHEMA_ITEM_BYTES + _SCHEMA_TEXT_COPY_COUNT * text_bytes
        check_decoded_size(self._size_bytes)

    @staticmethod
    def check_field_count(field_count: int) -> None:
        """Arrow takes quadratic time for fields of one name."""
        if field_count > MAX_INPUT_COLUMNS:
            raise make_input_error(f"the input has more than {MAX_INPUT_COLUMNS} columns")
