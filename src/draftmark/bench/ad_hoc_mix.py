"""The ad hoc mix: COUNT(*), SUM and AVG under filters on any columns, half of them chosen for their dependence."""

from collections.abc import Iterator, Sequence
from functools import cache

import numpy as np
from msgspec.structs import replace

from draftmark.bench.generator import DAY_US, SECOND_US
from draftmark.bench.query import BenchmarkQuery
from draftmark.bench.query_builder import MAX_DIMENSION_CARDINALITY, QueryBuilder

_CLASS_PERCENTAGES = {"first_key": 20, "second_key": 20, "category": 20, "time": 20, "total": 10, "drill_down": 10}
_FILTER_COUNT_PERCENTAGES = (15, 30, 30, 17, 8)
_MIN_CANDIDATE_ROW_COUNT = 20
_BIN_COUNT = 32
_MIN_DEPENDENCE = 0.002
_SELF_DEPENDENCE = 0.1


def draw_ad_hoc_queries(builder: QueryBuilder) -> Iterator[BenchmarkQuery]:
    mix = _AdHocMix(builder)
    while True:
        yield mix.draw_query()


class _AdHocMix:
    def __init__(self, builder: QueryBuilder) -> None:
        self._builder = builder
        self._random = builder.random
        # A category's value is its rank by frequency. NULL is NaN.
        self._values = {name: builder.numbers[name] for name in builder.sorted_values}
        for name, values in builder.categories.items():
            ranks = {value: rank for rank, value in enumerate(builder.distinct_values[name])}
            self._values[name] = np.array(list(map(ranks.get, values)), np.float64)
        self._bins = {name: self._compute_bins(name) for name in self._values}
        self._categories = [
            name for name in builder.grouping_columns if len(builder.distinct_values[name]) <= MAX_DIMENSION_CARDINALITY
        ]
        self._filter_columns = list(dict.fromkeys([*builder.range_columns, *self._categories, builder.second_key]))
        self._get_entropy = cache(self._compute_entropy)

    def _compute_bins(self, column: str) -> np.ndarray:
        values = bins = self._values[column]
        if column in self._builder.numbers:
            bins = np.searchsorted(np.unique(np.nanquantile(values, np.linspace(0, 1, 16)[1:-1])), values)
        return np.where(np.isnan(values), _BIN_COUNT - 1, np.minimum(bins, _BIN_COUNT - 1)).astype(np.int16)

    def _compute_entropy(self, first: str, second: str) -> float:
        counts = np.bincount(self._bins[first] * _BIN_COUNT + self._bins[second])
        shares = counts[counts > 0] / counts.sum()
        return float(-np.sum(shares * np.log(shares)))

    def _compute_dependence(self, first: str, second: str) -> float:
        """Return the mutual information of two columns' bins, divided by the smaller of their entropies."""
        if first == second:
            return _SELF_DEPENDENCE
        entropies = self._get_entropy(first, first), self._get_entropy(second, second)
        return max(0, sum(entropies) - self._get_entropy(first, second)) / max(min(entropies), 1e-9)

    def draw_query(self) -> BenchmarkQuery:
        builder = self._builder
        (query_class,) = self._random.choices(list(_CLASS_PERCENTAGES), list(_CLASS_PERCENTAGES.values()))
        grouped = {
            "first_key": builder.first_key,
            "second_key": builder.second_key,
            "category": self._random.choice(self._categories or [builder.first_key]),
            "time": builder.time_column,
            "total": None,
            "drill_down": self._random.choice([None, builder.time_column, builder.second_key]),
        }[query_class]
        group_by, measure = [grouped] if grouped else [], self._random.choice(builder.measures)
        is_selected = np.ones(len(builder.keys), bool)
        scope = [self._draw_filter(builder.first_key, is_selected)] if query_class == "drill_down" else []
        filters = [self._draw_filter(column, is_selected) for column in self._draw_filter_columns(measure, group_by)]
        if group_by == [builder.time_column] or self._random.random() < 0.8:
            duration_us = builder.end_us - builder.start_us
            length_us = duration_us * 0.03 ** self._random.random()
            end_us = builder.end_us - (duration_us - length_us) * self._random.random() ** 2
            scope += builder.format_time_range(
                *(bound // SECOND_US * SECOND_US for bound in (end_us - length_us, end_us))
            )
            if group_by == [builder.time_column]:
                group_by = builder.format_time_bucket("hour" if length_us <= 8 * DAY_US else "day")
        aggregates = builder.build_aggregates(measure)
        return replace(
            builder.build_query(query_class, scope, filters, group_by, aggregates), counts_nonzero_values=True
        )

    def _draw_filter_columns(self, measure: str, group_by: Sequence[str]) -> list[str]:
        is_dependent = self._random.random() < 0.5
        (filter_count,) = self._random.choices(range(len(_FILTER_COUNT_PERCENTAGES)), _FILTER_COUNT_PERCENTAGES)
        candidates = [name for name in self._filter_columns if name not in group_by]
        columns: list[str] = []
        while candidates and len(columns) < filter_count:
            weights = [
                _MIN_DEPENDENCE + max(self._compute_dependence(name, other) for other in (measure, *group_by, *columns))
                for name in candidates
            ]
            columns += self._random.choices(candidates, weights if is_dependent else None)
            candidates.remove(columns[-1])
        return columns

    def _draw_filter(self, column: str, is_selected: np.ndarray) -> str:
        """Draw a filter from the sampled rows in `is_selected`, and clear the rows that fail it."""
        builder, values = self._builder, self._values[column]
        candidates = values[is_selected & ~np.isnan(values)]
        if len(candidates) < _MIN_CANDIDATE_ROW_COUNT:
            candidates = values[~np.isnan(values)]
        if column in builder.categories:
            distinct_values = builder.distinct_values[column]
            draw_count = 3 if len(distinct_values) > 4 and self._random.random() < 0.3 else 1
            ranks = sorted({int(candidates[self._random.randrange(len(candidates))]) for _ in range(draw_count)})
            is_selected &= np.isin(values, ranks)
            return builder.format_membership(column, [distinct_values[rank] for rank in ranks])
        bounds = self._draw_bounds(candidates, is_rounded=column in builder.measures)
        for operator, bound in bounds.items():
            is_selected &= {"<": np.less, ">": np.greater, ">=": np.greater_equal}[operator](values, bound)
        return " AND ".join(
            f"{column} {operator} {builder.format_value(column, bound)}" for operator, bound in bounds.items()
        )

    def _draw_bounds(self, values: np.ndarray, is_rounded: bool) -> dict[str, float]:
        """Return a range, by operator, that about 5% to 90% of `values` pass. Rounding keeps three digits."""
        share = 0.05 + 0.85 * self._random.random() ** 1.5
        start = self._random.choice([0, 1 - share, self._random.uniform(0, 1 - share)])
        low, high = np.quantile(values, [start, min(1, start + share)], method="lower").tolist()
        if is_rounded:
            low, high = float(f"{low:.3g}"), float(f"{high:.3g}")
        minimum = float(values.min())
        if start == 0 and high > minimum:
            return {"<": high}
        if low <= minimum:
            return {">": minimum}
        return {">=": low} if start == 1 - share or high <= low else {">=": low, "<": high}
