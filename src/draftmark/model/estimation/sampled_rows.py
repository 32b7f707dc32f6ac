"""Lists the sampled rows of some strata with their weights, and decodes them for the evaluators of scans."""

from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from numba.cpython.unsafe.numbers import trailing_zeros

from draftmark.catalog.storage_types import ARROW_TYPES
from draftmark.concurrency.query_budget import ByteScope, charge_bytes, check_budget
from draftmark.model.estimation.cell_state import ValueColumn
from draftmark.model.estimation.compiled_sources import SourceList, create_template
from draftmark.model.estimation.conditions import Conditions
from draftmark.model.estimation.grouping import StratumChoice
from draftmark.model.estimation.sample_layout import SampleRows
from draftmark.model.estimation.sample_reader import apply_filter, locate_vector
from draftmark.model.estimation.source_table import (
    SourceTable,
    describe_set,
    get_filters,
    get_sample,
    get_selection,
    get_set,
    get_stratum_index,
    get_time_profile,
)
from draftmark.model.estimation.spans import (
    VECTOR,
    count_vectors,
    fill_uniform_vectors,
    find_exact_span,
    find_last_run,
    get_row_index,
)
from draftmark.model.estimation.store import StoredSynopsis
from draftmark.model.estimation.table_view import SynopsisView
from draftmark.model.estimation.time_extents import count_rows_before
from draftmark.model.jit import compile_helper, compile_kernel
from draftmark.model.synopsis.priorities import FRACTIONS, LEVELS_PER_OCTAVE
from draftmark.model.vectors import LANE_COUNT, broadcast, pack_mask, unpack_mask
from draftmark.scan.predicates import collect_columns, match_rows
from draftmark.sql.aggregation import And, Predicate, RowExpression
from draftmark.sql.arrays import convert_to_numpy, create_table, get_null_mask
from draftmark.sql.evaluation.frame_types import convert_to_floats
from draftmark.sql.evaluation.row_expressions import collect_expression_columns, evaluate_rows
from draftmark.sql.expressions import build_needs_exact_error

_BATCH_ROW_COUNT = 1 << 16
NO_VALUE = ValueColumn(0, 0, 0, 0.0, -1, -1, -1, False, True, 0.0, 0.0, 0.0, 0.0, 0.0, 0.0)

_ROW_BYTES = 96  # Of the arrays that the users of a list of rows allocate.

Operand = str | RowExpression | None  # The value of a pass: a column, an expression, or none if it only counts rows.


class WeightedRows(NamedTuple):
    rows: SampleRows
    indices: np.ndarray
    weights: np.ndarray  # The inverses of the inclusion probabilities.
    scales: np.ndarray  # [selected stratum]: the inverse of its threshold, or 0 if all its rows are listed.


@compile_helper
def _list_passing_rows(table: SourceTable, vectors: np.ndarray, ends: np.ndarray, indices: np.ndarray) -> int:
    """Fill `indices` and return their number. `ends[v]` gets the number of those in `vectors[: v + 1]`."""
    source = table.sources[0]
    sample, filters, count = get_sample(source), get_filters(table, source), 0
    for index, vector in enumerate(vectors):
        location, passes = locate_vector(sample, vectors, index), unpack_mask(vector.lanes)
        for column in filters.columns:
            if column.range_count:
                passes &= apply_filter(filters, column, location, np.int64(0), broadcast(0.0))[0]
        lanes = pack_mask(passes)
        while lanes:
            indices[np.uint64(count)] = get_row_index(sample, vector.position + trailing_zeros(lanes))  # type: ignore[call-arg]
            lanes, count = lanes & (lanes - 1), count + 1
        ends[index] = count
    return count


@compile_kernel
def _list_rows(
    table: SourceTable, levels: np.ndarray, start_time: int, end_time: int
) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    sample, strata = get_sample(table.sources[0]), get_selection(table.sources[0]).strata
    spans, start_rank, end_rank = [], np.searchsorted(sample.times, start_time), np.searchsorted(sample.times, end_time)
    runs, scales, vector_count = sample.runs, np.zeros(len(strata)), 0
    for index, stratum in enumerate(strata):
        last_run = find_last_run(sample, stratum, runs.first_runs[stratum], levels[index])
        scales[index] = (runs.levels[last_run] > 0) / FRACTIONS[runs.levels[last_run]]
        for run in range(runs.first_runs[stratum], last_run + 1):
            start, stop = find_exact_span(sample, run, start_rank, end_rank)
            if start < stop:
                spans.append((index, start, stop, vector_count))
                vector_count += count_vectors(start, stop)
    vectors, ends = np.empty(vector_count + LANE_COUNT, VECTOR)[:vector_count], np.empty(vector_count, np.int64)
    for _, start, stop, first in spans:
        fill_uniform_vectors(start, stop, vectors[first : first + count_vectors(start, stop)])
    indices = np.empty(LANE_COUNT * vector_count, np.int64)
    indices = indices[: _list_passing_rows(table, vectors, ends, indices)]
    weights, first_item = np.empty(len(indices)), 0
    for index, start, stop, first in spans:
        stop_item = ends[first + count_vectors(start, stop) - 1]
        for item in range(first_item, stop_item):
            weights[item] = max(FRACTIONS[sample.size_codes[indices[item]]] * scales[index], 1.0)
        first_item = stop_item
    return indices, weights, scales


@compile_kernel
def _choose_levels(
    table: SourceTable, groups: np.ndarray, time_range: tuple[int, int], row_budget: float, level: int, min_level: int
) -> tuple[np.ndarray, float]:
    """Return the level of each selected stratum of a sample of `level`, and about the number of rows to read."""
    source = table.sources[0]
    (profile, selection), row_counts = (
        (get_time_profile(source), get_selection(source)),
        get_stratum_index(get_set(source))[1],
    )
    time_rows = count_rows_before(profile, time_range[1]) - count_rows_before(profile, time_range[0])
    supplies, share = np.zeros(groups.max() + 1), selection.sample_rate * time_rows / profile[1][-1]
    for index, group in enumerate(groups):
        supplies[group] += row_counts[selection.strata[index]] * share
    max_count, remaining = 1.0, row_budget
    for index, supply in enumerate(np.sort(supplies)):
        max_count, remaining = max(max_count, remaining / (len(supplies) - index)), remaining - supply
    levels, row_count = np.empty(len(supplies), np.int64), 0.0
    for group, supply in enumerate(supplies):
        octave = max(int(np.rint(np.log2(max(supply / max_count, 1.0)))), (min_level - level) // LEVELS_PER_OCTAVE)
        levels[group], row_count = level + LEVELS_PER_OCTAVE * octave, row_count + supply / 2.0**octave
    return levels[groups], row_count


def list_rows_by_synopsis(
    view: SynopsisView,
    choices: Sequence[StratumChoice],
    conditions: Conditions,
    row_budgets: Iterable[float],
    min_levels: Iterable[int],
) -> Iterator[WeightedRows]:
    """Yield `list_rows` for `choices` of distinct synopses. The sample of each of `min_levels` is large enough."""
    sources = SourceList(view, [*conditions.numbers, *conditions.code_masks])
    for index, columns, strata, group_ids, _ in choices:
        stored_set = view.synopses[index].get_shared(describe_set, columns)
        sources.add_source(create_template(index, NO_VALUE), stored_set, strata, group_ids, conditions)
    compiled = sources.compile()
    positions = {index: position for position, index in enumerate(compiled.table.sources["synopsis_index"].tolist())}
    for source, row_budget, min_level in zip(choices, row_budgets, min_levels, strict=True):
        stored = view.synopses[source.synopsis_index]
        times = conditions.time_ranges.item(0), conditions.time_ranges.item(-1)
        if (position := positions.get(source.synopsis_index)) is None:
            yield WeightedRows(stored.rows, np.empty(0, np.int64), np.empty(0), np.zeros(len(source.strata)))
            continue
        table = SourceTable(compiled.table.sources[position : position + 1], *compiled.table[1:])
        groups = source.group_ids
        groups = np.unique(groups, return_inverse=True)[1] if np.count_nonzero(groups) else groups
        levels, row_count = _choose_levels(table, groups, times, float(row_budget), stored.level, min_level)
        charge_bytes(int(_ROW_BYTES * row_count), "the sampled rows")
        yield WeightedRows(stored.rows, *_list_rows(table, levels, *times))


def list_rows(view: SynopsisView, choice: StratumChoice, conditions: Conditions, row_budget: float) -> WeightedRows:
    """Read about `row_budget` rows or fewer from the first to the last passing time. The groups get equal parts.

    Return those that pass the conditions on numbers and categories.
    """
    (listed,) = list_rows_by_synopsis(view, [choice], conditions, [row_budget], [0])
    return listed


def evaluate_listed_rows(
    view: SynopsisView, index: int, listed: WeightedRows, conditions: Conditions, operand: Operand
) -> tuple[WeightedRows, np.ndarray]:
    """Return those results of `list_rows` that pass all of `conditions`, and their values, with NaN for NULL."""
    predicate = And(conditions.remainder) if len(conditions.time_ranges) == 1 else conditions.predicate
    if not predicate.operands and not operand:
        return listed, np.ones(len(listed.indices))
    if not predicate.operands and isinstance(operand, str) and (column := listed.rows.columns.get(operand)):
        values, is_null = column.decode_values(listed.indices)
        values = values.astype(np.float64, copy=False)
        values[is_null] = np.nan
        return listed, values
    batches = evaluate_sample(view, index, listed.rows, listed.indices, predicate, operand)
    matches, values = map(np.concatenate, zip(*batches, strict=True))
    return listed._replace(indices=listed.indices.take(matches), weights=listed.weights.take(matches)), values


def require_columns(stored: StoredSynopsis, names: Iterable[str]) -> None:
    available = stored.get_stored_set(()).rows.columns
    for name in stored.column_names.intersection(names) - available.keys() - {stored.schema.time_column}:
        raise build_needs_exact_error(f'the models do not have the values of column "{name}"')


def _decode_column(view: SynopsisView, index: int, rows: SampleRows, name: str, indices: np.ndarray) -> pa.Array:
    stored, value_type = view.synopses[index], ARROW_TYPES[view.schema.get_column(name).storage_type]
    if name not in stored.column_names:
        return pa.nulls(len(indices), value_type)
    if name == stored.schema.time_column:
        return pa.array(rows.decode_times(indices), value_type)
    values, is_null = rows.columns[name].decode_values(indices)
    mask, dictionary = is_null if is_null.any() else None, stored.synopsis.dictionaries.get(name)
    if dictionary is None:
        return pa.array(values, value_type, mask=mask)
    if not pa.types.is_dictionary(value_type):
        return dictionary.take(values)
    return pa.DictionaryArray.from_arrays(pa.array(values.astype(np.int32) - 1, mask=mask), dictionary[1:], safe=False)


def decode_rows(view: SynopsisView, index: int, rows: SampleRows, names: set[str], indices: np.ndarray) -> pa.Table:
    """Return the columns `names` of the `rows` at `indices`, which are of the synopsis `index`, in storage types."""
    require_columns(view.synopses[index], names)
    arrays = [_decode_column(view, index, rows, name, indices) for name in names]
    return create_table(arrays, list(names), len(indices))


def list_operand_columns(operand: Operand) -> set[str]:
    return collect_expression_columns(operand) if isinstance(operand, RowExpression) else {operand} - {None}  # type: ignore[return-value]


def evaluate_sample(
    view: SynopsisView, index: int, rows: SampleRows, indices: np.ndarray, predicate: Predicate, operand: Operand
) -> Iterator[tuple[np.ndarray, np.ndarray]]:
    """Yield batches of the positions in `indices` of the passing rows, and of their values, with NaN for NULL."""
    names, value_names = collect_columns(predicate), list_operand_columns(operand)
    for start in range(0, max(len(indices), 1), _BATCH_ROW_COUNT):
        check_budget()
        batch = indices[start : start + _BATCH_ROW_COUNT]
        with ByteScope():
            matches = match_rows(predicate, decode_rows(view, index, rows, names, batch)).nonzero()[0]
            values = np.ones(len(matches))
            if operand and len(matches):
                inputs = decode_rows(view, index, rows, value_names, batch.take(matches))
                array = inputs[operand].chunk(0) if isinstance(operand, str) else evaluate_rows(operand, inputs)
                numbers = convert_to_numpy(convert_to_floats(array) if pa.types.is_decimal(array.type) else array)
                values = np.where(get_null_mask(array), np.nan, numbers)
        yield start + matches, values
