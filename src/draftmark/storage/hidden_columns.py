"""Numbers the new rows of a table with a primary key. See replaced_rows.py."""

from collections.abc import Sequence

import numpy as np

from draftmark.catalog.replaced_rows import SEQUENCE_COLUMN, TICK_COLUMN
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
