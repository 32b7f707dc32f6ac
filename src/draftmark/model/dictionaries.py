"""Codes for the values of a category that are the same in all models of a table.

A dictionary only grows, so a model is encoded once and keeps its codes through all the model sets that contain it.
"""

import threading
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
import pyarrow as pa

from draftmark.model.keys import merge_dictionaries

NULL_CODE = 0

_MAX_GROWTH = 2  # A dictionary that grew by this factor is replaced, which drops the values of deleted models.


class Dictionary:
    """Append-only and thread-safe. It refers to no model, and is freed with the last one that uses it."""

    def __init__(self, value_type: pa.DataType) -> None:
        self.values = pa.nulls(1, value_type)
        self._initial_size = 0
        self._lock = threading.Lock()

    def is_reusable(self, model_values: Sequence[pa.Array]) -> bool:
        return len(self.values) <= _MAX_GROWTH * min(self._initial_size, sum(map(len, model_values)))

    def encode_values(self, model_values: Sequence[pa.Array]) -> list["CodeMap"]:
        with self._lock:
            self.values, (_, *code_arrays) = merge_dictionaries(self.values.type, [self.values, *model_values])
            self._initial_size = self._initial_size or len(self.values)
        return [CodeMap(self, np.array(codes, np.int32)) for codes in code_arrays]


class CodeMap:
    def __init__(self, dictionary: Dictionary, codes: np.ndarray) -> None:
        self.dictionary = dictionary
        self.codes = codes  # The dictionary's code of each of one model's values.
        self.indices = np.full(codes.max(initial=-1) + 2, -1, np.int32)  # By code: the inverse, or -1.
        self.indices[codes] = np.arange(len(codes), dtype=np.int32)

    def find_indices(self, codes: np.ndarray) -> np.ndarray:
        """Return the model's index of the value with each of `codes`, or -1 if the model lacks it."""
        return self.indices.take(codes, mode="clip")


@dataclass(frozen=True)
class SharedDictionary:
    """The values of one category over a list of models. It may also hold values that none of them has."""

    values: pa.Array
    code_maps: list[CodeMap]


def share_dictionary(
    value_type: pa.DataType, model_values: Sequence[pa.Array], known_maps: Sequence[CodeMap | None]
) -> SharedDictionary:
    """Encode `model_values` with one dictionary, keeping as many of the models' `known_maps` as possible."""
    dictionaries = [code_map.dictionary for code_map in known_maps if code_map]
    dictionary = max(dictionaries, key=dictionaries.count, default=None)
    if dictionary is None or not dictionary.is_reusable(model_values):
        dictionary = Dictionary(value_type)
    code_maps = {index: each for index, each in enumerate(known_maps) if each and each.dictionary is dictionary}
    if missing := [index for index in range(len(model_values)) if index not in code_maps]:
        code_maps.update(
            zip(missing, dictionary.encode_values([model_values[index] for index in missing]), strict=True)
        )
    return SharedDictionary(dictionary.values, [code_maps[index] for index in range(len(model_values))])
