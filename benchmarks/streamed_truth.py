"""Exact answers to the ad hoc and standard mixes from a numba kernel, for tables that are too large for DuckDB.

It shares no code with the product's scans. Columns must be TEXT, BIGINT, DOUBLE or TIMESTAMP, with at most one group
key a query. Every value is held as a float64, so integers must be below 2^53.
"""

import re
from concurrent.futures import ThreadPoolExecutor

import numba
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from draftmark.bench.generator import DAY_US, HOUR_US, START_TIME_US
from draftmark.bench.truth import convert_to_floats, normalize_truth
from draftmark.catalog.column_types import ColumnType

_BATCH_ROW_COUNT = 1 << 18
_BLOCK_ROW_COUNT = 1 << 13
_COLUMN_TYPES = (ColumnType.TEXT, ColumnType.BIGINT, ColumnType.DOUBLE, ColumnType.TIMESTAMP)
_STATISTIC_NAMES = ("count", "sum", "negative_sum", "nonzero_count")
_FIRST_TIME_US, _HOUR_COUNT = START_TIME_US - 100 * DAY_US, 24 * 500
_TIME_KEY_PATTERNS = {"date_trunc('hour', {})": HOUR_US, "date_trunc('day', {})": DAY_US, "extract(hour from {})": 0}
_LITERAL = r"(?:(?:TIMESTAMP )?'(?:[^']|'')*'|-?[\d.]+)"
_CONDITION = re.compile(
    rf"(\w+) (?:(BETWEEN) {_LITERAL} AND {_LITERAL}|(IN) \({_LITERAL}(?:, {_LITERAL})*\)|([<>=]+) {_LITERAL})"
)


def compute_streamed_truths(generator, queries, thread_count):
    """Return what `compute_truths` does for all rows of `generator`."""
    for column in generator.schema.columns:
        if column.type not in _COLUMN_TYPES:
            raise ValueError(f"column {column.name} has the unsupported type {column.type_name}")
    plans = [_QueryPlan(generator, query) for query in queries]
    arguments = numba.typed.List(plan.arguments for plan in plans)
    batch_starts = range(0, generator.total_row_count, _BATCH_ROW_COUNT)

    def add_batches(thread_index):
        totals = numba.typed.List(
            np.zeros((len(plan.keys), 1 + len(_STATISTIC_NAMES) * len(plan.measures))) for plan in plans
        )
        for start in batch_starts[thread_index::thread_count]:
            rows = generator.generate_batch(start, min(_BATCH_ROW_COUNT, generator.total_row_count - start))
            _add_rows(*_convert_rows(generator, rows), arguments, totals)
        return totals

    with ThreadPoolExecutor(thread_count) as pool:
        thread_totals = list(pool.map(add_batches, range(thread_count)))
    return [plan.build_truth(sum(totals)) for plan, *totals in zip(plans, *thread_totals, strict=True)]


def _convert_rows(generator, rows):
    """Return the numbers and the codes, each as [column, row]. NULL is NaN, or the code after the dictionary's last.

    The time column's code is its hour. An extra last row of zeros is the code of a query without GROUP BY.
    """
    values = np.zeros((rows.num_columns, len(rows)))
    codes = np.zeros((rows.num_columns + 1, len(rows)), np.uint32)
    for index, name in enumerate(rows.column_names):
        if (dictionary := generator.dictionaries.get(name)) is not None:
            text = rows[name].combine_chunks()
            codes[index] = pc.index_in(text.dictionary, dictionary).take(text.indices).fill_null(len(dictionary))
        else:
            values[index] = convert_to_floats(rows[name])
        if name == generator.schema.time_column:
            hours = (values[index].astype(np.int64) - _FIRST_TIME_US) // HOUR_US
            if hours.min() < 0 or hours.max() >= _HOUR_COUNT:
                raise ValueError(f"column {name} has a value outside the {_HOUR_COUNT} supported hours")
            codes[index] = hours
    return values, codes


def _parse_literal(text):
    if text.startswith("TIMESTAMP"):
        return float(np.datetime64(text.split("'")[1], "us").astype(np.int64))
    return text[1:-1].replace("''", "'") if text.startswith("'") else float(text)


class _QueryPlan:
    def __init__(self, generator, query):
        self._query, names = query, [column.name for column in generator.schema.columns]
        if not query.is_additive or len(query.group_by) > 1:
            raise ValueError(f"the query is not additive, or has several group keys: {query.sql}")
        self.measures = list(dict.fromkeys(item.column for item in query.aggregates if item.column))
        key_column, self.keys = _list_keys(generator, query)
        where_clause = " AND ".join(query.conditions)
        matches = list(_CONDITION.finditer(where_clause))
        if " AND ".join(match[0] for match in matches) != where_clause:
            raise ValueError(f"unsupported condition in: {where_clause}")
        ranges, memberships = {}, []
        for match in matches:
            name, operator = match[1], match[2] or match[3] or match[4]
            literals = [_parse_literal(text) for text in re.findall(_LITERAL, match[0][len(name) :])]
            if (dictionary := generator.dictionaries.get(name)) is not None:
                is_listed = pc.is_in(dictionary, pa.array(literals, dictionary.type)).to_numpy(zero_copy_only=False)
                memberships.append((names.index(name), {"=": is_listed, "IN": is_listed, "<>": ~is_listed}[operator]))
            else:
                low, high = _convert_to_range(operator, literals)
                earlier_low, earlier_high = ranges.get(names.index(name), (-np.inf, np.inf))
                ranges[names.index(name)] = max(low, earlier_low), min(high, earlier_high)
        member_flags = np.zeros((len(memberships), 1 + max(map(len, generator.dictionaries.values()))), np.uint8)
        for flags, (_, is_member) in zip(member_flags, memberships, strict=True):
            flags[: len(is_member)] = is_member
        self.arguments = (
            np.array(list(ranges), np.int64),
            np.array(list(ranges.values())).reshape(-1, 2),
            np.array([column for column, _ in memberships], np.int64),
            member_flags,
            names.index(key_column) if key_column else len(names),
            np.array([names.index(name) for name in self.measures], np.int64),
        )

    def build_truth(self, totals):
        columns = {"row_count": totals[:, 0]}
        for index, aggregate in enumerate(self._query.aggregates):
            offset = 1 + len(_STATISTIC_NAMES) * self.measures.index(aggregate.column) if aggregate.column else 0
            for name in aggregate.list_statistics(self._query.counts_nonzero_values):
                columns[f"{name}_{index}"] = totals[:, offset + (name != "value" and _STATISTIC_NAMES.index(name))]
        statistics = pa.table({"key_0": self.keys, **columns})
        if self._query.group_by:
            sums = statistics.filter(totals[:, 0] > 0).group_by("key_0").aggregate([(name, "sum") for name in columns])
            statistics = pa.table({"key_0": sums["key_0"], **{name: sums[f"{name}_sum"] for name in columns}})
        return normalize_truth(self._query, statistics)


def _list_keys(generator, query):
    """Return the column whose codes index the totals, and the group key of each code."""
    if not query.group_by:
        return None, pa.array([0])
    (key,), time_column = query.group_by, generator.schema.time_column
    if (dictionary := generator.dictionaries.get(key)) is not None:
        return key, pa.concat_arrays([dictionary, pa.nulls(1, dictionary.type)])
    unit_us = {pattern.format(time_column): unit_us for pattern, unit_us in _TIME_KEY_PATTERNS.items()}[key]
    times_us = _FIRST_TIME_US + HOUR_US * np.arange(_HOUR_COUNT)
    if unit_us:
        return time_column, pa.array(times_us // unit_us * unit_us, pa.timestamp("us"))
    return time_column, pa.array(times_us // HOUR_US % 24)


def _convert_to_range(operator, literals):
    """Return inclusive bounds."""
    first, last = literals[0], literals[-1]
    return {
        "BETWEEN": (first, last),
        "=": (first, first),
        "<=": (-np.inf, first),
        "<": (-np.inf, np.nextafter(first, -np.inf)),
        ">=": (first, np.inf),
        ">": (np.nextafter(first, np.inf), np.inf),
    }[operator]


@numba.njit(nogil=True)
def _apply_range(mask, numbers, low, high):
    for row in range(len(numbers)):
        mask[row] &= (numbers[row] >= low) & (numbers[row] <= high)


@numba.njit(nogil=True)
def _select_rows(mask, selection):
    """Write the indices of the true flags of `mask`, whose length is a multiple of 8, and return their number."""
    count = np.uint64(0)
    for index, word in enumerate(mask.view(np.uint64)):
        if word:
            for offset in range(8):
                selection[count] = 8 * index + offset
                count += (word >> np.uint64(8 * offset)) & np.uint64(1)
    return count


@numba.njit(nogil=True)
def _add_rows(values, codes, plans, totals):
    """All queries read one block before the next, so that it stays in the CPU's cache."""
    mask, selection = np.empty(_BLOCK_ROW_COUNT, np.bool_), np.empty(_BLOCK_ROW_COUNT, np.uint16)
    for start in range(0, values.shape[1], _BLOCK_ROW_COUNT):
        stop = min(start + _BLOCK_ROW_COUNT, values.shape[1])
        # The extremes of a column with NULLs are NaN, so they decide no range.
        extremes = [
            (values[column, start:stop].min(), values[column, start:stop].max()) for column in range(len(values))
        ]
        for index, (range_columns, ranges, member_columns, member_flags, key_column, measures) in enumerate(plans):
            is_disjoint = False
            for column, (low, high) in zip(range_columns, ranges):  # noqa: B905
                is_disjoint |= low > extremes[column][1] or high < extremes[column][0]
            if is_disjoint:
                continue
            mask[: stop - start], mask[stop - start :] = True, False
            for column, (low, high) in zip(range_columns, ranges):  # noqa: B905
                if not (low <= extremes[column][0] and extremes[column][1] <= high):
                    _apply_range(mask, values[column, start:stop], low, high)
            rows = selection[: _select_rows(mask, selection)]
            for member_index, column in enumerate(member_columns):
                rows = _keep_members(rows, codes[column, start:stop], member_flags[member_index])
            keys, total = codes[key_column, start:stop], totals[index]
            for row in rows:
                total[keys[row], 0] += 1
            for measure_index, column in enumerate(measures):
                _add_measure(rows, keys, values[column, start:stop], total, np.uint64(1 + 4 * measure_index))


@numba.njit(nogil=True)
def _keep_members(rows, codes, flags):
    count = np.uint64(0)
    for row in rows:
        rows[count] = row
        count += np.uint64(flags[codes[row]])
    return rows[:count]


@numba.njit(nogil=True)
def _add_measure(rows, keys, numbers, totals, offset):
    for row in rows:
        key, is_present = keys[row], numbers[row] == numbers[row]
        number = numbers[row] if is_present else 0.0
        totals[key, offset] += is_present
        totals[key, offset + np.uint64(1)] += number
        totals[key, offset + np.uint64(2)] += min(number, 0.0)
        totals[key, offset + np.uint64(3)] += number != 0
