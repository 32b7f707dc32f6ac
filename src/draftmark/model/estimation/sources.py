"""Prepares a pass: what it reads from each synopsis, for given conditions, cells and value."""

import itertools
from collections.abc import Collection, Iterator, Sequence

import numpy as np

from draftmark.model.estimation.cell_state import FIRST_FILTER_FEATURE
from draftmark.model.estimation.compiled_sources import SourceList, create_template
from draftmark.model.estimation.computed_columns import ComputedColumns
from draftmark.model.estimation.conditions import Conditions
from draftmark.model.estimation.filters import MAX_CONTROL_COUNT
from draftmark.model.estimation.grouping import Grouping, StratumChoice
from draftmark.model.estimation.operands import (
    check_overflow,
    describe_columns,
    describe_operand,
    find_rounded_strata,
    guess_moments,
    is_integer_operand,
    may_have_rounded_sums,
)
from draftmark.model.estimation.passes import PassRequest
from draftmark.model.estimation.rounds import PassSettings
from draftmark.model.estimation.sampled_rows import NO_VALUE, Operand, require_columns
from draftmark.model.estimation.source_table import describe_set
from draftmark.model.estimation.store import StoredSynopsis
from draftmark.model.estimation.table_view import SynopsisView
from draftmark.model.vectors import get_address
from draftmark.sql.aggregation import RowExpression

# Results of `create_template`, each with the mask of the set's strata that it is for, or None for all.
_Templates = list[tuple[np.ndarray, np.ndarray | None]]


def has_bins(stored: StoredSynopsis, name: str) -> bool:
    return name in stored.bins and len(stored.bins[name].level_bins) > 0


def _list_parts(grouping: Grouping, choice: StratumChoice, conditions: Conditions) -> Iterator[tuple[int, Conditions]]:
    """Yield what each part adds to the ids of the groups, and its conditions."""
    for positions in itertools.product(*(counts.nonzero()[0].tolist() for counts in choice.open_axes.values())):
        offset, own_conditions = 0, conditions
        for axis, position in zip(choice.open_axes, positions, strict=True):
            offset += position * grouping.strides[axis]
            own_conditions = axis.restrict_conditions(own_conditions, position)
        yield offset, own_conditions


def has_whole_strata(grouping: Grouping, choice: StratumChoice, conditions: Conditions) -> bool:
    """Return whether each cell has all rows of its strata, and thus their largest values."""
    is_divided = grouping.time_axis or choice.open_axes or conditions.numbers or conditions.remainder
    if is_divided or conditions.code_masks.keys() - choice.columns or len(conditions.time_ranges) != 1:
        return False
    start, end = grouping.view.synopses[choice.synopsis_index].time_range
    return bool(conditions.time_ranges[0, 0] <= start and end <= conditions.time_ranges[0, 1])


def _list_common_templates(view: SynopsisView, name: str | None) -> list[_Templates]:
    """Return those of each synopsis for the column `name`, or an empty list if they depend on the query."""
    values = view.get_shared(describe_columns, name) if name else [NO_VALUE] * len(view.synopses)
    return [
        []
        if name and (name not in stored.rows.columns or may_have_rounded_sums(stored, value))
        else [(create_template(index, value), None)]
        for index, (stored, value) in enumerate(zip(view.synopses, values, strict=True))
    ]


def _create_null_codes(stored: StoredSynopsis) -> np.ndarray:
    return np.zeros(len(stored.rows.ranks), np.uint8)


def _create_templates(
    grouping: Grouping,
    choice: StratumChoice,
    conditions: Conditions,
    operand: Operand,
    computed: ComputedColumns | None,
) -> _Templates:
    view, index, value, is_rounded = grouping.view, choice.synopsis_index, NO_VALUE, None
    if isinstance(operand, str):
        stored, value = view.synopses[index], view.get_shared(describe_columns, operand)[index]
        if operand not in stored.rows.columns:
            require_columns(stored, [operand])
            value = value._replace(address=get_address(stored.get_shared(_create_null_codes)))
        is_rounded = view.get_shared(find_rounded_strata, index, choice.columns, operand)
    elif computed and operand:
        value = computed.bind_value(describe_operand(view, index, conditions, operand))
    extras = computed is not None, computed.remainder if computed and conditions.remainder else None
    template = create_template(index, value, *extras)
    if is_rounded is None or has_whole_strata(grouping, choice, conditions):
        return [(template, None)]
    # The sums of the rounded strata come from the sample alone.
    return [(template, ~is_rounded), (create_template(index, value._replace(measure=-1), *extras), is_rounded)]


def prepare_pass(
    grouping: Grouping,
    choices: Sequence[StratumChoice],
    conditions: Conditions,
    operand: Operand,
    targets: Collection[int],
) -> PassRequest:
    """Each part of `choices` becomes a filter."""
    view, open_names = grouping.view, [axis.name for choice in choices for axis in choice.open_axes]
    names, controlled = list(dict.fromkeys([*open_names, *conditions.numbers, *conditions.code_masks])), []
    for column in names:
        for choice in choices:
            if column not in choice.columns and has_bins(view.synopses[choice.synopsis_index], column):
                controlled.append(column)
                break
    names, control_count = list(dict.fromkeys(controlled + names)), min(len(controlled), MAX_CONTROL_COUNT)
    name, expression = (None, operand) if isinstance(operand, RowExpression) else (operand, None)
    sources, common_templates = SourceList(view, names), view.get_shared(_list_common_templates, name)
    all_computed: dict[int, ComputedColumns] = {}
    for choice in choices:
        if expression or conditions.remainder:
            all_computed[choice.synopsis_index] = ComputedColumns(view, choice, conditions, expression)
        if not (templates := common_templates[index := choice.synopsis_index]) or all_computed:
            templates = _create_templates(grouping, choice, conditions, operand, all_computed.get(index))
        stored_set = view.synopses[index].get_shared(describe_set, choice.columns)
        for offset, own in _list_parts(grouping, choice, conditions) if choice.open_axes else ((0, conditions),):
            all_strata, all_groups = strata, groups = grouping.select_strata(choice, offset)
            for template, mask in templates:
                if mask is not None:
                    strata, groups = all_strata[mask[all_strata]], all_groups[mask[all_strata]]
                if len(strata):
                    sources.add_source(template, stored_set, strata, groups, own)
    compiled = sources.compile(control_count, name, bool(conditions.remainder))
    check_overflow(view, compiled.max_magnitude)
    mean, magnitude = view.get_shared(guess_moments, name) if name else (0.0, 0.0)
    if expression and (indices := compiled.table.sources["synopsis_index"].tolist()):
        mean, magnitude = all_computed[max(indices, key=lambda index: view.synopses[index].row_count)].moments
    if (low := compiled.min_match) <= (high := compiled.max_match):  # The table's mean may be far from these.
        cancelled, mean = magnitude - abs(mean), min(max(mean, low), high)
        magnitude = min(magnitude, max(-low, high), abs(mean) + cancelled)
    feature_count = FIRST_FILTER_FEATURE + 2 * control_count if control_count else 1
    is_integer = operand is not None and is_integer_operand(view, operand)
    settings = PassSettings(grouping.cell_count, feature_count, operand is not None, mean, magnitude, is_integer)
    buffer_fillers = {index: each.fill_buffers for index, each in all_computed.items()}
    ranges = grouping.divide_ranges(conditions)
    return PassRequest(compiled, ranges, settings, np.array(sorted(targets), np.int64), buffer_fillers)
