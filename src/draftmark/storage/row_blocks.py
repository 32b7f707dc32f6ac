"""Row blocks: the columnar encoding of rows in log entries and in memory.

A block is one byte string per column. One kernel call per column encodes the blocks of all shards, or decodes any
number of blocks, so the interpreter's work does not grow with the number of shards times columns.
"""

from collections.abc import Sequence
from itertools import pairwise

import numpy as np
import pyarrow as pa

from draftmark.catalog.schema import TableSchema
from draftmark.catalog.storage_types import ARROW_TYPES, StorageType
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.packing.block_kernels import decode_column, encode_numbers, encode_text
from draftmark.sql.arrays import create_table
from draftmark.storage.column_buffers import combine_column, view_column
from draftmark.storage.shard_state import TickBlock


def encode_blocks(rows: pa.Table, row_order: np.ndarray, bounds: np.ndarray) -> list[list[memoryview]]:
    """Return the columns of each block; block i has the rows row_order[bounds[i]:bounds[i + 1]] and is not empty."""
    blocks: list[list[memoryview]] = [[] for _ in range(len(bounds) - 1)]
    for column in rows.columns:
        values, is_valid, text_offsets, text_bytes = view_column(combine_column(column))
        if text_offsets is None or text_bytes is None:
            output, offsets, _ = encode_numbers(values, is_valid, column.type == pa.float64(), row_order, bounds)
        else:
            output, offsets = encode_text(values, is_valid, text_offsets, text_bytes, row_order, bounds)
        output_view = output.data
        for block, (start, stop) in zip(blocks, pairwise(offsets.tolist()), strict=True):
            block.append(output_view[start:stop])
    return blocks


def expand_block_ticks(blocks: Sequence[TickBlock]) -> np.ndarray:
    """Return the tick of each new row."""
    return np.repeat([block.tick for block in blocks], [block.row_count for block in blocks])


def decode_blocks(
    schema: TableSchema, blocks: Sequence[TickBlock], column_names: Sequence[str], indices: np.ndarray | None = None
) -> pa.Table:
    arrays = [decode_block_column(schema, blocks, name, indices) for name in column_names]
    row_count = sum(block.row_count for block in blocks) if indices is None else len(indices)
    return create_table(arrays, column_names, row_count)


def decode_block_column(
    schema: TableSchema, blocks: Sequence[TickBlock], column_name: str, indices: np.ndarray | None = None
) -> pa.Array:
    """Return the new rows of `blocks` in order, or those of them at `indices`.

    A column that was appended after a block was written is NULL.
    """
    column = schema.get_column(column_name)
    index = schema.columns.index(column)
    row_counts = [block.encoded_row_count for block in blocks]
    data = b"".join(
        block.columns[index] if index < len(block.columns) else (-row_count).to_bytes(8, "little", signed=True)
        for block, row_count in zip(blocks, row_counts, strict=True)
    )
    if any(block.new_pieces for block in blocks):
        pieces = [piece for block in blocks for piece in block.new_pieces or [(block.row_count, True)]]
        piece_row_counts, is_new = zip(*pieces, strict=True)
        new_indices = np.flatnonzero(np.repeat(is_new, piece_row_counts))
        indices = new_indices if indices is None else new_indices[indices]
    return _decode_array(data, sum(row_counts), column.storage_type, indices)


def _decode_array(data: bytes, row_count: int, storage_type: StorageType, indices: np.ndarray | None) -> pa.Array:
    is_text = storage_type is StorageType.TEXT
    try:
        values, flags, text_offsets, text_bytes = decode_column(np.frombuffer(data, np.uint8), row_count, is_text)
    except ValueError as error:
        raise DraftmarkError(ErrorCode.CORRUPT_DATA, str(error)) from None
    if indices is not None:
        values, flags, row_count = values[indices], flags[indices], len(indices)
    null_count = row_count - np.count_nonzero(flags)
    if null_count == row_count:
        return pa.nulls(row_count, ARROW_TYPES[storage_type])
    validity = pa.py_buffer(np.packbits(flags, bitorder="little")) if null_count else None
    if not is_text:
        return pa.Array.from_buffers(ARROW_TYPES[storage_type], row_count, [validity, pa.py_buffer(values)], null_count)
    text_buffers = [None, pa.py_buffer(text_offsets.astype(np.int32)), pa.py_buffer(text_bytes)]
    texts = pa.Array.from_buffers(pa.string(), len(text_offsets) - 1, text_buffers)
    if len(texts) > row_count:  # Then fewer are hashed.
        used, values = np.unique(values, return_inverse=True)
        texts = texts.take(used)
    entries = texts.dictionary_encode()
    codes = pa.py_buffer(view_column(entries).values.take(values))
    return pa.DictionaryArray.from_buffers(entries.type, row_count, [validity, codes], entries.dictionary, null_count)
