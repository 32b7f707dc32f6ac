"""Numbers the new rows of a table with a primary key. See replaced_rows.py."""

from collections.abc import Iterator, Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import xxhash

from draftmark.catalog.replaced_rows import SEQUENCE_COLUMN, TICK_COLUMN, get_keyed_table_id, has_sequence_numbers
from draftmark.catalog.schema import TableSchema
from draftmark.packing.block_kernels import encode_numbers


def fill_hidden_columns(
    schema: TableSchema, columns: Sequence[memoryview], sequences: range, tick: int
) -> list[memoryview]:
    """Return the `columns` of a row block, in which the gateway has left the hidden ones NULL."""
    filled, names = list(columns), [column.name for column in schema.columns]
    row_order, bounds = np.arange(len(sequences), dtype=np.uint32), np.array([0, len(sequences)])
    no_nulls = np.frombuffer(b"", np.uint8)
    for name, values in (
        (SEQUENCE_COLUMN, np.arange(sequences.start, sequences.stop)),
        (TICK_COLUMN, np.full(len(sequences), tick)),
    ):
        values.flags.writeable = False  # As in the kernel's compiled signature.
        output, offsets, _ = encode_numbers(values, no_nulls, False, row_order, bounds)
        filled[names.index(name)] = memoryview(output[: offsets[-1]].tobytes())
    return filled


def offset_sequence_numbers(schema: TableSchema, shard_id: int, chunks: Iterator[pa.Table]) -> Iterator[pa.Table]:
    """Make them distinct among shards, and random, since they decide the sample. A table's id is random."""
    if not has_sequence_numbers(schema):
        return chunks
    offset = xxhash.xxh3_64_intdigest(get_keyed_table_id(schema.table_id).encode(), shard_id) >> 2

    def add_offset(rows: pa.Table) -> pa.Table:
        field = rows.field(index := rows.column_names.index(SEQUENCE_COLUMN))
        return rows.set_column(index, field, pc.add(rows[index].cast(pa.int64()), offset).cast(field.type))

    return map(add_offset, chunks)
