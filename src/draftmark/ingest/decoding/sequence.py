"""Conversion of consecutive blocks of one input under a single notation."""

import contextlib
from collections.abc import Callable, Iterator
from typing import TypeVar

import pyarrow as pa

from draftmark.catalog.schema import TableSchema
from draftmark.ingest.decoding.blocks import NumberedRows
from draftmark.ingest.decoding.columns import convert_table
from draftmark.ingest.decoding.limits import AmbiguousInputError
from draftmark.ingest.decoding.notation import Notation
from draftmark.ingest.decoding.total_rows import TotalRowDetector

Result = TypeVar("Result")


def convert_blocks(
    schema: TableSchema,
    read_blocks: Callable[[], Iterator[NumberedRows]],
    notation: Notation,
    consume: Callable[[Iterator[pa.Table]], Result],
    checks_generated_columns: bool = True,
) -> Result:
    """Return `consume(converted blocks)`, calling it again if a later block resolves an ambiguity in an earlier one.

    A file sorted by time can spell dates as 01/02/2027 for many blocks before the first 13/02/2027.
    A gateway checks generated columns later, against the table's current definition.
    """
    while True:
        blocks = read_blocks()
        try:
            return consume(_convert_each_block(schema, blocks, notation, checks_generated_columns))
        except AmbiguousInputError:
            if not _extend_notation(schema, blocks, notation):
                raise


def _convert_each_block(
    schema: TableSchema, blocks: Iterator[NumberedRows], notation: Notation, checks_generated_columns: bool
) -> Iterator[pa.Table]:
    detector = TotalRowDetector(schema)
    for rows, row_numbers in blocks:
        converted = convert_table(schema, rows, notation, row_numbers)
        if checks_generated_columns and schema.generated_columns:
            # The SQL package takes long to import, and most clients do not need it.
            from draftmark.sql.generated_columns import check_inserted_rows

            check_inserted_rows(schema, converted, row_numbers)
        if notation.total_rows != "keep":
            detector.add_block(rows.schema, converted, row_numbers)
        yield converted
    detector.refuse_total_rows()


def _extend_notation(schema: TableSchema, blocks: Iterator[NumberedRows], notation: Notation) -> bool:
    known = (notation.decimal, len(notation.detected_date_orders))
    for rows, row_numbers in blocks:
        with contextlib.suppress(AmbiguousInputError):
            convert_table(schema, rows, notation, row_numbers)
        if known != (notation.decimal, len(notation.detected_date_orders)):
            return True
    return False
