"""Converts the groups of one aggregation to the frame of its AggregateScan."""

import numpy as np
import pyarrow as pa

from draftmark.sql.aggregation import Aggregation, GroupEstimates, Interval, Measure
from draftmark.sql.evaluation.evaluator import evaluate_expression
from draftmark.sql.evaluation.frame_types import conform_array
from draftmark.sql.evaluation.frames import Frame, build_exact_interval, conform_interval
from draftmark.sql.execution.cell_kernels import NO_MASK, locate_numbers, mark_groups
from draftmark.sql.expressions import Slot, walk_expression
from draftmark.sql.planning.grouping import KeyCase
from draftmark.sql.planning.plan import AggregateScan

COUNT_ROWS = Measure("count")


def build_empty_estimates(aggregation: Aggregation) -> GroupEstimates:
    group_count = 0 if aggregation.group_keys else 1
    values = [[0 if measure.function.startswith("count") else None] * group_count for measure in aggregation.measures]
    measures = tuple(build_exact_interval(pa.array(value)) for value in values)
    return GroupEstimates((pa.array([]),) * len(aggregation.group_keys), measures, group_count)


def _evaluate_key(case: KeyCase, aggregation: Aggregation, estimates: GroupEstimates) -> Interval:
    _, key, value, _ = case
    if key is None:
        return evaluate_expression(value, Frame([], estimates.group_count))
    slot = value if type(value) is Slot else next(node for node in walk_expression(value) if type(node) is Slot)
    labels = build_exact_interval(conform_array(estimates.keys[aggregation.group_keys.index(key)], slot.type))
    return labels if value is slot else evaluate_expression(value, Frame([labels], estimates.group_count))


def build_group_frame(
    scan: AggregateScan, cases: tuple[KeyCase, ...], aggregation: Aggregation, estimates: GroupEstimates
) -> Frame:
    keys = [_evaluate_key(case, aggregation, estimates) for case in cases]
    measures = list(map(conform_interval, estimates.measures, scan.measure_types))
    row_count, may_be_empty = estimates.group_count, estimates.may_be_empty
    if not cases:
        return Frame(measures, row_count)
    if COUNT_ROWS not in aggregation.measures:
        has_rows = None if may_be_empty is None else ~may_be_empty
        return Frame(keys + measures, row_count, None, has_rows, has_rows)
    counts = measures[aggregation.measures.index(COUNT_ROWS)]
    is_likely, has_rows = np.empty(row_count, np.bool_), np.empty(row_count, np.bool_)
    may_be_empty = NO_MASK if may_be_empty is None else may_be_empty
    assert len(counts.low) == len(counts.estimate) == row_count >= len(may_be_empty)
    mark_groups(locate_numbers(counts.estimate), locate_numbers(counts.low), may_be_empty, is_likely, has_rows)
    frame = Frame(keys + measures, row_count, is_likely, has_rows, has_rows)
    if not aggregation.group_keys and counts.high[0].as_py() == 0:  # A constant key forms a group only if it has rows.
        return frame.take_rows(np.arange(0), frozenset(range(len(frame.columns))))
    return frame
