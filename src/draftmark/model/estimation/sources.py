"""Prepares a pass: what it reads from each synopsis, for given conditions, cells and value."""

import itertools
from collections.abc import Collection, Iterator, Sequence

import numpy as np

from draftmark.model.estimation.compiled_sources import Source, compile_sources
from draftmark.model.estimation.computed_columns import ComputedColumns
from draftmark.model.estimation.conditions import Conditions
from draftmark.model.estimation.filters import MAX_CONTROL_COUNT
from draftmark.model.estimation.grouping import Grouping, StratumChoice
from draftmark.model.estimation.operands import check_overflow, describe_operand, find_rounded_strata, guess_moments
from draftmark.model.estimation.passes import PassRequest
from draftmark.model.estimation.sampled_rows import Operand, require_columns
from draftmark.model.estimation.store import StoredSynopsis
from draftmark.model.vectors import get_address
from draftmark.sql.aggregation import RowExpression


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


def _has_whole_strata(grouping: Grouping, choice: StratumChoice, conditions: Conditions) -> bool:
    """Return whether each cell has all rows of its strata, and thus their largest values."""
    is_divided = grouping.time_axis or choice.open_axes or conditions.numbers or conditions.remainder
    if is_divided or conditions.code_masks.keys() - choice.columns or len(conditions.time_ranges) != 1:
        return False
    start, end = grouping.view.synopses[choice.synopsis_index].time_range
    return bool(conditions.time_ranges[0, 0] <= start and end <= conditions.time_ranges[0, 1])


def _omit_rounded_sums(source: Source, is_rounded: np.ndarray) -> Iterator[Source]:
    """The sums of the strata of `source` for which `is_rounded` is true come from the sample alone."""
    for mask, value in ((~is_rounded, source.value), (is_rounded, source.value._replace(measure=-1))):
        if mask.any():
            yield source._replace(strata=source.strata[mask], groups=source.groups[mask], value=value)


def _list_sources(
    grouping: Grouping,
    choice: StratumChoice,
    conditions: Conditions,
    operand: Operand,
    computed: ComputedColumns | None,
) -> list[Source]:
    """Return a source for each part."""
    view, index, columns = grouping.view, choice.synopsis_index, choice.columns
    stored, is_rounded, null_codes, value, sources = view.synopses[index], None, None, None, list[Source]()
    if isinstance(operand, str):
        if operand not in stored.rows.columns:
            require_columns(stored, [operand])
            null_codes = np.zeros(len(stored.rows.ranks), np.uint8)
        is_rounded = view.get_shared(find_rounded_strata, index, columns, operand)
        if is_rounded is not None and _has_whole_strata(grouping, choice, conditions):
            is_rounded = None
    extras = (computed.remainder if conditions.remainder else None, computed.fill_buffers) if computed else (None, None)
    for offset, own_conditions in _list_parts(grouping, choice, conditions) if choice.open_axes else [(0, conditions)]:
        strata, groups = grouping.select_strata(choice, offset)
        if not len(strata):
            continue
        if computed and isinstance(operand, RowExpression):
            value = value or computed.bind_value(describe_operand(view, index, conditions, operand))
        else:
            value = describe_operand(view, index, own_conditions, operand)
            value = value if null_codes is None else value._replace(address=get_address(null_codes))
        source = Source(index, stored, columns, strata, groups, own_conditions, value, null_codes, *extras)
        sources += [source] if is_rounded is None else _omit_rounded_sums(source, is_rounded[strata])
    return sources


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
    for name in names:
        for choice in choices:
            if name not in choice.columns and has_bins(view.synopses[choice.synopsis_index], name):
                controlled.append(name)
                break
    names, control_count = list(dict.fromkeys(controlled + names)), min(len(controlled), MAX_CONTROL_COUNT)
    all_computed, parts = dict[int, ComputedColumns](), list[Source]()
    expression = operand if isinstance(operand, RowExpression) else None
    for choice in choices:
        if expression or conditions.remainder:
            all_computed[choice.synopsis_index] = ComputedColumns(view, choice, conditions, expression)
        parts += _list_sources(grouping, choice, conditions, operand, all_computed.get(choice.synopsis_index))
    sources = (compiled := compile_sources(view, parts, names, control_count)).sources
    low, high, magnitude = np.inf, -np.inf, 0.0
    for value in [source.value for source in sources if operand]:
        low, high = min(low, value.min_match), max(high, value.max_match)
        magnitude = max(magnitude, -value.minimum, value.maximum)
    check_overflow(view, magnitude)
    moments = view.get_shared(guess_moments, operand) if isinstance(operand, str) else (0.0, 0.0)
    if expression and sources:
        index = max((source.synopsis_index for source in sources), key=lambda index: view.synopses[index].row_count)
        moments = all_computed[index].moments
    # The table's mean may be far from every value that passes.
    moments = (min(max(moments[0], low), high), min(moments[1], max(-low, high))) if low <= high else moments
    return PassRequest(
        compiled,
        grouping.divide_ranges(conditions),
        grouping.cell_count,
        control_count,
        np.array(sorted(targets), np.int64),
        bool(operand),
        *moments,
        max(-low, high, 0.0),
    )
