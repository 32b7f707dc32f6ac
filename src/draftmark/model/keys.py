"""Keys: the sets of rows that get a leaf of their own.

Keys come in families: the whole table, each group column, and, with several group columns, their combination. Every
row belongs to one key of each family. Keys are numbered consecutively, family by family.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property

import numpy as np
import pyarrow as pa

from draftmark.model.columns import encode_values
from draftmark.model.container import Arrays
from draftmark.model.jit import compile_kernel
from draftmark.schema import ColumnType, TableSchema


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
            arrays[f"dictionary_{index}"] = np.frombuffer(pa.record_batch([values], ["value"]).serialize(), np.uint8)
        return arrays


def load_key_set(schema: TableSchema, arrays: Arrays) -> KeySet:
    dictionaries = []
    for index, value_type in enumerate(get_value_types(schema)):
        batch = pa.ipc.read_record_batch(pa.py_buffer(arrays[f"dictionary_{index}"]), pa.schema({"value": value_type}))
        dictionaries.append(batch.column(0))
    return KeySet(dictionaries, arrays["combinations"])


def get_value_types(schema: TableSchema) -> list[pa.DataType]:
    columns = map(schema.get_column, schema.group_columns)
    return [pa.string() if column.type is ColumnType.TEXT else pa.int64() for column in columns]


def encode_tuples(codes: Sequence[np.ndarray]) -> tuple[np.ndarray, np.ndarray]:
    """Return the distinct tuples of `codes` as int32 [position, tuple], and the index of each input in them."""
    indices = codes[0]
    for column_codes in codes[1:]:
        values, indices = encode_values(pa.array((indices.astype(np.int64) << 32) | column_codes))
    representatives = np.empty(len(values), np.int64)
    representatives[indices] = np.arange(len(indices))
    return np.array([column_codes.take(representatives) for column_codes in codes], np.int32), indices


def _build_key_set(dictionaries: list[pa.Array], codes: list[np.ndarray]) -> tuple[KeySet, list[np.ndarray]]:
    if len(dictionaries) < 2:
        return KeySet(dictionaries, np.zeros((len(dictionaries), 0), np.int32)), []
    combinations, indices = encode_tuples(codes)
    order, _ = sort_by_key(combinations[0], len(dictionaries[0]))
    ranks = np.empty_like(order)
    ranks[order] = np.arange(len(order))
    return KeySet(dictionaries, combinations.take(order, axis=1)), [ranks.take(indices)]


def extract_keys(schema: TableSchema, batch: pa.Table) -> tuple[KeySet, np.ndarray]:
    """Return the keys of `batch` and each row's key as int32 [family, row]."""
    encoded = [encode_values(batch[name].chunk(0)) for name in schema.group_columns]
    codes = [column_codes for _, column_codes in encoded]
    key_set, combination_indices = _build_key_set([values for values, _ in encoded], codes)
    row_keys = np.zeros((len(key_set.family_starts) - 1, batch.num_rows), np.int32)
    for family, indices in enumerate(codes + combination_indices, 1):
        np.add(indices, key_set.family_starts[family], out=row_keys[family])
    return key_set, row_keys


def _split_like(indices: np.ndarray, sizes: Sequence[int]) -> list[np.ndarray]:
    return np.split(indices, np.cumsum(sizes)[:-1]) if sizes else []


def merge_dictionaries(value_type: pa.DataType, dictionaries: Sequence[pa.Array]) -> tuple[pa.Array, list[np.ndarray]]:
    """Return the union of `dictionaries`, in order of appearance, and the new index of each one's values."""
    values, codes = encode_values(pa.concat_arrays([pa.array([], value_type), *dictionaries]))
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
def sort_by_key(keys: np.ndarray, key_count: int) -> tuple[np.ndarray, np.ndarray]:
    """Return the stable order of `keys`, and where each key starts in it."""
    starts = np.zeros(key_count + 1, np.int64)
    for key in keys:
        starts[key + 1] += 1
    for key in range(key_count):
        starts[key + 1] += starts[key]
    cursors = starts.copy()
    order = np.empty(len(keys), np.int32)
    for index, key in enumerate(keys):
        order[cursors[key]] = index
        cursors[key] += 1
    return order, starts
