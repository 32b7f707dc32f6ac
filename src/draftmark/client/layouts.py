"""The columns and cuts of an insert of several parts. A retry must find those of its first attempt.

ALTER TABLE changes both. An attempt with another layout conflicts in part 0, before it stores a row.
"""

from collections.abc import Callable, Iterable, Iterator
from typing import NamedTuple, TypeVar

import pyarrow as pa
from msgspec.structs import replace

from draftmark.catalog.schema import TableSchema
from draftmark.client.batching import can_have_narrow_parts, is_wide_table
from draftmark.errors import DraftmarkError, ErrorCode

MISMATCH_CODES = (
    ErrorCode.UNKNOWN_COLUMN,
    ErrorCode.INVALID_ROW,
    ErrorCode.IDEMPOTENCY_CONFLICT,
    ErrorCode.LIMIT_EXCEEDED,
)

ItemT = TypeVar("ItemT")
ResultT = TypeVar("ResultT")


class PartLayout(NamedTuple):
    schema: TableSchema  # With public names.
    is_wide: bool
    # The definition whose `to_public()` is `schema`. With it, parts name their columns as the storage does, so that a
    # concurrent ALTER TABLE neither refuses nor redirects them. Without it, they have the table's current names.
    stored: TableSchema | None = None

    @property
    def parameters(self) -> dict[str, str]:
        """The query parameters of each part."""
        return {"column_count": str(len(self.stored.columns)), "stored_names": "true"} if self.stored else {}

    def rename_columns(self, rows: pa.Table) -> pa.Table:
        """Return `rows`, which have columns of `schema`, with the names that `parameters` declares."""
        if self.stored is None:
            return rows
        names = {column.public_name: column.name for column in self.stored.columns if not column.is_dropped}
        return rows.rename_columns([names[name] for name in rows.column_names])


def get_current_layout(stored: TableSchema) -> PartLayout:
    """`stored` includes the dropped columns."""
    public = stored.to_public()
    return PartLayout(public, is_wide_table(public) or not can_have_narrow_parts(stored), stored)


def list_retry_layouts(stored: TableSchema) -> list[PartLayout]:
    """Return every layout that an earlier attempt can have had, with the columns' current or first names.

    Those with dropped columns come first, since such a column may occur only after part 0.
    """
    current = get_current_layout(stored)
    schemas = [*stored.list_retry_schemas(), stored]
    if not can_have_narrow_parts(stored):
        counts = range(len(stored.columns), stored.min_column_count - 1, -1)
        if narrow := next(filter(can_have_narrow_parts, map(stored.restore_columns, counts)), None):
            schemas.append(narrow)
    schemas += list(filter(None, map(_restore_first_names, schemas)))
    return [
        PartLayout(schema.to_public(), is_wide, schema)
        for schema in schemas
        for is_wide in (current.is_wide, not current.is_wide)
        if (is_wide_table(schema) or not can_have_narrow_parts(schema) if is_wide else can_have_narrow_parts(schema))
    ]


def _restore_first_names(schema: TableSchema) -> TableSchema | None:
    """Return None if no column was renamed, or if two would share a name. A reused name is stored with #INDEX."""
    columns = tuple(
        replace(column, renamed_to=column.name.removesuffix(f"#{index}")) if column.renamed_to else column
        for index, column in enumerate(schema.columns)
    )
    columns = tuple(replace(column, expression=None) for column in columns)  # Expressions have the current names.
    names = [column.public_name for column in columns if not column.is_dropped]
    is_renamed = names != [column.name for column in schema.to_public().columns]
    return replace(schema, columns=columns) if is_renamed and len(set(names)) == len(names) else None


def try_layouts(layouts: Iterable[ItemT], attempt: Callable[[ItemT], ResultT]) -> ResultT:
    """Return the first result of `attempt`. If no layout fits, raise the last conflict, or else the first error."""
    errors = []
    for layout in layouts:
        try:
            return attempt(layout)
        except DraftmarkError as error:
            if error.code not in MISMATCH_CODES:
                raise
            errors.append(error.with_traceback(None))  # Its frames would keep the rows of the attempt.
    raise next((error for error in reversed(errors) if error.code is ErrorCode.IDEMPOTENCY_CONFLICT), errors[0])


class ReplayBuffer(Iterable[ItemT]):
    """Repeats the items of an iterator, and its error, which `itertools.tee` would turn into an early end."""

    def __init__(self, items: Iterable[ItemT]) -> None:
        self._source = iter(items)
        self._items: list[ItemT] = []
        self._error: DraftmarkError | None = None

    def __iter__(self) -> Iterator[ItemT]:
        yield from self._items
        for item in self._read_source():
            self._items.append(item)
            yield item

    def drain_items(self) -> Iterator[ItemT]:
        """Yield all items for the last time, and keep none."""
        while self._items:
            yield self._items.pop(0)
        yield from self._read_source()

    def _read_source(self) -> Iterator[ItemT]:
        if self._error:
            raise self._error
        try:
            for item in self._source:  # noqa: UP028  # `yield from` would close the source with this generator.
                yield item
        except DraftmarkError as error:
            self._error = error
            raise
