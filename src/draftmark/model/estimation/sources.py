"""Prepares a pass: what it reads from each synopsis, for given conditions, cells and value."""

import itertools
from collections.abc import Collection, Iterator, Sequence

import numpy as np

from draftmark.model.estimation.cell_state import ValueColumn
from draftmark.model.estimation.computed_columns import ComputedColumns
from draftmark.model.estimation.conditions import Conditions
from draftmark.model.estimation.filters import MAX_CONTROL_COUNT, compile_filters
from draftmark.model.estimation.grouping import Grouping, StratumChoice
from draftmark.model.estimation.integration import Selection
from draftmark.model.estimation.operands import check_overflow, describe_operand, guess_moments
from draftmark.model.estimation.packed_columns import Encoding, PackedColumn
from draftmark.model.estimation.passes import PassRequest, Source
from draftmark.model.estimation.sampled_rows import Operand, list_value_sets, require_columns
from draftmark.model.estimation.store import StoredSynopsis
from draftmark.sql.aggregation import RowExpression


def has_bins(stored: StoredSynopsis, name: str) -> bool:
    return name in stored.bins and len(stored.bins[name].level_bins) > 0


def _bind_column(value: ValueColumn, column: PackedColumn) -> ValueColumn:
    return value._replace(
        address=column.codes.ctypes.data,
        width=column.codes.itemsize,
        offset=column.encoding.offset,
        scale=1 / column.encoding.divisor if column.encoding.divisor else 0.0,
    )


def _list_parts(grouping: Grouping, choice: StratumChoice, conditions: Conditions) -> Iterator[tuple[int, Conditions]]:
    """Yield what each part adds to the ids of the groups, and its conditions."""
    for positions in itertools.product(*(counts.nonzero()[0].tolist() for counts in choice.open_axes.values())):
        offset, own_conditions = 0, conditions
        for axis, position in zip(choice.open_axes, positions, strict=True):
            offset += position * grouping.strides[axis]
            own_conditions = axis.restrict_conditions(own_conditions, position)
        yield offset, own_conditions


def _list_sources(
    grouping: Grouping, choice: StratumChoice, conditions: Conditions, operand: Operand, names: list[str], count: int
) -> Iterator[tuple[Source, ComputedColumns | None]]:
    """Yield a source for each part. The first `count` of the filtered columns `names` are controls."""
    view, index = grouping.view, choice.synopsis_index
    stored, expression = view.synopses[index], operand if isinstance(operand, RowExpression) else None
    stored_set, value, column = stored.get_stored_set(choice.columns), None, None
    computed = ComputedColumns(view, choice, conditions, expression) if expression or conditions.remainder else None
    if isinstance(operand, str) and (column := stored_set.rows.columns.get(operand)) is None:
        require_columns(stored, [operand])
        column = PackedColumn(np.zeros(len(stored_set.rows.ranks), np.uint8), Encoding(0, 0, False, 1.0))
    for offset, own_conditions in _list_parts(grouping, choice, conditions):
        strata, groups = choice.strata, grouping.find_groups(choice.group_ids + offset)
        if groups.min() < 0:
            strata, groups = strata[groups >= 0], groups[groups >= 0]
        value_sets = list_value_sets(view, choice, own_conditions, names) if len(strata) else None
        if value_sets is None or (filters := compile_filters(stored, stored_set, value_sets, count)) is None:
            continue
        if computed and expression:
            value = value or computed.bind_value(describe_operand(view, index, conditions, expression))
        else:
            value = describe_operand(view, index, own_conditions, operand)
            value = _bind_column(value, column) if column else value
        check_overflow(view, value)
        filters = computed.append_filter(filters) if computed and conditions.remainder else filters
        selection, buffers = Selection(strata, groups, stored.mean_size, stored.sample_rate), (value_sets, column)
        fill_buffers = computed.fill_buffers if computed else None
        yield Source(stored, stored_set, selection, filters, value, buffers, fill_buffers), computed


def prepare_pass(
    grouping: Grouping,
    choices: Sequence[StratumChoice],
    conditions: Conditions,
    operand: Operand,
    targets: Collection[int],
) -> PassRequest:
    """Each part of `choices` becomes a filter."""
    view, open_names = grouping.view, [axis.name for choice in choices for axis in choice.open_axes]
    names = list(dict.fromkeys([*open_names, *conditions.numbers, *conditions.code_masks]))
    controlled = [
        n for n in names if any(has_bins(view.synopses[c.synopsis_index], n) and n not in c.columns for c in choices)
    ]
    names, control_count = list(dict.fromkeys(controlled + names)), min(len(controlled), MAX_CONTROL_COUNT)
    pairs = [pair for c in choices for pair in _list_sources(grouping, c, conditions, operand, names, control_count)]
    moments = view.get_shared(guess_moments, operand) if isinstance(operand, str) else (0.0, 0.0)
    if (
        isinstance(operand, RowExpression)
        and pairs
        and (computed := max(pairs, key=lambda p: p[0].stored.row_count)[1])
    ):
        moments = computed.moments
    sources, ranges = [source for source, _ in pairs], grouping.divide_ranges(conditions)
    # The table's mean may be far from every value that passes.
    low, high = (
        min([np.inf, *(s.value.min_match for s in sources)]),
        max([-np.inf, *(s.value.max_match for s in sources)]),
    )
    moments = (min(max(moments[0], low), high), min(moments[1], max(-low, high))) if low <= high else moments
    return PassRequest(
        sources,
        ranges,
        grouping.cell_count,
        control_count,
        np.array(sorted(targets), np.int64),
        bool(operand),
        *moments,
    )
