"""Selection of the first rows of a table, in any order or by sort keys."""

from collections.abc import Iterable

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from draftmark.arrays.table_sizes import measure_decoded_table
from draftmark.catalog.schema import TableSchema
from draftmark.concurrency.query_budget import ByteScope, charge_bytes
from draftmark.scan.predicates import match_rows
from draftmark.sql.aggregation import Predicate, RowOrder
from draftmark.sql.evaluation.frames import Frame, build_exact_interval
from draftmark.sql.evaluation.row_expressions import evaluate_rows
from draftmark.sql.execution.selection import sort_frame
from draftmark.sql.expressions import Slot, SortKey, SqlType

PREVIEW_COPY_COUNT = 3  # Encoding and sending a preview, or receiving and combining it, copies it twice.


class Preview(msgspec.Struct, frozen=True):
    """`columns` includes those that `order` reads."""

    columns: tuple[str, ...]
    predicate: Predicate
    limit: int
    order: tuple[RowOrder, ...] = ()


def create_preview_schema(schema: TableSchema, columns: tuple[str, ...]) -> pa.Schema:
    """Return the schema of a preview. Text is plain: a dictionary would carry the values of rows that were left out."""
    fields = [schema.to_arrow().field(name) for name in columns]
    return pa.schema(
        [field.with_type(pa.string()) if pa.types.is_dictionary(field.type) else field for field in fields]
    )


def find_first_rows(preview: Preview, rows: pa.Table, is_match: np.ndarray) -> np.ndarray:
    indices, columns, sort_keys = np.flatnonzero(is_match), [], []
    for index, key in enumerate(preview.order):
        values = evaluate_rows(key.expression, rows, is_match)
        if pa.types.is_dictionary(values.type):
            values = pc.rank(values.dictionary, tiebreaker="dense").cast(pa.int64()).take(values.indices)
        columns.append(build_exact_interval(values))
        sort_keys.append(SortKey(Slot(index, SqlType(key.expression.type)), key.is_descending, key.is_nulls_first))
    return indices[sort_frame(tuple(sort_keys), Frame(columns, len(indices)), preview.limit)]


def merge_previews(preview: Preview, tables: list[pa.Table]) -> pa.Table:
    """Return the first rows of `tables`, in order."""
    rows = pa.concat_tables(tables)
    with ByteScope():
        charge_bytes(PREVIEW_COPY_COUNT * rows.nbytes, "the rows of the preview")
        return rows.take(find_first_rows(preview, rows, np.ones(rows.num_rows, dtype=np.bool_)))


def collect_preview(schema: TableSchema, preview: Preview, chunks: Iterable[pa.Table]) -> pa.Table:
    preview_schema = create_preview_schema(schema, preview.columns)
    tables, remaining_count = [preview_schema.empty_table()], preview.limit
    for chunk in chunks:
        indices = find_first_rows(preview, chunk, match_rows(preview.predicate, chunk))[:remaining_count]
        rows = chunk.select(preview.columns).take(indices)
        size_bytes = PREVIEW_COPY_COUNT * measure_decoded_table(rows)
        charge_bytes(size_bytes, "the rows of the preview")
        tables.append(rows.cast(preview_schema))
        if preview.order:
            charge_bytes(-size_bytes, "the rows of the preview")
            tables = [merge_previews(preview, tables)]
        elif not (remaining_count := remaining_count - len(indices)):
            break
    return pa.concat_tables(tables)
