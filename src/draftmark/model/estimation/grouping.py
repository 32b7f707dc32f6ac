"""The cells of an aggregation: the product of its groups and its groups of time.

A group's id has a digit for each grouped column other than time. The strata of a synopsis determine some digits. Each
combination of the others, which are those of its open axes, is a part.
"""

import copy
import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from numba.cpython.unsafe.numbers import trailing_zeros

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.model.estimation.axes import Axis, CategoryAxis, NumberAxis
from draftmark.model.estimation.conditions import Conditions, intersect_ranges
from draftmark.model.estimation.stratum_choice import choose_strata
from draftmark.model.estimation.table_view import SynopsisView
from draftmark.model.estimation.time_extents import TimeRanges
from draftmark.model.jit import compile_helper, compile_kernel
from draftmark.model.vectors import LANE_COUNT, gather_vector, load_vector, pack_mask
from draftmark.sql.aggregation import MAX_GROUP_COUNT, GroupKey
from draftmark.sql.expressions import build_needs_exact_error

_MIN_DENSE_ID_COUNT = 1 << 16  # So many ids are numbered by a table, as are eight for each stratum.
_FIRST_IDS = np.arange(_MIN_DENSE_ID_COUNT)
_MIN_FILLED_SHARE = 0.9  # Of all ids, that one synopsis must have for `may_fill_gaps` to apply.
_MAX_CANDIDATE_COUNT = 4 * MAX_GROUP_COUNT  # Of groups times groups of time, whether or not they occur together.


class StratumChoice(NamedTuple):
    synopsis_index: int
    columns: tuple[str, ...]
    strata: np.ndarray  # int32, ascending
    group_ids: np.ndarray  # int64 [selected stratum], with the digit 0 for each open axis.
    open_axes: dict[Axis, np.ndarray]  # Their `count_rows`.

    @property
    def part_count(self) -> int:
        return math.prod(map(np.count_nonzero, self.open_axes.values()))


def check_group_count(group_count: int, limit: int = MAX_GROUP_COUNT) -> None:
    if group_count > limit:
        raise DraftmarkError(
            ErrorCode.LIMIT_EXCEEDED,
            f"the result may have more than {MAX_GROUP_COUNT:,} groups; use coarser groups or narrower filters",
        )


@compile_helper
def fill_listed_strata(
    strata: np.ndarray, group_ids: np.ndarray, groups_by_id: np.ndarray, selected: np.ndarray, groups: np.ndarray
) -> int:
    """Fill `selected` with the `strata` whose int32 `groups_by_id` is not negative. Return their number."""
    count = 0
    for first in range(0, len(strata), LANE_COUNT):
        lanes = (1 << min(len(strata) - first, LANE_COUNT)) - 1
        if first + LANE_COUNT <= len(strata):  # Most strata are of unlisted groups.
            ids = load_vector(group_ids.ctypes.data, first, np.uint64)
            lanes = pack_mask(gather_vector(groups_by_id.ctypes.data, ids, np.int32) >= 0)
        while lanes:
            index, item = np.uint64(first + trailing_zeros(lanes)), np.uint64(count)  # type: ignore[call-arg]
            selected[item], groups[item] = strata[index], groups_by_id[np.uint64(group_ids[index])]
            count, lanes = count + (groups[item] >= 0), lanes & (lanes - 1)
    return count


@compile_kernel
def _select_listed(
    strata: np.ndarray, group_ids: np.ndarray, groups_by_id: np.ndarray
) -> tuple[np.ndarray, np.ndarray]:
    selected, groups = np.empty(len(strata), np.int32), np.empty(len(strata), np.int64)
    count = fill_listed_strata(strata, group_ids, groups_by_id, selected, groups)
    return selected[:count], groups[:count]


@compile_kernel
def _list_distinct_ids(group_ids: np.ndarray, id_count: int) -> np.ndarray:
    is_listed = np.zeros(id_count, np.bool_)
    for group_id in group_ids:
        is_listed[np.uint64(group_id)] = True
    return np.flatnonzero(is_listed)


class Grouping:
    """Lists the groups that `conditions` allow. A pass under further conditions has the same cells."""

    def __init__(
        self, view: SynopsisView, keys: Sequence[GroupKey], conditions: Conditions, may_fill_gaps: bool = False
    ) -> None:
        """With `may_fill_gaps`, it may list all ids, so that each group's index is its id."""
        self.view, self._keys, self.conditions = view, keys, conditions
        self.axes: dict[str, Axis] = {}
        self.strides: dict[Axis, int] = {}
        self.time_axis: NumberAxis | None = None
        self.time_group_count = self._id_count = 1
        keys_by_name: dict[str, list[GroupKey]] = {key.column: [] for key in reversed(keys)}
        for key in dict.fromkeys(keys):
            keys_by_name[key.column].append(key)
        for name, own_keys in keys_by_name.items():
            is_category = view.is_category(name)
            axis = CategoryAxis(view, name, own_keys) if is_category else NumberAxis(view, name, own_keys, conditions)
            self.axes[name] = axis
            if name == view.schema.time_column and isinstance(axis, NumberAxis):
                self.time_axis, self.time_group_count = axis, axis.size - 1
            else:
                self.strides[axis], self._id_count = self._id_count, self._id_count * axis.size
        check_group_count(self._id_count, 2**63 - 1)
        check_group_count(self.time_group_count)  # Evaluating so many ranges of time takes seconds, and omits few.
        self._choices = choices = self._choose_all_strata(conditions)
        if not self.strides or (may_fill_gaps and self._has_most_ids()):
            self._is_dense = True
            group_ids = _FIRST_IDS[: self._id_count] if self._id_count <= len(_FIRST_IDS) else np.arange(self._id_count)
        else:
            group_ids = np.concatenate([np.zeros(0, np.int64), *map(self._list_ids, choices)])
            self._is_dense = self._id_count <= _MIN_DENSE_ID_COUNT + 8 * len(group_ids)
            group_ids = _list_distinct_ids(group_ids, self._id_count) if self._is_dense else np.unique(group_ids)
        self._set_group_ids(group_ids)
        check_group_count(self.cell_count, _MAX_CANDIDATE_COUNT)

    def _has_most_ids(self) -> bool:
        """The strata of a set of grouped columns have distinct ids."""
        for choice in self._choices:
            if len(choice.strata) >= _MIN_FILLED_SHARE * self._id_count and self.axes.keys() >= set(choice.columns):
                return True
        return False

    def _list_ids(self, choice: StratumChoice) -> np.ndarray:
        group_ids = np.unique(choice.group_ids) if choice.open_axes else choice.group_ids
        check_group_count(len(group_ids) * choice.part_count, _MAX_CANDIDATE_COUNT)
        for axis, row_counts in choice.open_axes.items():
            group_ids = np.add.outer(group_ids, row_counts.nonzero()[0] * self.strides[axis]).ravel()
        return group_ids

    def _set_group_ids(self, group_ids: np.ndarray) -> None:
        self.group_ids, self.cell_count, self._groups_by_id = group_ids, len(group_ids) * self.time_group_count, None
        self._has_all_ids = len(group_ids) == self._id_count
        if self._is_dense and not self._has_all_ids:
            self._groups_by_id = np.full(self._id_count, -1, np.int32)
            self._groups_by_id[group_ids] = np.arange(len(group_ids))

    def select_groups(self, group_ids: np.ndarray) -> "Grouping":
        """Return the grouping of only the ascending `group_ids`."""
        grouping = copy.copy(self)
        grouping._set_group_ids(group_ids)
        return grouping

    def find_groups(self, group_ids: np.ndarray) -> np.ndarray:
        """Return -1 for an id that is not listed."""
        if self._has_all_ids:
            return group_ids
        if self._groups_by_id is not None:
            return self._groups_by_id.take(group_ids).astype(np.int64)
        groups = self.group_ids.searchsorted(group_ids)
        return np.where(np.append(self.group_ids, -1)[groups] == group_ids, groups, -1)

    def select_strata(self, choice: StratumChoice, offset: int) -> tuple[np.ndarray, np.ndarray]:
        """Return the strata of `choice` whose ids plus `offset` are listed, and their groups."""
        if self._has_all_ids:
            return choice.strata, choice.group_ids + offset if offset else choice.group_ids
        if self._groups_by_id is not None:
            return _select_listed(choice.strata, choice.group_ids, self._groups_by_id[offset:])
        groups = self.find_groups(choice.group_ids + offset)
        return choice.strata[groups >= 0], groups[groups >= 0]

    def get_positions(self, axis: Axis, cells: np.ndarray) -> np.ndarray:
        if axis is self.time_axis:
            return cells % self.time_group_count + 1
        groups = cells // self.time_group_count if self.time_axis else cells
        group_ids = groups if self._has_all_ids else self.group_ids.take(groups)
        return group_ids // self.strides[axis] % axis.size if len(self.strides) > 1 else group_ids

    def _choose_all_strata(self, conditions: Conditions) -> list[StratumChoice]:
        range_count, choices = len(self.time_axis.subranges if self.time_axis else conditions.time_ranges), []
        strides = {axis.name: stride for axis, stride in self.strides.items() if type(axis) is CategoryAxis}
        for index, columns, strata, group_ids in choose_strata(self.view, conditions, strides, range_count):
            open_axes = {}
            for axis in self.strides:
                if axis.name in columns or axis.name not in (stored := self.view.synopses[index]).column_names:
                    continue
                if axis.name in strides and (axis.name,) not in stored.stratum_sets:
                    raise build_needs_exact_error(
                        f'text column "{axis.name}" has too many distinct values in or near the queried time range and '
                        "is not a group column, so models do not list its values"
                    )
                open_axes[axis] = axis.count_rows(index, conditions)
            choice = StratumChoice(index, columns, strata, group_ids, open_axes)
            if len(strata) and (not open_axes or choice.part_count):
                choices.append(choice)
        return choices

    def get_choices(self, conditions: Conditions) -> list[StratumChoice]:
        """Return one for each synopsis that may have a passing row."""
        return self._choices if conditions is self.conditions else self._choose_all_strata(conditions)

    def divide_ranges(self, conditions: Conditions) -> TimeRanges:
        if not self.time_axis:
            return TimeRanges(conditions.time_ranges, np.zeros(len(conditions.time_ranges), np.int64), 1)
        ranges, groups = self.time_axis.subranges, self.time_axis.positions - 1
        if conditions.time_ranges is not self.conditions.time_ranges:
            ranges, indices = intersect_ranges(conditions.time_ranges - [0, 1], ranges)
            groups = groups[indices]
        order = groups.argsort(kind="stable")
        return TimeRanges(ranges[order] + [0, 1], groups[order], self.time_group_count)

    def build_keys(self, cells: np.ndarray) -> tuple[pa.Array, ...]:
        axes = [self.axes[key.column] for key in self._keys]
        return tuple(a.build_labels(k, self.get_positions(a, cells)) for k, a in zip(self._keys, axes, strict=True))
