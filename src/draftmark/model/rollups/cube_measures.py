"""Reads the exact state of one measure from the cubes of one window."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from draftmark.model.format.rollups import COMPARISONS, EXTREMES, PRODUCTS, Cubes, locate_comparison, locate_product
from draftmark.model.integer_values import MAX_EXACT_INTEGER
from draftmark.model.rollups.cell_selection import Cells, select_cells
from draftmark.model.rollups.polynomials import Polynomial, add_polynomials, expand_polynomial
from draftmark.model.window_model import WindowModel
from draftmark.scan.predicates import collect_columns, list_conjuncts
from draftmark.sql.aggregation import (
    And,
    ExpressionCondition,
    GroupKey,
    Measure,
    Predicate,
    RangeCondition,
    RowExpression,
)
from draftmark.sql.arrays import convert_to_numpy
from draftmark.sql.evaluation.kernels import COMPARISONS as COMPARISON_FUNCTIONS
from draftmark.sql.expressions import SqlType
from draftmark.storage_types import StorageType

_MAX_COMPARED_INTEGER = MAX_EXACT_INTEGER / 16  # Below it, dividing by a power of ten keeps distinct values apart.
_MAX_COEFFICIENT = 1e100

Formula = dict[int, float]  # The coefficient of each statistic.


class CellStates(NamedTuple):
    """Each array has an item for each matching cell."""

    keys: list[pa.Array]
    counts: np.ndarray  # Of the aggregated values.
    values: np.ndarray  # Their sum, minimum or maximum.
    magnitudes: np.ndarray  # A limit on the sum of the magnitudes of a sum's terms.


def is_null_test(predicate: Predicate) -> bool:
    """Return whether `predicate` is IS NOT NULL on a number."""
    return isinstance(predicate, RangeCondition) and predicate.ranges == ((None, None),) and not predicate.matches_null


def _count_operands(node: RowExpression) -> int:
    """Count the occurrences of columns and of nonzero constants in an expression of polynomials."""
    if node.name == "constant":
        return int(float(str(node.parameter)) != 0)
    return int(node.name == "column") + sum(map(_count_operands, node.arguments))


def _apply_formula(statistics: np.ndarray, formula: Formula) -> np.ndarray:
    return (statistics[:, list(formula)] * list(formula.values())).sum(1)


class CubeReader:
    def __init__(self, model: WindowModel, cubes: Cubes, group_keys: Sequence[GroupKey]) -> None:
        self._cubes, self._layout, self._group_keys = cubes, cubes.layout, group_keys
        self._time_column, self._summaries = model.schema.time_column, {each.name: each for each in model.summaries}
        self._measures = list(cubes.layout.measure_scales)

    def read_measure(self, predicate: Predicate, measure: Measure) -> CellStates | None:
        """Return None unless a cube determines the measure."""
        conditions, comparisons, valid_columns = [], [], set()
        for conjunct in list_conjuncts(And((predicate, measure.filter))):
            names = collect_columns(conjunct)
            if is_null_test(conjunct) and names.issubset(self._measures):
                valid_columns |= names
            elif isinstance(conjunct, ExpressionCondition) and not names.issubset(self._layout.dimensions):
                comparisons.append(conjunct)
            else:
                conditions.append(conjunct)
        condition = And(tuple(conditions))
        operand = RowExpression("column" if measure.column else "constant", SqlType.DOUBLE, measure.column or "1")
        if not (polynomial := expand_polynomial(measure.expression or operand)):
            return None
        valid_columns |= {name for names in polynomial for name in names}
        if not all(map(self._is_precise, valid_columns.union(*map(collect_columns, comparisons)))):
            return None
        nullable_columns = valid_columns.intersection(self._layout.nullable_measures)
        if comparisons:
            is_countable = len(comparisons) == 1 and nullable_columns <= collect_columns(comparisons[0])
            if measure.function != "count" or not is_countable or (comparisons[0].is_negated and nullable_columns):
                return None
            return self._count_comparison(condition, comparisons[0])
        if measure.function == "count" and not nullable_columns:
            return self._count_rows(condition)
        if measure.function in ("count", "sum", "avg"):
            return self._sum_polynomial(condition, {} if measure.function == "count" else polynomial, nullable_columns)
        if measure.function in ("min", "max") and measure.column and nullable_columns <= {measure.column}:
            return self._read_extreme(condition, measure.column, is_minimum=measure.function == "min")
        return None

    def _is_precise(self, name: str) -> bool:
        if name not in self._measures:
            return False
        summary = self._summaries[name]
        if summary.null_count and name not in self._layout.nullable_measures:
            return False
        return summary.type is StorageType.DOUBLE or max(summary.maximum, -summary.minimum) < _MAX_COMPARED_INTEGER

    def _count_rows(self, condition: And) -> CellStates | None:
        for kind in (COMPARISONS, PRODUCTS, EXTREMES):
            if selection := self._select_statistics(kind, condition):
                counts = selection[0][:, 0]
                return CellStates(selection[1], counts, counts, counts)
        return None

    def _locate_term(self, names: tuple[str, ...], nullable_columns: set[str]) -> int | None:
        """Return the statistic that sums the product of `names` over the rows with values in `nullable_columns`."""
        factors = [1 + self._measures.index(name) for name in names]
        for name in nullable_columns.difference(names):
            factors.append(1 + len(self._measures) + self._layout.nullable_measures.index(name))
        return locate_product(*sorted([*factors, 0, 0], reverse=True)[:2]) if len(factors) <= 2 else None

    def _sum_polynomial(self, condition: And, polynomial: Polynomial, nullable_columns: set[str]) -> CellStates | None:
        formula, count_index = {}, self._locate_term((), nullable_columns)
        for names, coefficient in polynomial.items():
            if (index := self._locate_term(names, nullable_columns)) is None or abs(coefficient) > _MAX_COEFFICIENT:
                return None
            formula[index] = float(coefficient)
        if count_index is None or not (selection := self._select_statistics(PRODUCTS, condition)):
            return None
        statistics, keys = selection
        magnitudes = np.zeros(len(statistics))
        for names, coefficient in polynomial.items():  # By the Cauchy-Schwarz inequality.
            squares = [self._locate_term(2 * names[start : start + 1], set()) or 0 for start in range(2)]
            magnitudes += abs(float(coefficient)) * np.sqrt(statistics[:, squares]).prod(1)
        states = CellStates(keys, statistics[:, count_index], _apply_formula(statistics, formula), magnitudes)
        return states if math.isfinite(magnitudes.sum()) else None

    def _count_comparison(self, condition: And, comparison: ExpressionCondition) -> CellStates | None:
        compare = COMPARISON_FUNCTIONS.get(comparison.expression.name)
        names = sorted(collect_columns(comparison), key=self._measures.index, reverse=True)
        if not compare or len(names) != 2:
            return None
        left, right = map(expand_polynomial, comparison.expression.arguments)
        difference = add_polynomials(left, right, -1) if left and right else {}
        if difference.pop((), 0) or difference.keys() != {(name,) for name in names}:
            return None
        first, second = (difference[name,] * 10 ** self._layout.measure_scales[name] for name in names)
        # Any other arithmetic than the difference of the two columns would round a float.
        is_float = comparison.expression.arguments[0].type == SqlType.DOUBLE
        is_rounded = is_float and (abs(first) != 1 or _count_operands(comparison.expression) != 2)
        if first != -second or is_rounded or not (selection := self._select_statistics(COMPARISONS, condition)):
            return None
        (statistics, keys), start = selection, locate_comparison(*map(self._measures.index, names))
        signs = np.array([-1, 0, 1]) * ((first > 0) - (first < 0))
        counts = (statistics[:, start : start + 3] * compare(signs, 0)).sum(1)
        counts = statistics[:, 0] - counts if comparison.is_negated else counts
        return CellStates(keys, counts, counts, counts)

    def _read_extreme(self, condition: And, name: str, is_minimum: bool) -> CellStates | None:
        if not (selection := self._select_statistics(EXTREMES, condition)):
            return None
        statistics, keys = selection
        values = statistics[:, 1 + self._measures.index(name) + is_minimum * len(self._measures)]
        return CellStates(keys, np.isfinite(values), -values if is_minimum else values, np.zeros(len(values)))

    def _select_statistics(self, kind: int, condition: And) -> tuple[np.ndarray, list[pa.Array]] | None:
        """Return the statistics and group keys of the matching cells of the smallest cube that has the columns."""
        layout, names = self._layout, collect_columns(condition) | {key.column for key in self._group_keys}
        pairs = [pair for pair in layout.pairs[kind] if names.issubset(pair)]
        if not pairs or names & self._cubes.incomplete_dimensions:
            return None
        pair = min(pairs, key=layout.count_cells)
        start = layout.cell_starts[kind][layout.pairs[kind].index(pair)]
        statistics = self._cubes.statistics[kind][start : start + layout.count_cells(pair)]
        occupied = statistics[:, 0].nonzero()[0]
        selection = select_cells(self._describe_cells(pair, occupied), self._time_column, condition, self._group_keys)
        return selection and (statistics[occupied[selection[0]]], selection[1])

    def _describe_cells(self, pair: tuple[str, str], indices: np.ndarray) -> Cells:
        dimensions = self._layout.dimensions
        cells = Cells({}, np.zeros((len(indices), 2), np.int64))
        for name, codes in zip(pair, np.divmod(indices, len(dimensions[pair[1]])), strict=True):
            if name == self._time_column:
                extents = self._summaries[name].extents
                first_us, last_us = extents[0][0], extents[-1][1]
                edges = np.array([first_us, *convert_to_numpy(dimensions[name])[1:], last_us + 1])
                cells.time_ranges[:] = np.column_stack([edges[codes], edges[codes + 1] - 1]).clip(first_us, last_us)
            else:
                cells.columns[name] = dimensions[name].take(codes)
        return cells
