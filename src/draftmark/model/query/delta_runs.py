"""Runs: point models of one schema that a query plans and scans as one model, so that it does little work for each."""

import weakref
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from draftmark.model.columns import get_time_index, map_value_ranges, merge_summaries
from draftmark.model.dictionaries import CodeMap
from draftmark.model.point_model import PointModel
from draftmark.model.query.key_sums import (
    KEY_SOURCE,
    MAX_KEY_SUM_COUNT,
    KeySums,
    add_key_sums,
    describe_keys,
    describe_totals,
    sum_model_keys,
)
from draftmark.model.query.point_scan import FIELD_COUNT, SOURCE
from draftmark.model.query.point_words import PADDING_COUNT, encode_points, map_code_rows
from draftmark.model.simd.lanes import allocate_aligned
from draftmark.model.weights import Weight, WeightSet

_MIN_SUMMED_KEY_COUNT = 30_000  # Of all members together. A query adds up fewer in about 0.1 ms per weight.

CodeMaps = dict[str, CodeMap]


class _RunSums(NamedTuple):
    """The sums of one family over all members of a run, by shared code."""

    members: list[weakref.ref]
    weights: list[Weight]
    key_sums: KeySums


class RunMember:
    """What a process derives from a point model, once for all views. It has no reference to the model."""

    def __init__(self, model: PointModel, code_maps: CodeMaps) -> None:
        self.code_maps, self._words = code_maps, encode_points(model, code_maps)
        self._multiplicities = np.concatenate([model.multiplicities, np.zeros(PADDING_COUNT, np.float32)])
        addresses = (array.ctypes.data for array in (self._words, model.values, self._multiplicities))
        self.source = np.array([(*self._words.shape, *addresses)], SOURCE)
        self.run_sums: dict[int, _RunSums] = {}  # By family, of the latest run that starts with this member.
        if not model.is_exact:
            key_maps = [code_maps[name] for name in model.schema.group_columns]
            self.totals, self.key_sums = describe_totals(model, key_maps), sum_model_keys(model, self.source, key_maps)


_members: weakref.WeakKeyDictionary[PointModel, RunMember] = weakref.WeakKeyDictionary()


def _prepare_member(model: PointModel, code_maps: CodeMaps) -> RunMember:
    if (member := _members.get(model)) is None or member.code_maps != code_maps:
        member = _members[model] = RunMember(model, code_maps)
    return member


def _unite_code_maps(code_maps: Sequence[CodeMap]) -> CodeMap:
    """The result's codes are ascending."""
    is_present = np.zeros(max(len(each.indices) for each in code_maps), np.bool_)
    for code_map in code_maps:
        is_present[: len(code_map.indices)] |= code_map.indices >= 0
    return CodeMap(code_maps[0].dictionary, is_present.nonzero()[0].astype(np.int32))


class DeltaRun:
    """The models are all exact or all sampled. Arrays of addresses are valid while the run exists."""

    def __init__(self, models: Sequence[PointModel], all_maps: Sequence[CodeMaps]) -> None:
        self.models, self.members, first = models, list(map(_prepare_member, models, all_maps)), models[0]
        self.schema, self.is_exact, self.truncated_columns = first.schema, first.is_exact, first.truncated_columns
        self.row_counts = np.array([model.row_count for model in models])
        self.row_count = int(self.row_counts.sum())
        self.summaries = merge_summaries(self.schema, [(model.summaries, model.row_count) for model in models])
        self.weights, self.value_ranges = WeightSet(self.summaries), map_value_ranges(self.summaries)
        self.code_maps = {name: _unite_code_maps([each[name] for each in all_maps]) for name in all_maps[0]}
        self.code_rows = map_code_rows(self.schema)
        self.sources = np.array([member.source[0] for member in self.members], SOURCE)
        if self.schema.time_column:
            all_extents = [model.summaries[get_time_index(self.schema)].extents for model in models]
            self.first_times_us, self.last_times_us = np.array([(each[0][0], each[-1][1]) for each in all_extents]).T
            all_times = [model.values[get_time_index(self.schema)] for model in models]
            self.median_times_us = np.array([times[len(times) // 2] if len(times) else 0.0 for times in all_times])
        if not self.is_exact:
            self._prepare_keys()

    def _prepare_keys(self) -> None:
        models, weights = self.models, self.weights.weights
        self.weight_indices = np.array([model.weights.find_indices(weights) for model in models])  # [member, weight]
        contributions = [model.weights.select_rows(model.max_contributions, weights) for model in models]
        self.max_contributions = np.array(contributions)  # [member, weight]: of one point.
        self.has_combinations = all(len(model.combination_counts) for model in models)
        self.has_key_totals = all(model.has_key_totals for model in models)
        # KEY_SOURCE [family, member]
        self.totals = np.array([member.totals for member in self.members], KEY_SOURCE).T
        self.member_sums = np.array([member.key_sums.sources for member in self.members], KEY_SOURCE).T
        self.has_member_sums: list[bool] = (self.member_sums["field_count"].min(1) == FIELD_COUNT).tolist()  # [family]
        run_sums = {}
        for family, name in enumerate(self.schema.group_columns, 1):
            code_count = len(self.code_maps[name].indices)
            key_count = sum(len(member.code_maps[name].codes) for member in self.members)
            is_useful = key_count >= max(_MIN_SUMMED_KEY_COUNT, 2 * code_count)
            if is_useful and self.has_member_sums[family] and code_count * len(weights) <= MAX_KEY_SUM_COUNT:
                run_sums[family] = self._sum_members(family, code_count)
        self.members[0].run_sums = run_sums
        self.key_sums = {family: each.key_sums for family, each in run_sums.items()}

    def _sum_members(self, family: int, code_count: int) -> _RunSums:
        """Most ticks only append a member to the previous view's run."""
        references, weights = list(map(weakref.ref, self.members)), self.weights.weights
        sources, indices = self.member_sums[family].copy(), self.weight_indices.copy()
        known = self.members[0].run_sums.get(family)
        if known and known.members == references[: len(known.members)] and known.weights == weights:
            if len(known.members) == len(references):
                return known
            sources, indices = sources[len(known.members) - 1 :], indices[len(known.members) - 1 :]
            sources[0], indices[0] = known.key_sums.sources[0], range(len(weights))
        codes, sums = np.arange(code_count, dtype=np.int32), allocate_aligned((len(weights), code_count, FIELD_COUNT))
        for weight, own_sums in enumerate(sums):
            add_key_sums(
                sources, indices.take([weight], 1), np.ones(1), codes, codes, own_sums.reshape(code_count, 1, -1)
            )
        return _RunSums(references, weights, KeySums(np.array([describe_keys(codes, sums)], KEY_SOURCE), [codes, sums]))
