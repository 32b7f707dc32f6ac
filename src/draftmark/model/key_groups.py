"""Key groups: the part of a group's identity that comes from group columns, and the keys that make up each."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from functools import cached_property
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from draftmark.model.arrow_arrays import take_values
from draftmark.model.base_model import Model
from draftmark.model.dictionaries import SharedDictionary, share_dictionary
from draftmark.model.keys import encode_tuples, get_value_types
from draftmark.model.regions import Box
from draftmark.schema import TableSchema


def build_dictionaries(schema: TableSchema, models: Sequence[Model]) -> dict[str, SharedDictionary]:
    dictionaries = {}
    for index, (name, value_type) in enumerate(zip(schema.group_columns, get_value_types(schema), strict=True)):
        model_values = [model.keys.dictionaries[index] for model in models]
        dictionaries[name] = share_dictionary(value_type, model_values, [model.code_maps.get(name) for model in models])
        for model, code_map in zip(models, dictionaries[name].code_maps, strict=True):
            model.code_maps[name] = code_map
    return dictionaries


class KeyMap(NamedTuple):
    first_key: int
    groups: np.ndarray  # int32 [key - first_key], with -1 for a key that is not selected


@dataclass(eq=False)
class Selection:
    """Some keys of one family of one model."""

    keys: np.ndarray  # int32
    groups: np.ndarray  # int32
    codes: dict[str, np.ndarray] = field(default_factory=dict)  # The keys' shared codes in each referenced column.
    is_consecutive: bool = False

    @cached_property
    def key_map(self) -> KeyMap:
        """Needs at least one key."""
        if self.is_consecutive or len(self.keys) == 1:
            return KeyMap(int(self.keys[0]), self.groups)
        first_key = self.keys.min()
        groups = np.full(self.keys.max() - first_key + 1, -1, np.int32)
        groups[self.keys - first_key] = self.groups
        return KeyMap(int(first_key), groups)

    def take(self, is_kept: np.ndarray) -> "Selection":
        indices = is_kept.nonzero()[0]
        codes = {name: column_codes[indices] for name, column_codes in self.codes.items()}
        return Selection(self.keys[indices], self.groups[indices], codes)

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
        matches = {name: mask.nonzero()[0] for name, mask in self.masks.items() if isinstance(mask, np.ndarray)}
        if self.has_combinations:
            selections = [self._select_combinations(*pair, referenced, matches) for pair in enumerate(models)]
        elif referenced:
            selections = self._select_values(models, referenced[0], matches.get(referenced[0]))
        else:
            selections = [Selection(*np.zeros((2, 1), np.int32))] * len(models)
        self.selections = selections
        self.group_count = 1
        self._group_codes: dict[str, np.ndarray] = {}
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
            for selection, model_groups in zip(selections, groups, strict=True):
                selection.groups = model_groups

    def _select_values(self, models: Sequence[Model], name: str, matches: np.ndarray | None) -> list[Selection]:
        """Select from the family of one group column. `matches` holds the shared codes that its mask allows."""
        dictionary, selections = self._dictionaries[name], []
        zeros = np.zeros(len(dictionary.values if matches is None else matches), np.int32)
        for model, code_map in zip(models, dictionary.code_maps, strict=True):
            start, stop = model.keys.family_starts[self.family : self.family + 2]
            if matches is None:
                keys, codes = np.arange(start, stop, dtype=np.int32), code_map.codes
            else:
                indices = code_map.find_indices(matches)
                is_present = indices >= 0
                keys, codes = indices[is_present] + start, matches[is_present]
            selections.append(Selection(keys, zeros[: len(keys)], {name: codes}, matches is None))
        return selections

    def _select_combinations(
        self, model_index: int, model: Model, referenced: list[str], matches: dict[str, np.ndarray]
    ) -> Selection:
        names, (start, stop) = list(self._dictionaries), model.keys.family_starts[-2:]
        code_maps = {name: self._dictionaries[name].code_maps[model_index] for name in referenced}
        # Combinations are ordered by the first column, so its mask selects them without a pass over the others.
        if names[0] in matches:
            values = code_maps[names[0]].find_indices(matches[names[0]])
            stops = model.keys.combinations[0].searchsorted(values, "right")
            counts = stops - model.keys.combinations[0].searchsorted(values)
            indices = ((stops - counts.cumsum()).repeat(counts) + np.arange(counts.sum())).astype(np.int32)
        else:
            indices = np.arange(stop - start, dtype=np.int32)
        codes = {
            name: code_map.codes.take(model.keys.combinations[names.index(name)].take(indices))
            for name, code_map in code_maps.items()
        }
        selection = Selection(indices + start, np.zeros(len(indices), np.int32), codes, names[0] not in matches)
        return selection.restrict({name: mask for name, mask in self.masks.items() if name != names[0]})

    def get_labels(self, name: str, groups: np.ndarray) -> pa.Array:
        values = self._dictionaries[name].values
        if self._group_codes:
            return take_values(values, self._group_codes[name][groups].astype(np.int64))
        is_whole = len(groups) == len(values) and not np.count_nonzero(groups[1:] <= groups[:-1])
        return values if is_whole else take_values(values, groups)
