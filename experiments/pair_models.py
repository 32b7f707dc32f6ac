"""A baseline in the style of DBEst (Ma and Triantafillou, 2019): a density and a regression per column pair and group.

For each group and filter column it holds an equi-depth histogram and each measure's piecewise-constant regression, as
float16 shares of exact totals. DBEst answers one range filter and has no intervals; here several filters, the time
range included, are assumed to be independent. It is fitted on all rows, where DBEst uses a sample.
"""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from draftmark.bench.generator import RowGenerator
from draftmark.catalog.column_types import ColumnType
from draftmark.model.jit import compile_hot_kernel
from draftmark.scan.predicates import match_values
from draftmark.sql.aggregation import Aggregation, And, ColumnKey, GroupEstimates, Interval, Measure, TextCondition
from draftmark.sql.evaluation.buckets import compute_bucket_edges

_BATCH_ROW_COUNT = 1 << 21
_PILOT_ROW_COUNT = 4_000_000
_MIN_PILOT_COUNT = 8
_MAX_BIN_COUNT = 1024


@compile_hot_kernel
def _add_rows(groups, values, weights, edges, extremes, sums):
    for row, group in enumerate(groups):
        if not np.isnan(values[row]):
            extremes[group, 0] = min(extremes[group, 0], values[row])
            extremes[group, 1] = max(extremes[group, 1], values[row])
            bin_index, bin_count = 0, edges.shape[1] - 1
            while bin_count > 1:  # A branch-free binary search.
                half = bin_count // 2
                bin_index += half * (edges[group, bin_index + half] <= values[row])
                bin_count -= half
            for index in range(weights.shape[1]):
                sums[group, bin_index, index] += weights[row, index]


class _Family:
    """The models of every value of one group column, or of the whole table if `key_column` is None."""

    def __init__(self, models: "PairModels", key_column: str | None, pilot: pa.Table, budget_bytes: float) -> None:
        self.key_column = key_column
        self.keys = models.dictionaries[key_column] if key_column else pa.array([0])
        self._models = models
        numeric_count = len(models.filter_columns) - len(models.text_columns)
        text_bin_count = sum(len(models.dictionaries[name]) for name in models.text_columns)
        bins_per_group = (budget_bytes / len(self.keys) - 8 * models.weight_count) / (2 * models.weight_count + 4)
        bin_count = int(np.clip((bins_per_group - text_bin_count) / numeric_count, 2, _MAX_BIN_COUNT))
        groups = self.find_groups(pilot)
        self.edges = {name: self._fit_edges(name, groups, pilot, bin_count) for name in models.filter_columns}
        shapes = {name: (len(self.keys), edges.shape[1] - 1, models.weight_count) for name, edges in self.edges.items()}
        self.shares = {name: np.zeros(shape) for name, shape in shapes.items()}
        self.extremes = {name: np.tile([np.inf, -np.inf], (len(self.keys), 1)) for name in self.edges}
        self.totals = np.empty(0)

    def find_groups(self, rows: pa.Table) -> np.ndarray:
        return (
            self._models.get_values(rows, self.key_column).astype(int) if self.key_column else np.zeros(len(rows), int)
        )

    def _fit_edges(self, name: str, groups: np.ndarray, pilot: pa.Table, bin_count: int) -> np.ndarray:
        if name in self._models.text_columns:
            return np.tile(np.arange(len(self._models.dictionaries[name]) + 1.0), (len(self.keys), 1))
        values = self._models.get_values(pilot, name)
        groups, values = groups[~np.isnan(values)], values[~np.isnan(values)]
        counts, fractions = np.bincount(groups, minlength=len(self.keys)), np.linspace(0, 1, bin_count + 1)
        positions = (np.cumsum(counts) - counts)[:, None] + fractions * (counts[:, None] - 1)
        edges = np.interp(positions, np.arange(len(values)), values[np.lexsort((values, groups))])
        edges[counts < _MIN_PILOT_COUNT] = np.quantile(values, fractions)
        return np.ceil(edges) if name in self._models.integer_columns else edges

    def freeze_models(self) -> None:
        self.totals = self.shares[self._models.filter_columns[0]].sum(axis=1)  # The time column has no NULLs.
        for name, sums in self.shares.items():
            self.shares[name] = (sums / np.where(self.totals > 0, self.totals, 1)[:, None]).astype(np.float16)
            if name not in self._models.text_columns:
                extremes = np.nan_to_num(self.extremes[name], posinf=0, neginf=0)
                low, high = extremes[:, :1], extremes[:, 1:] + (name in self._models.integer_columns)
                self.edges[name] = np.hstack([low, np.clip(self.edges[name][:, 1:-1], low, high), high])

    def integrate_range(self, name: str, groups: np.ndarray, low: float | None, high: float | None) -> np.ndarray:
        """Return the [group, weight] share of the totals whose value of column `name` is in [low, high)."""
        starts, widths = self.edges[name][groups, :-1], np.maximum(np.diff(self.edges[name][groups]), 1e-12)
        fractions = [
            np.clip((bound - starts) / widths, 0, 1)
            for bound in (-np.inf if low is None else low, np.inf if high is None else high)
        ]
        return np.einsum("gb,gbw->gw", fractions[1] - fractions[0], self.shares[name][groups])


class PairModels:
    """A source for the SQL executor. It answers conjunctions that involve at most one group column."""

    def __init__(self, generator: RowGenerator, budget_bytes: float, thread_count: int) -> None:
        self._schema = schema = generator.schema
        self.dictionaries = generator.dictionaries
        columns = [column for column in schema.columns if column.name not in schema.group_columns]
        self.filter_columns = [column.name for column in columns]
        self.text_columns = [column.name for column in columns if column.type is ColumnType.TEXT]
        self.integer_columns = [column.name for column in columns if column.type is ColumnType.BIGINT]
        self._measures = [name for name in self.filter_columns[1:] if name not in self.text_columns]
        self.weight_count = 1 + 3 * len(self._measures)
        pilot = generator.sample_rows(_PILOT_ROW_COUNT)
        budget_shares = {None: 0.01, schema.group_columns[0]: 0.74, schema.group_columns[1]: 0.25}
        self._families = {key: _Family(self, key, pilot, budget_bytes * share) for key, share in budget_shares.items()}
        with ThreadPoolExecutor(thread_count) as pool:
            for first_row in range(0, generator.total_row_count, _BATCH_ROW_COUNT):
                row_count = min(_BATCH_ROW_COUNT, generator.total_row_count - first_row)
                self._add_batch(generator.generate_batch(first_row, row_count), pool)
        self.size_bytes = 0
        for family in self._families.values():
            family.freeze_models()
            self.size_bytes += family.totals.nbytes + sum(shares.nbytes for shares in family.shares.values())
            self.size_bytes += sum(4 * edges.size for edges in family.edges.values())

    def get_values(self, rows: pa.Table, name: str) -> np.ndarray:
        column = rows[name].combine_chunks()
        if name in self.dictionaries:
            column = pc.index_in(column.dictionary, self.dictionaries[name]).take(column.indices)
        elif name == self._schema.time_column:
            column = column.cast(pa.int64())
        return column.to_numpy(zero_copy_only=False).astype(np.float64)

    def _add_batch(self, rows: pa.Table, pool: ThreadPoolExecutor) -> None:
        values = {name: self.get_values(rows, name) for name in self.filter_columns}
        weights = np.ones((self.weight_count, len(rows)), np.float32)
        for index, column in enumerate(values[name] for name in self._measures):
            weights[1 + 3 * index : 4 + 3 * index] = ~np.isnan(column), np.fmax(column, 0), np.fmax(-column, 0)
        weights = np.ascontiguousarray(weights.T)
        futures = [
            pool.submit(_add_rows, groups, values[name], weights, family.edges[name], family.extremes[name], sums)
            for family in self._families.values()
            for groups in [family.find_groups(rows)]
            for name, sums in family.shares.items()
        ]
        for future in futures:
            future.result()

    async def aggregate(self, aggregation: Aggregation, select_groups: object) -> GroupEstimates:
        predicate = aggregation.predicate
        conditions = predicate.operands if isinstance(predicate, And) else (predicate,)
        key_columns = {item.column for item in (*conditions, *aggregation.group_keys)} & set(self._schema.group_columns)
        (family,) = (self._families[name] for name in key_columns or [None])
        is_selected = np.ones(len(family.keys), bool)
        for condition in conditions:
            if condition.column == family.key_column:
                is_selected &= match_values(condition, family.keys)
        groups = np.flatnonzero(is_selected)
        totals = family.totals[groups]
        time_column = self.filter_columns[0]
        start_us, end_us = family.edges[time_column][groups, 0].min(), family.edges[time_column][groups, -1].max() + 1
        for condition in conditions:
            if condition.column == time_column:
                ((low, high),) = condition.ranges
                start_us, end_us = max(start_us, low or start_us), min(end_us, high or end_us)
            elif condition.column != family.key_column:
                if isinstance(condition, TextCondition):
                    codes = np.flatnonzero(match_values(condition, self.dictionaries[condition.column]))
                    ranges = [(code, code + 1) for code in codes]
                else:
                    ranges = condition.ranges
                totals = totals * sum(family.integrate_range(condition.column, groups, *pair) for pair in ranges)

        key = aggregation.group_keys[0] if aggregation.group_keys else None
        if key is None or isinstance(key, ColumnKey):
            totals = totals * family.integrate_range(time_column, groups, start_us, end_us)
            labels = family.keys.take(groups)
        else:
            edges, bucket_labels = compute_bucket_edges(key, int(start_us), int(max(start_us, end_us - 1)))
            edges = np.clip(edges, start_us, end_us)
            distinct_labels, positions = np.unique(bucket_labels, return_inverse=True)
            bucket_totals = np.zeros((len(distinct_labels), self.weight_count))
            for position, low, high in zip(positions, edges[:-1], edges[1:], strict=True):
                bucket_totals[position] += (totals * family.integrate_range(time_column, groups, low, high)).sum(axis=0)
            totals, labels = bucket_totals, pa.array(distinct_labels)
        keys = () if key is None else (labels.filter(totals[:, 0] > 0),)
        totals = totals.sum(axis=0, keepdims=True) if key is None else totals[totals[:, 0] > 0]
        estimates = [self._estimate_measure(measure, totals) for measure in aggregation.measures]
        return GroupEstimates(keys, tuple(Interval(values, values, values) for values in estimates), len(totals))

    def _estimate_measure(self, measure: Measure, totals: np.ndarray) -> pa.Array:
        index = 1 + 3 * self._measures.index(measure.column) if measure.column else 0
        if measure.function == "count":
            return pa.array(np.rint(totals[:, index]).astype(np.int64))
        sums = totals[:, index + 1] - totals[:, index + 2]
        return pa.array(sums if measure.function == "sum" else sums / np.maximum(totals[:, index], 1e-12))
