"""Cuts the rows of one insert into requests. The cuts depend only on the values, so every retry makes the same ones.

The limits and the keys are part of the stored format: a file that is loaded again must be cut as it was before.
"""

import hashlib
from collections.abc import Iterable, Iterator

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import xxhash

from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.schema import TableSchema
from draftmark.ingest.decoding.limits import MAX_DECODED_BYTES
from draftmark.ingest.decoding.texts import convert_texts
from draftmark.ingest.keys import split_fingerprint

MAX_PART_BYTES = 16 << 20
MAX_PART_ROW_COUNT = 1_000_000
_MAX_NARROW_ROW_BYTES = 256
VALUE_BYTES = 8
_MAX_SHARED_DICTIONARY_BYTES = 1 << 20


def derive_part_key(idempotency_key: str, part_index: int) -> str:
    """Part 0 has the key itself, so it conflicts with a single request that stored all the rows under that key."""
    if part_index == 0:
        return idempotency_key
    idempotency_key, _ = split_fingerprint(idempotency_key)
    digest = hashlib.blake2b(idempotency_key.encode(), digest_size=16).hexdigest()
    return f"{idempotency_key[:64]}/{digest}/{part_index}"


class RowFingerprint:
    """A hash of the NULLs, numbers and text lengths of canonical rows. Rows with one fingerprint are cut alike.

    It does not depend on the division into tables, or on columns of only NULLs, such as those of ADD COLUMN.
    """

    def __init__(self, schema: TableSchema) -> None:
        self.row_count = 0
        self._hashes = [(xxhash.xxh3_64(), xxhash.xxh3_64()) for _ in schema.columns]
        self._filled_indices: set[int] = set()

    def add_rows(self, rows: pa.Table) -> None:
        self.row_count += rows.num_rows
        for index, (null_hash, value_hash) in enumerate(self._hashes):
            for chunk in rows[index].chunks:
                has_nulls = chunk.null_count > 0
                null_hash.update(chunk.is_null().to_numpy(zero_copy_only=False) if has_nulls else bytes(len(chunk)))
                values = chunk.drop_null()
                if pa.types.is_dictionary(values.type):
                    values = _measure_texts(values)
                if len(values):
                    self._filled_indices.add(index)
                    value_hash.update(values.to_numpy().view(np.uint8))

    def compute_hex_digest(self) -> str:
        digests = (item.digest() for index in sorted(self._filled_indices) for item in self._hashes[index])
        return xxhash.xxh3_64_hexdigest(b"".join([self.row_count.to_bytes(8), *digests]))


def is_wide_table(schema: TableSchema) -> bool:
    return schema.raw_row_bytes > _MAX_NARROW_ROW_BYTES


def can_have_narrow_parts(schema: TableSchema) -> bool:
    """Return whether a part of MAX_PART_ROW_COUNT rows is within the gateway's limit, which counts dropped columns."""
    return schema.raw_row_bytes * MAX_PART_ROW_COUNT <= MAX_DECODED_BYTES


def cut_parts(schema: TableSchema, tables: Iterable[pa.Table], is_wide: bool | None = None) -> Iterator[pa.Table]:
    """Yield one or more requests' rows. `tables` have the type `schema.to_arrow()` and one chunk.

    `is_wide` replaces `is_wide_table(schema)`, to repeat the cuts from before a change of columns.
    """
    max_bytes, max_row_count = MAX_PART_BYTES, MAX_PART_ROW_COUNT
    if is_wide_table(schema) if is_wide is None else is_wide:
        # NULLs take memory too. Both limits change, so part 0 conflicts if ADD COLUMN made the table wide since then.
        max_bytes, max_row_count = max_bytes // 2, max_row_count // 8
    slices: list[pa.Table] = []
    row_count = size_bytes = 0
    for table in tables:
        end_offsets = np.cumsum(_measure_rows(table))
        start = 0
        while start < table.num_rows:
            if size_bytes >= max_bytes or row_count >= max_row_count:
                yield build_part(schema, slices)
                slices, row_count, size_bytes = [], 0, 0
            part_offset = (end_offsets[start - 1] if start else 0) - size_bytes
            last = int(np.searchsorted(end_offsets, part_offset + max_bytes))
            stop = min(last + 1, start + max_row_count - row_count, table.num_rows)
            slices.append(_slice_rows(schema, table, start, stop))
            row_count, size_bytes, start = row_count + stop - start, end_offsets[stop - 1] - part_offset, stop
    yield build_part(schema, slices)


def _measure_rows(table: pa.Table) -> np.ndarray:
    """Return the bytes of each row. NULL has none, so ADD COLUMN does not move a cut."""
    sizes = np.zeros(table.num_rows, np.int32)
    for values in (column.chunk(0) for column in table.columns if column.null_count < table.num_rows):
        if pa.types.is_dictionary(values.type):
            sizes += _measure_texts(values).fill_null(0).to_numpy()
        elif values.null_count:
            sizes += np.int32(VALUE_BYTES) * values.is_valid().to_numpy(zero_copy_only=False)
        else:
            sizes += VALUE_BYTES
    return sizes


def _measure_texts(values: pa.DictionaryArray) -> pa.Array:
    """Return the bytes of each value. Canonical indices are in range."""
    return pc.take(pc.binary_length(values.dictionary), values.indices, boundscheck=False)


def _slice_rows(schema: TableSchema, table: pa.Table, start: int, stop: int) -> pa.Table:
    """Remove the unused entries of large dictionaries, which every part would otherwise carry."""
    rows = table.slice(start, stop - start)
    for index, column in enumerate(schema.columns if rows.num_rows < table.num_rows else ()):
        values = rows[index].chunk(0)
        if column.type is ColumnType.TEXT and values.dictionary.nbytes > _MAX_SHARED_DICTIONARY_BYTES:
            rows = rows.set_column(index, column.name, convert_texts(values, column))
    return rows


def build_part(schema: TableSchema, slices: list[pa.Table]) -> pa.Table:
    rows = pa.concat_tables(slices or [schema.to_arrow().empty_table()]).combine_chunks()
    for index, column in enumerate(schema.columns):
        if column.type is ColumnType.NUMERIC:  # The gateway would take a scaled integer for the value.
            decimals = rows[index].combine_chunks().cast(pa.decimal128(19)).view(column.arrow_type)
            rows = rows.set_column(index, column.name, decimals)
    if is_wide_table(schema) and rows.num_rows:  # Columns of NULLs could take a narrow part past the limit of a body.
        return rows.select([index for index, each in enumerate(rows.columns) if each.null_count < len(each)] or [0])
    return rows
