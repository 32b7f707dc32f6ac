"""Aggregation of a subquery's result, in which both the values and the existence of rows may be uncertain."""

from dataclasses import replace
from decimal import localcontext
from functools import partial

import numpy as np
import pyarrow as pa

from draftmark.concurrency.query_budget import check_budget
from draftmark.sql.aggregation import Interval
from draftmark.sql.arrays import encode_groups
from draftmark.sql.evaluation.evaluator import evaluate_vector
from draftmark.sql.evaluation.float_totals import widen_cancelled_rows
from draftmark.sql.evaluation.frames import Frame, fill_mask, take_interval
from draftmark.sql.evaluation.numbers import DECIMAL_CONTEXT
from draftmark.sql.evaluation.numeric_floats import sum_numbers
from draftmark.sql.evaluation.vectors import Vector, require_exact, store_vector, widen_for_sum
from draftmark.sql.expressions import Slot, build_needs_exact_error, get_scale
from draftmark.sql.planning.plan import Regroup


class _Groups:
    def __init__(self, frame: Frame, key_count: int) -> None:
        keys = [require_exact(each, "a key of UNION, DISTINCT or GROUP BY") for each in frame.columns[:key_count]]
        self.codes, self.row_indices = encode_groups(keys, frame.row_count)
        self.group_count = len(self.row_indices) if keys else 1
        self.is_likely = fill_mask(frame.is_likely, frame.row_count)
        self.is_certain = fill_mask(frame.is_certain, frame.row_count)

    def count_rows(self, mask: np.ndarray) -> np.ndarray:
        return np.bincount(self.codes[mask], minlength=self.group_count)

    def add_values(self, values: np.ndarray, mask: np.ndarray) -> np.ndarray:
        values = widen_for_sum(values)
        totals = np.zeros(self.group_count, dtype=values.dtype)
        with localcontext(DECIMAL_CONTEXT):
            np.add.at(totals, self.codes[mask], values[mask])
        return totals

    def sum_vector(self, vector: Vector, is_count: bool) -> Vector:
        """Bounds add linearly, which allows for errors that are perfectly correlated across rows."""
        is_included, is_possible = self.is_likely & ~vector.is_null, ~vector.is_always_null
        is_sure = self.is_certain & ~vector.can_be_null
        is_always_null = (self.count_rows(is_possible) == 0) & (not is_count)
        return Vector(
            self.add_values(vector.values, is_included),
            is_always_null,
            self.add_values(vector.low, is_possible & (is_sure | (vector.low < 0))),
            self.add_values(vector.high, is_possible & (is_sure | (vector.high > 0))),
            (self.count_rows(is_sure) == 0) & (not is_count),
            is_always_null,
        )

    def _find_dominated_rows(self, function: str, vector: Vector, is_exact: np.ndarray) -> np.ndarray:
        """Return the rows whose bounds are less extreme than the value of an `is_exact` row of their group."""
        limits, extremes = -vector.low if function == "min" else vector.high, np.full(self.group_count, -np.inf)
        np.fmax.at(extremes, self.codes[is_exact], limits[is_exact])
        return limits < extremes[self.codes]

    def find_extremes(self, function: str, vector: Vector, column: Interval) -> Interval:
        """Select a row for each group. The extreme of several estimates would be biased, so it is refused."""
        is_possible = ~vector.is_always_null
        is_uncertain = is_possible & (~self.is_certain | vector.can_be_null | (vector.low != vector.high))
        if is_uncertain.any() and vector.values.dtype.kind == "f":
            is_possible = is_possible & ~self._find_dominated_rows(function, vector, is_possible & ~is_uncertain)
            is_uncertain &= is_possible
        if ((self.count_rows(is_uncertain) > 0) & (self.count_rows(is_possible) > 1)).any():
            raise build_needs_exact_error(f"{function}() of several estimates has no interval at the stated confidence")
        candidates = np.flatnonzero(is_possible)
        candidates = candidates[np.argsort(vector.values[candidates])][:: 1 if function == "min" else -1]
        codes, first_indices = np.unique(self.codes[candidates], return_index=True)
        row_indices = np.full(self.group_count, -1)
        row_indices[codes] = candidates[first_indices]
        if is_uncertain.any():
            column = replace(column, may_be_null=~self.is_certain | vector.can_be_null)
        return take_interval(column, pa.array(row_indices, mask=row_indices < 0))


def regroup_frame(regroup: Regroup, frame: Frame) -> Frame:
    groups = _Groups(frame, regroup.key_count)
    columns = [take_interval(column, pa.array(groups.row_indices)) for column in frame.columns[: regroup.key_count]]
    aggregates = zip(regroup.functions, regroup.result_types, strict=True)
    for index, (function, result_type) in enumerate(aggregates, regroup.key_count):
        check_budget()
        operand = regroup.source.outputs[index]
        vector = evaluate_vector(Slot(index, operand.type), frame)
        if function in ("min", "max"):
            columns.append(groups.find_extremes(function, vector, frame.columns[index]))
        else:
            add_rows = partial(groups.sum_vector, is_count=function == "count")
            totals = sum_numbers(vector, operand, add_rows)
            if index - regroup.key_count in regroup.float_total_indices:
                totals = widen_cancelled_rows(totals, vector, Slot(index, result_type, get_scale(operand)), add_rows)
            columns.append(store_vector(totals, result_type))
    if regroup.key_count == 0:
        return Frame(columns, 1)
    is_likely, is_certain = (groups.count_rows(mask) > 0 for mask in (groups.is_likely, groups.is_certain))
    is_selected = None if frame.is_selected is None else groups.count_rows(frame.is_selected) > 0
    return Frame(columns, groups.group_count, is_likely, is_certain, is_certain, is_selected)
