"""The limit on the size of a result, as opposed to its length or width alone."""

from draftmark.errors import DraftmarkError, ErrorCode

MAX_CELL_COUNT = 10_000_000


def check_cell_count(group_count: int, column_count: int) -> None:
    """`column_count` is the number of aggregates or of output columns, without their bounds."""
    if group_count * column_count > MAX_CELL_COUNT:
        raise DraftmarkError(
            ErrorCode.LIMIT_EXCEEDED,
            f"{group_count:,} groups of {column_count} aggregates or output columns exceed the limit of "
            f"{MAX_CELL_COUNT:,} cells; use coarser groups, narrower filters or fewer columns",
        )
