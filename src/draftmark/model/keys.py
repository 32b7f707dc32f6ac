"""Keys: the sets of rows whose exact totals a delta has.

Keys come in families: the whole table, each group column, and, with several group columns, their combination. Every
row belongs to one key of each family. Keys are numbered consecutively, family by family.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from draftmark.model.batches import Batch
from draftmark.model.container import Arrays, join_arrow_array, split_arrow_array
from draftmark.model.jit import compile_helper, compile_kernel
from draftmark.schema import TableSchema
from draftmark.sorting import sort_by_key
from draftmark.storage_types import StorageType

_HASH_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)


@dataclass(frozen=True)
class KeySet:
    dictionaries: list[pa.Array]  # The distinct values of each group column, NULL included.
    combinations: np.ndarray  # int32 [group column, combination] of dictionary indices, sorted by the first.

    @cached_property
    def family_starts(self) -> list[int]:
        """The first key of each family, then the key count."""
        sizes = [1, *map(len, self.dictionaries)] + [self.combinations.shape[1]] * (len(self.dictionaries) > 1)
        return [0, *np.cumsum(sizes).tolist()]

    @property
    def key_count(self) -> int:
        return self.family_starts[-1]

    @property
    def first_combination(self) -> int:
        return self.family_starts[len(self.dictionaries) + 1]

    def to_arrays(self) -> Arrays:
        arrays = {"combinations": self.combinations}
        for index, values in enumerate(self.dictionaries):
            arrays.update(zip(_name_dictionary_arrays(index), split_arrow_array(values), strict=True))
        return arrays


class RowKeys(NamedTuple):
    """Rows with the same values in all group columns share a tuple, and so all their keys."""

    row_tuples: np.ndarray  # int32 [row]
    tuple_keys: np.ndarray  # int32 [family, tuple]
    tuple_row_counts: np.ndarray  # [tuple]


def load_key_set(schema: TableSchema, arrays: Arrays) -> KeySet:
    dictionaries = [
        join_arrow_array(value_type, [arrays[name] for name in _name_dictionary_arrays(index)])
        for index, value_type in enumerate(get_value_types(schema))
    ]
    return KeySet(dictionaries, arrays["combinations"])


def _name_dictionary_arrays(index: int) -> list[str]:
    return [f"dictionary_{index}_{part}" for part in ("validity", "values", "text")]


def get_value_types(schema: TableSchema) -> list[pa.DataType]:
    columns = map(schema.get_column, schema.group_columns)
    return [pa.string() if column.storage_type is StorageType.TEXT else pa.int64() for column in columns]


def _encode_values(array: pa.Array) -> tuple[pa.Array, np.ndarray]:
    """Return the distinct values of `array`, NULL included, and each element's int32 index into them."""
    encoded = pc.dictionary_encode(array, null_encoding="encode")
    return encoded.dictionary, encoded.indices.to_numpy()


@compile_helper
def _find_slot(slots: np.ndarray, pairs: np.ndarray, pair: int) -> np.int64:
    """Return the slot of an open-addressing table that holds 1 + the index of `pair` in `pairs`, or an empty one."""
    slot = np.int64((np.uint64(pair) * _HASH_MULTIPLIER) >> np.uint64(32)) & (len(slots) - 1)
    while slots[np.uint64(slot)] and pairs[np.uint32(slots[np.uint64(slot)] - 1)] != pair:
        slot = (slot + 1) & (len(slots) - 1)
    return slot


@compile_kernel
def _encode_pairs(left: np.ndarray, right: np.ndarray) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Number the distinct pairs. Return each input's number, and each number's first input and input count."""
    indices, pairs = np.empty(len(left), np.int32), np.empty(len(left), np.int64)
    first_inputs, counts = np.empty(len(left), np.int64), np.empty(len(left), np.int64)
    row = pair_count = 0
    slot_count = 1024
    while row < len(left):
        slot_count *= 4
        slots = np.zeros(slot_count, np.int32)
        for index in range(pair_count):
            slots[_find_slot(slots, pairs, pairs[index])] = index + 1
        while row < len(left) and 4 * pair_count < slot_count:
            pair = (np.int64(left[row]) << 32) ^ np.uint32(right[row])
            slot = _find_slot(slots, pairs, pair)
            if slots[slot] == 0:
                pairs[pair_count], first_inputs[pair_count], counts[pair_count] = pair, row, 0
                slots[slot] = pair_count = pair_count + 1
            indices[row] = slots[slot] - 1
            counts[np.uint32(slots[slot] - 1)] += 1
            row += 1
    return indices, first_inputs[:pair_count], counts[:pair_count]


def _number_tuples(codes: Sequence[np.ndarray]) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    def view_codes(array: np.ndarray) -> np.ndarray:  # Other array types would compile the kernel again.
        view = np.ascontiguousarray(array, np.int32).view()
        view.flags.writeable = False
        return view

    indices = codes[0]
    for column_codes in codes[1:] or codes:
        indices, first_inputs, counts = _encode_pairs(view_codes(indices), view_codes(column_codes))
    return indices, first_inputs, counts


def encode_tuples(codes: Sequence[np.ndarray]) -> tuple[np.ndarray, np.ndarray]:
    """Return the distinct tuples of `codes` as int32 [position, tuple], and the index of each input in them."""
    indices, first_inputs, _ = _number_tuples(codes)
    return np.array([column_codes.take(first_inputs) for column_codes in codes], np.int32), indices


def _build_key_set(dictionaries: list[pa.Array], codes: list[np.ndarray]) -> tuple[KeySet, list[np.ndarray]]:
    if len(dictionaries) < 2:
        return KeySet(dictionaries, np.zeros((len(dictionaries), 0), np.int32)), []
    combinations, indices = encode_tuples(codes)
    order, _ = sort_by_key(combinations[0], len(dictionaries[0]))
    ranks = np.empty_like(order)
    ranks[order] = np.arange(len(order))
    return KeySet(dictionaries, combinations.take(order, axis=1)), [ranks.take(indices)]


def _get_codes(array: pa.Array) -> np.ndarray:
    if not isinstance(array, pa.DictionaryArray):
        return _encode_values(array)[1]
    return (array.indices.fill_null(-1) if array.null_count else array.indices).to_numpy()


def extract_keys(batch: Batch) -> tuple[KeySet, RowKeys]:
    arrays = [batch.arrays[name] for name in batch.schema.group_columns]
    row_tuples, first_rows, row_counts = _number_tuples(
        [*map(_get_codes, arrays)] or [np.zeros(batch.row_count, np.int32)]
    )
    tuple_values = [array.take(first_rows) for array in arrays]
    encoded = [
        _encode_values(values.dictionary_decode() if isinstance(values, pa.DictionaryArray) else values)
        for values in tuple_values
    ]
    codes = [column_codes for _, column_codes in encoded]
    key_set, combination_indices = _build_key_set([values for values, _ in encoded], codes)
    tuple_keys = np.zeros((len(key_set.family_starts) - 1, len(first_rows)), np.int32)
    for family, indices in enumerate(codes + combination_indices, 1):
        np.add(indices, key_set.family_starts[family], out=tuple_keys[family])
    return key_set, RowKeys(row_tuples, tuple_keys, row_counts)


def _split_like(indices: np.ndarray, sizes: Sequence[int]) -> list[np.ndarray]:
    return np.split(indices, np.cumsum(sizes)[:-1]) if sizes else []


def merge_dictionaries(value_type: pa.DataType, dictionaries: Sequence[pa.Array]) -> tuple[pa.Array, list[np.ndarray]]:
    """Return the union of `dictionaries`, in order of appearance, and the new index of each one's values."""
    values, codes = _encode_values(pa.concat_arrays([pa.array([], value_type), *dictionaries]))
    return values, _split_like(codes, [len(dictionary) for dictionary in dictionaries])


def merge_key_sets(schema: TableSchema, key_sets: Sequence[KeySet]) -> tuple[KeySet, list[np.ndarray]]:
    """Return the union of `key_sets`, in order of appearance, and the new number of each one's keys."""
    dictionaries, family_maps, codes = [], [], []
    for index, value_type in enumerate(get_value_types(schema)):
        values, code_maps = merge_dictionaries(value_type, [key_set.dictionaries[index] for key_set in key_sets])
        dictionaries.append(values)
        family_maps.append(code_maps)
        parts = [code_map[part.combinations[index]] for code_map, part in zip(code_maps, key_sets, strict=True)]
        codes.append(np.concatenate([np.zeros(0, np.int32), *parts]))
    merged, combination_indices = _build_key_set(dictionaries, codes)
    for indices in combination_indices:
        family_maps.append(_split_like(indices, [key_set.combinations.shape[1] for key_set in key_sets]))
    key_maps = [
        np.concatenate(
            [np.zeros(1, np.int32)]
            + [code_maps[index] + merged.family_starts[family] for family, code_maps in enumerate(family_maps, 1)]
        )
        for index in range(len(key_sets))
    ]
    return merged, key_maps


@compile_kernel
def sum_by_key(tuple_keys: np.ndarray, tuple_values: np.ndarray, key_count: int) -> np.ndarray:
    sums = np.zeros(key_count, tuple_values.dtype)
    for keys in tuple_keys:
        for index in range(len(keys)):
            sums[keys[index]] += tuple_values[index]
    return sums
