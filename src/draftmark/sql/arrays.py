"""Conversions between Arrow and NumPy, and the numbering of groups."""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

_MAX_HASHED_NUMBER_COUNT = 1_000_000  # Arrow's hash table takes up to 240 bytes per value, and sorting about 40.
WIDE_INTEGER_TYPE = pa.decimal128(38, 0)

_NUMPY_TYPES = {
    pa.timestamp("us").id: np.dtype(np.int64),
    **{pa.type_for_alias(name).id: np.dtype(name) for name in ("int8", "int16", "int32", "int64", "uint64", "float64")},
}


def convert_to_numpy(values: pa.Array) -> np.ndarray:
    """View numbers or timestamps as int64 or float64, without a copy. The entries of NULLs are arbitrary."""
    dtype = _NUMPY_TYPES[values.type.id]
    if len(values) == 0:
        return np.empty(0, dtype)
    return np.frombuffer(values.buffers()[1], dtype, len(values), values.offset * dtype.itemsize)


def get_null_mask(values: pa.Array) -> np.ndarray:
    if values.null_count == 0:
        return np.zeros(len(values), dtype=np.bool_)
    if values.null_count == len(values):
        return np.ones(len(values), dtype=np.bool_)
    bitmap = np.frombuffer(values.buffers()[0], np.uint8)[values.offset // 8 : (values.offset + len(values) + 7) // 8]
    first_bit = values.offset % 8
    return np.unpackbits(~bitmap, bitorder="little")[first_bit : first_bit + len(values)].view(np.bool_)


def create_table(arrays: Sequence[pa.Array], names: Sequence[str], row_count: int) -> pa.Table:
    """Unlike Arrow's constructors, this keeps the `row_count` of a table without columns."""
    if not arrays:
        return pa.Table.from_arrays([pa.nulls(row_count)], [""]).select([])
    return pa.Table.from_arrays(arrays, list(names))


def filter_table(rows: pa.Table, mask: np.ndarray) -> pa.Table:
    """`rows` may have no columns."""
    if (row_count := int(np.count_nonzero(mask))) == rows.num_rows:
        return rows
    return rows.filter(pa.array(mask)) if rows.num_columns else create_table([], [], row_count)


def flip_negative_bits(bits: np.ndarray) -> np.ndarray:
    """Map float64 bit patterns to int64 ordinals that sort as the floats do. The mapping is its own inverse."""
    return bits ^ ((bits >> 63) & (2**63 - 1))


def _encode_by_hash(values: pa.Array) -> tuple[np.ndarray, int]:
    if len(values) > _MAX_HASHED_NUMBER_COUNT and values.type in (pa.int64(), pa.float64()):
        distinct_values, codes = np.unique(convert_to_numpy(values), return_inverse=True)
        codes[get_null_mask(values)] = len(distinct_values)
        return codes, len(distinct_values) + 1
    encoded = pc.dictionary_encode(values, null_encoding="encode")
    return convert_to_numpy(encoded.indices).astype(np.int64), len(encoded.dictionary)


def _encode_values(values: pa.Array, max_code_count: int) -> tuple[np.ndarray, int]:
    """Return an int64 code for each value and an upper bound of the codes. NULL has a code of its own."""
    if pa.types.is_dictionary(values.type):
        codes, code_count = convert_to_numpy(values.indices).astype(np.int64), len(values.dictionary)
    elif pa.types.is_floating(values.type):
        return _encode_by_hash(pc.add(values, 0.0))  # Adding zero turns -0.0 into 0.0.
    elif pa.types.is_int64(values.type):
        numbers = convert_to_numpy(values)
        minimum = int(numbers.min())
        code_count = int(numbers.max()) - minimum + 1
        if code_count > max_code_count:
            return _encode_by_hash(values)
        codes = numbers - minimum
    else:
        return _encode_by_hash(values)
    if not values.null_count:
        return codes, code_count
    np.putmask(codes, get_null_mask(values), code_count)
    return codes, code_count + 1


def encode_keys(keys: Sequence[pa.Array], row_count: int) -> tuple[np.ndarray, int]:
    """Return a code for each row's combination of `keys`, and an upper bound of the codes. There must be a row."""
    max_code_count = 2 * row_count + 1024
    codes, code_count = _encode_values(keys[0], max_code_count)
    for key in keys[1:]:
        key_codes, key_code_count = _encode_values(key, max_code_count)
        codes *= key_code_count
        codes += key_codes
        code_count *= key_code_count
        if code_count > max_code_count:
            codes, code_count = _encode_by_hash(pa.array(codes))
    return codes, code_count


def encode_groups(keys: Sequence[pa.Array], row_count: int) -> tuple[np.ndarray, np.ndarray]:
    """Return the group index of each row, and the index of one row of each group."""
    if not keys or row_count == 0:
        return np.zeros(row_count, dtype=np.int64), np.zeros(min(row_count, 1), dtype=np.int64)
    return compact_codes(*encode_keys(keys, row_count))


def compact_codes(codes: np.ndarray, code_count: int) -> tuple[np.ndarray, np.ndarray]:
    """Return `codes` renumbered without gaps, and the index of one row with each."""
    row_indices = np.full(code_count, -1, dtype=np.int64)
    row_indices[codes] = np.arange(len(codes))
    is_used = row_indices >= 0
    if is_used.all():
        return codes, row_indices
    return (np.cumsum(is_used) - 1).take(codes), row_indices[is_used]


def find_rows(keys: Sequence[pa.Array], table_row_count: int, row_count: int) -> np.ndarray:
    """`keys` has a table's distinct rows and then `row_count` others. Return each one's index in the table, or -1."""
    codes, row_indices = encode_groups(keys, table_row_count + row_count)
    indices = np.full(len(row_indices), -1)
    indices[codes[:table_row_count]] = np.arange(table_row_count)
    return indices[codes[table_row_count:]]
