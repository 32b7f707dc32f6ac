"""Key groups: the part of a group's identity that comes from group columns, and the keys that make up each."""

from collections.abc import Callable, Hashable, Sequence
from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np
import pyarrow as pa

from draftmark.model.base_model import Model
from draftmark.model.keys import encode_tuples, get_value_types, merge_dictionaries
from draftmark.model.regions import Box
from draftmark.schema import TableSchema

_MAX_CACHED_BYTES = 32 << 20  # Per KeyGroups.
_MAX_CACHED_ARRAYS = 1024


@dataclass(frozen=True)
class SharedDictionary:
    """The values of one group column over a list of models."""

    values: pa.Array
    code_maps: list[np.ndarray]  # Per model, the position in `values` of each of its own values.

    @cached_property
    def own_codes(self) -> np.ndarray:
        """[model, position in `values`]: the inverse of `code_maps`, with -1 where a model lacks the value."""
        own_codes = np.full((len(self.code_maps), len(self.values)), -1, np.int32)
        for row, code_map in zip(own_codes, self.code_maps, strict=True):
            row[code_map] = np.arange(len(code_map))
        return own_codes


def build_dictionaries(schema: TableSchema, models: Sequence[Model]) -> dict[str, SharedDictionary]:
    return {
        name: SharedDictionary(*merge_dictionaries(value_type, [model.keys.dictionaries[index] for model in models]))
        for index, (name, value_type) in enumerate(zip(schema.group_columns, get_value_types(schema), strict=True))
    }


@dataclass(frozen=True, eq=False)
class Selection:
    """Some keys of one family of one model."""

    family_keys: range
    keys: np.ndarray  # int32
    groups: np.ndarray  # int32
    codes: dict[str, np.ndarray]  # The keys' shared codes in each referenced group column.

    @cached_property
    def group_of_key(self) -> np.ndarray:
        """[key - family_keys.start], with -1 for a key that is not selected."""
        group_of_key = np.full(len(self.family_keys), -1, np.int32)
        group_of_key[self.keys - self.family_keys.start] = self.groups
        return group_of_key

    def take(self, is_kept: np.ndarray) -> "Selection":
        indices = is_kept.nonzero()[0]
        codes = {name: column_codes[indices] for name, column_codes in self.codes.items()}
        return Selection(self.family_keys, self.keys[indices], self.groups[indices], codes)

    def restrict(self, masks: Box) -> "Selection":
        selection = self
        for name, mask in masks.items():
            assert isinstance(mask, np.ndarray)
            selection = selection.take(mask.take(selection.codes[name]))
        return selection


class KeyGroups:
    """Selects each model's keys that any of `boxes` can match, from the coarsest family that tells them apart."""

    def __init__(
        self,
        dictionaries: dict[str, SharedDictionary],
        models: Sequence[Model],
        grouped: Sequence[str],
        boxes: Sequence[Box],
    ) -> None:
        self._dictionaries = dictionaries
        names = list(dictionaries)
        referenced = [name for name in names if name in grouped or any(name in box for box in boxes)]
        self.family = len(names) + 1 if len(referenced) > 1 else names.index(referenced[0]) + 1 if referenced else 0
        self.has_combinations = len(referenced) > 1
        self.masks: Box = {
            name: np.any([np.asarray(box[name]) for box in boxes], 0) if len(boxes) > 1 else boxes[0][name]
            for name in referenced
            if boxes and all(name in box for box in boxes)
        }
        self._arrays: dict[Hashable, np.ndarray] = {}
        matches = {name: mask.nonzero()[0] for name, mask in self.masks.items() if isinstance(mask, np.ndarray)}
        selections = [self._select_keys(model, index, referenced, matches) for index, model in enumerate(models)]
        self.group_count = 1
        self._group_codes: dict[str, np.ndarray] = {}
        groups = [selection.groups for selection in selections]
        if len(grouped) == 1:
            groups = [selection.codes[grouped[0]] for selection in selections]
            self.group_count = len(dictionaries[grouped[0]].values)
            if grouped[0] in matches:
                self._group_codes[grouped[0]] = codes = matches[grouped[0]]
                self.group_count = len(codes)
                groups = [codes.searchsorted(model_codes).astype(np.int32) for model_codes in groups]
        elif grouped:
            empty = np.zeros(0, np.int32)
            tuples, indices = encode_tuples(
                [np.concatenate([empty, *(each.codes[name] for each in selections)]) for name in grouped]
            )
            self._group_codes, self.group_count = dict(zip(grouped, tuples, strict=True)), tuples.shape[1]
            groups = np.split(indices, np.cumsum([len(selection.keys) for selection in selections]))[:-1]
        if grouped:
            pairs = zip(selections, groups, strict=True)
            selections = [replace(selection, groups=np.array(each, np.int32)) for selection, each in pairs]
        self.selections = selections

    def _select_keys(
        self, model: Model, model_index: int, referenced: list[str], matches: dict[str, np.ndarray]
    ) -> Selection:
        """`matches` holds the shared codes that each mask allows."""
        names, family_keys = list(self._dictionaries), range(*model.keys.family_starts[self.family : self.family + 2])
        code_maps = {name: self._dictionaries[name].code_maps[model_index] for name in referenced}
        # A family is ordered by this column, so its mask selects keys without a pass over the others.
        leading = names[0] if self.has_combinations else next(iter(referenced), "")
        if leading in matches:
            keys = self._dictionaries[leading].own_codes[model_index].take(matches[leading])
            keys = keys[keys >= 0]
            if self.has_combinations:
                stops = model.combination_starts[keys + 1]
                counts = stops - model.combination_starts[keys]
                keys = ((stops - counts.cumsum()).repeat(counts) + np.arange(counts.sum())).astype(np.int32)
        else:
            keys = np.arange(len(family_keys), dtype=np.int32)
        codes = {
            name: code_map.take(
                model.keys.combinations[names.index(name)].take(keys) if self.has_combinations else keys
            )
            for name, code_map in code_maps.items()
        }
        selection = Selection(family_keys, keys + np.int32(family_keys.start), np.zeros(len(keys), np.int32), codes)
        return selection.restrict({name: mask for name, mask in self.masks.items() if name != leading})

    def get_cached_array(self, key: Hashable, compute_array: Callable[[], np.ndarray]) -> np.ndarray:
        """Return the result of `compute_array`, which depends only on `key`. The caller must not modify it."""
        array = self._arrays.get(key)
        if array is None:
            array = compute_array()
            if len(self._arrays) >= min(_MAX_CACHED_ARRAYS, _MAX_CACHED_BYTES // max(array.nbytes, 1)):
                self._arrays.clear()
            self._arrays[key] = array
        return array

    def get_labels(self, name: str, groups: np.ndarray) -> pa.Array:
        return self._dictionaries[name].values.take(self._group_codes[name][groups] if self._group_codes else groups)
