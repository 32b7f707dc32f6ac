"""Key groups: the part of a group's identity that comes from group columns, and the keys that make up each."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from draftmark.model.base_model import Model
from draftmark.model.keys import encode_tuples, get_value_types, merge_dictionaries
from draftmark.model.regions import Box
from draftmark.schema import TableSchema


@dataclass(frozen=True)
class SharedDictionary:
    """The values of one group column over a list of models."""

    values: pa.Array
    code_maps: list[np.ndarray]  # Per model, the position in `values` of each of its own values.


def build_dictionaries(schema: TableSchema, models: Sequence[Model]) -> dict[str, SharedDictionary]:
    return {
        name: SharedDictionary(*merge_dictionaries(value_type, [model.keys.dictionaries[index] for model in models]))
        for index, (name, value_type) in enumerate(zip(schema.group_columns, get_value_types(schema), strict=True))
    }


class Selection(NamedTuple):
    """Some keys of one model."""

    keys: np.ndarray  # int32, relative to the start of the family
    groups: np.ndarray  # int32
    codes: dict[str, np.ndarray]  # The keys' shared codes in each referenced group column.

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
        self.masks: Box = {
            name: np.logical_or.reduce([box[name] for box in boxes]) if len(boxes) > 1 else boxes[0][name]
            for name in referenced
            if boxes and all(name in box for box in boxes)
        }
        selections = [
            self._list_keys(model, index, referenced).restrict(self.masks) for index, model in enumerate(models)
        ]
        self.group_count = 1
        self._group_codes: dict[str, np.ndarray] = {}
        groups = [selection.groups for selection in selections]
        if len(grouped) == 1:
            mask = self.masks.get(grouped[0])
            groups = [selection.codes[grouped[0]] for selection in selections]
            self.group_count = len(dictionaries[grouped[0]].values)
            if isinstance(mask, np.ndarray):
                self._group_codes[grouped[0]] = codes = mask.nonzero()[0]
                self.group_count = len(codes)
                groups = [codes.searchsorted(model_codes).astype(np.int32) for model_codes in groups]
        elif grouped:
            empty = np.zeros(0, np.int32)
            tuples, indices = encode_tuples(
                [np.concatenate([empty, *(each.codes[name] for each in selections)]) for name in grouped]
            )
            self._group_codes, self.group_count = dict(zip(grouped, tuples, strict=True)), tuples.shape[1]
            groups = np.split(indices, np.cumsum([len(selection.keys) for selection in selections]))[:-1]
        self.selections = [
            selection._replace(groups=np.array(each, np.int32))
            for selection, each in zip(selections, groups, strict=True)
        ]

    def _list_keys(self, model: Model, model_index: int, referenced: list[str]) -> Selection:
        names = list(self._dictionaries)
        code_maps = {name: self._dictionaries[name].code_maps[model_index] for name in referenced}
        keys = np.arange(np.subtract(*model.keys.family_starts[self.family : self.family + 2][::-1]), dtype=np.int32)
        if len(referenced) > 1:
            if isinstance(mask := self.masks.get(names[0]), np.ndarray):
                matches = mask.take(code_maps[names[0]]).nonzero()[0]
                starts, stops = model.combination_starts[matches], model.combination_starts[matches + 1]
                counts = stops - starts
                keys = (np.repeat(stops - np.cumsum(counts), counts) + np.arange(counts.sum())).astype(np.int32)
            code_maps = {
                name: codes.take(model.keys.combinations[names.index(name)].take(keys))
                for name, codes in code_maps.items()
            }
        return Selection(keys, np.zeros(len(keys), np.int32), code_maps)

    def get_labels(self, name: str, groups: np.ndarray) -> pa.Array:
        return self._dictionaries[name].values.take(self._group_codes[name][groups] if self._group_codes else groups)
