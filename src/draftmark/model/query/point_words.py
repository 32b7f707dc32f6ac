"""Words: the 32-bit form of a point model's values, which scans read in place of the float64 matrix.

A category's word is its shared code. A number's is its sign times one more than the upper half of its magnitude's bits.
So words are ordered as the numbers are, only 0 has the word 0, and decoding rounds toward zero by under a millionth.
"""

import numpy as np

from draftmark.model.columns import NULL_VALUE
from draftmark.model.dictionaries import NULL_CODE, CodeMap
from draftmark.model.jit import compile_helper, compile_hot_kernel
from draftmark.model.point_model import PointModel
from draftmark.model.weights import NOT_NULL, POSITIVE, Weight
from draftmark.schema import TableSchema
from draftmark.storage_types import StorageType

PADDING_COUNT = 64  # Vector loads can pass the last word by this many.

# One weight of weights.py, times `scale`.
SLOT = np.dtype([("row", "i8"), ("kind", "i8"), ("null_word", "i8"), ("scale", "f8")])

_NULL_WORD = -0x7FF00001


@compile_helper
def encode_number(value: float) -> int:
    magnitude = (np.float64(value).view(np.int64) >> 32 & 0x7FFFFFFF) + (value != 0)
    return -magnitude if value < 0 else magnitude  # type: ignore[return-value]


@compile_helper
def decode_magnitude(word: int) -> float:
    """Return the positive part of the number of `word`."""
    return np.int64(np.int64(max(word - 1, 0)) << 32).view(np.float64)


@compile_helper
def decode_weights(words: np.ndarray, slot: np.void, weights: np.ndarray) -> None:
    """Write the weight of the SLOT `slot` for each of `words`. Its kind is not ONE."""
    null_word, scale = slot["null_word"], slot["scale"]
    if slot["kind"] == NOT_NULL:
        for index in range(len(words)):
            weights[index] = 0.0 if words[index] == null_word else 1.0
    elif slot["kind"] == POSITIVE:
        for index in range(len(words)):
            weights[index] = scale * decode_magnitude(words[index])
    else:
        for index in range(len(words)):
            weights[index] = scale * decode_magnitude(0 if words[index] == null_word else -words[index])


@compile_hot_kernel
def _encode_numbers(values: np.ndarray, words: np.ndarray) -> None:
    for point in range(len(words)):
        words[point] = encode_number(values[point])


@compile_hot_kernel
def _encode_texts(values: np.ndarray, shared_codes: np.ndarray, words: np.ndarray) -> None:
    for point in range(len(words)):
        words[point] = NULL_CODE if values[point] == NULL_VALUE else shared_codes[np.uint32(values[point])]


def map_code_rows(schema: TableSchema) -> dict[str, int]:
    """Return the row of words of each category. Those of integers follow the columns' rows, which have their values."""
    rows = {each.name: index for index, each in enumerate(schema.columns) if each.storage_type is StorageType.TEXT}
    integer_names = [name for name in schema.group_columns if name not in rows]
    return rows | {name: row for row, name in enumerate(integer_names, len(schema.columns))}


def describe_slot(schema: TableSchema, weight: Weight, unit: float = 1.0) -> tuple[int, int, int, float]:
    column, kind = weight
    null_word = NULL_CODE if schema.columns[column].storage_type is StorageType.TEXT else _NULL_WORD
    return column, kind, null_word, 1 / unit if kind >= POSITIVE else 1.0


def encode_points(model: PointModel, code_maps: dict[str, CodeMap]) -> np.ndarray:
    """Return words[row, point]."""
    code_rows, group_columns = map_code_rows(model.schema), model.schema.group_columns
    shape = max(len(model.summaries), max(code_rows.values(), default=0) + 1), len(model.multiplicities)
    words = np.empty(shape[0] * shape[1] + PADDING_COUNT, np.int32)[:-PADDING_COUNT].reshape(shape)
    for row, summary in enumerate(model.summaries):
        if summary.type is not StorageType.TEXT:
            _encode_numbers(model.values[row], words[row])
        elif summary.name not in group_columns:
            _encode_texts(model.values[row], code_maps[summary.name].codes, words[row])
    for name, keys, first_key in zip(group_columns, model.point_keys, model.keys.family_starts[1:], strict=False):
        words[code_rows[name]] = code_maps[name].codes.take(keys - first_key)
    return words
