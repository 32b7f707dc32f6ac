"""Runs: point models of one schema that a query plans as one model, so that it does little work for each."""

import weakref
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from draftmark.model.columns import map_value_ranges, merge_summaries
from draftmark.model.dictionaries import CodeMap
from draftmark.model.jit import compile_hot_kernel
from draftmark.model.key_tables import KeyTable
from draftmark.model.point_model import PointModel
from draftmark.model.query.point_scan import FIELD_COUNT, TOTAL, PointSource, add_weight
from draftmark.model.weights import ZERO_WEIGHT, WeightSet, evaluate_weight

_MAX_KEY_SUM_COUNT = 2_000_000  # Of weights times keys. Past it, queries sum the points of the keys that they select.
_MAX_MODEL_SHARE = 0.125  # Of that count, for the sums that each delta keeps: 8 MB.

CodeMaps = dict[str, CodeMap]


@dataclass(frozen=True)
class KeySums:
    """The totals of some sampled models, and the sums of all their points, for the table and each group column."""

    models: tuple[weakref.ref, ...]
    weights: WeightSet
    code_maps: CodeMaps  # Their codes are in the order of the keys.
    sums: list[np.ndarray]  # [family][weight, key, field]


# By the first model of their run. Most ticks only append a delta to it.
_latest_key_sums: weakref.WeakKeyDictionary[PointModel, KeySums] = weakref.WeakKeyDictionary()
# Training replaces the first deltas of a run, after which every gateway process adds up the others again.
_model_key_sums: weakref.WeakKeyDictionary[PointModel, np.ndarray] = weakref.WeakKeyDictionary()


@compile_hot_kernel
def _sum_by_key(source: PointSource, keys: np.ndarray, weight_table: np.ndarray, sums: np.ndarray) -> None:
    for weight in range(len(weight_table)):
        values, kind = source.values[weight_table[weight, 0]], weight_table[weight, 1]
        for point in range(len(keys)):
            target, multiplicity = sums[weight, np.uint32(keys[point])], np.float64(source.multiplicities[point])
            add_weight(
                target, evaluate_weight(kind, values[point]), multiplicity, multiplicity * (multiplicity - 1), 0.0
            )


@compile_hot_kernel
def _add_model_sums(
    model_sums: np.ndarray, weight_indices: np.ndarray, first_key: int, keys: np.ndarray, sums: np.ndarray
) -> None:
    for weight, index in enumerate(weight_indices):
        for position in range(0 if index == ZERO_WEIGHT else len(keys)):
            source, target = model_sums[index, first_key + position], sums[weight, np.uint32(keys[position])]
            for field in range(FIELD_COUNT):
                target[field] += source[field]


def _keeps_key_sums(model: PointModel) -> bool:
    return not model.is_exact and model.totals.size <= _MAX_KEY_SUM_COUNT * _MAX_MODEL_SHARE


def _sum_model_keys(model: PointModel, source: PointSource) -> np.ndarray:
    """Return [weight, key, field] in the order of `model.totals`."""
    if (sums := _model_key_sums.get(model)) is None:
        sums = np.zeros((*model.totals.shape, FIELD_COUNT))
        for point_keys in (np.zeros(len(model.multiplicities)), *model.point_keys[: len(model.schema.group_columns)]):
            _sum_by_key(source, point_keys.astype(np.int32), model.weights.table, sums)
        sums[:, :, TOTAL] = model.totals
        if _keeps_key_sums(model):
            _model_key_sums[model] = sums
    return sums


def _unite_code_maps(code_maps: Sequence[CodeMap]) -> CodeMap:
    """The result starts with the codes of the first."""
    if len(code_maps) == 1:
        return code_maps[0]
    is_added = np.zeros(len(code_maps[0].dictionary.values), np.bool_)
    for code_map in code_maps[1:]:
        is_added[code_map.codes] = True
    is_added[code_maps[0].codes] = False
    return CodeMap(code_maps[0].dictionary, np.append(code_maps[0].codes, is_added.nonzero()[0]).astype(np.int32))


class RunMember:
    def __init__(self, model: PointModel, code_maps: CodeMaps) -> None:
        self.model, self.code_maps = model, code_maps
        lookups, offset = np.zeros((len(model.summaries), 2), np.int64), 0
        names, group_columns = [summary.name for summary in model.summaries], model.schema.group_columns
        for name, code_map in code_maps.items():
            first_key = model.keys.family_starts[group_columns.index(name) + 1] if name in group_columns else 0
            lookups[names.index(name)] = offset - first_key, len(code_map.codes) - 1
            offset += len(code_map.codes)
        shared_codes = np.concatenate([np.zeros(0, np.int32), *(each.codes for each in code_maps.values())])
        self.source = PointSource(model.values, model.point_keys, model.multiplicities, shared_codes, lookups)
        self.key_sums = _sum_model_keys(model, self.source) if _keeps_key_sums(model) else None


class DeltaRun:
    """The members are all exact or all sampled. `key_sums` and `key_tables` are empty unless it `sums_keys`."""

    def __init__(self, members: Sequence[RunMember], sums_keys: bool = False) -> None:
        self.members, first = members, members[0].model
        self.schema, self.is_exact = first.schema, first.is_exact
        self.row_count = sum(member.model.row_count for member in members)
        self.summaries, self.weights, self.value_ranges = first.summaries, first.weights, first.value_ranges
        if len(members) > 1:
            parts = [(member.model.summaries, member.model.row_count) for member in members]
            self.summaries = merge_summaries(self.schema, parts)
            self.weights, self.value_ranges = WeightSet(self.summaries), map_value_ranges(self.summaries)
        contributions = [
            each.model.weights.select_rows(each.model.max_contributions, self.weights.weights) for each in members
        ]
        self.max_contributions: list[float] = np.max(contributions, 0).tolist()  # [weight]: of one point.
        self.truncated_columns = frozenset().union(*(member.model.truncated_columns for member in members))
        self.has_member_sums = all(member.key_sums is not None for member in members)
        self.has_combinations = all(len(member.model.combination_counts) for member in members)
        self.has_key_totals = not any(np.isnan(member.model.totals[-1, -1]) for member in members)
        known = self._find_key_sums() if sums_keys else None
        all_maps = [known.code_maps] if known else []
        all_maps += [member.code_maps for member in members[len(known.models) if known else 0 :]]
        self.code_maps = {name: _unite_code_maps([each[name] for each in all_maps]) for name in all_maps[0]}
        self.key_sums: list[np.ndarray] = []
        self.key_tables: list[KeyTable] = []
        sizes = [1, *(len(self.code_maps[name].codes) for name in self.schema.group_columns)]
        if sums_keys and len(self.weights) * sum(sizes) <= _MAX_KEY_SUM_COUNT:
            self._sum_keys(sizes, known)

    def _find_key_sums(self) -> KeySums | None:
        """Return the sums of a prefix of the members, if an earlier run left some with the same codes and weights."""
        known, code_maps = _latest_key_sums.get(self.members[0].model), self.members[0].code_maps
        is_usable = (
            known is not None
            and [model() for model in known.models] == [member.model for member in self.members[: len(known.models)]]
            and known.weights.weights == self.weights.weights
            and all(each.dictionary is code_maps[name].dictionary for name, each in known.code_maps.items())
        )
        return known if is_usable else None

    def _sum_keys(self, sizes: list[int], known: KeySums | None) -> None:
        names = self.schema.group_columns
        self.key_sums = [np.zeros((len(self.weights), size, FIELD_COUNT)) for size in sizes]
        for sums, known_sums in zip(self.key_sums, known.sums if known else (), strict=False):
            sums[:, : known_sums.shape[1]] = known_sums
        for member in self.members[len(known.models) if known else 0 :]:
            model, model_sums = member.model, _sum_model_keys(member.model, member.source)
            weight_indices = model.weights.find_indices(self.weights.weights)
            all_keys = [self.code_maps[name].find_indices(member.code_maps[name].codes) for name in names]
            for family, keys in enumerate([np.zeros(1, np.int32), *all_keys]):
                first_key = int(model.keys.family_starts[family])
                _add_model_sums(model_sums, weight_indices, first_key, keys, self.key_sums[family])
        for name, sums in zip((None, *names), self.key_sums, strict=True):
            key_codes = {} if name is None else {name: np.arange(sums.shape[1], dtype=np.int32)}
            self.key_tables.append(KeyTable(key_codes, sums[0, :, TOTAL]))
        references = tuple(weakref.ref(member.model) for member in self.members)
        _latest_key_sums[self.members[0].model] = KeySums(references, self.weights, self.code_maps, self.key_sums)
