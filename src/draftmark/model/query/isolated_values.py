"""The values of an expression's inputs that the sampled values say nothing about: keys, placeholders and divisors."""

from collections.abc import Callable, Iterator

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.model.columns import NULL_VALUE
from draftmark.model.dictionaries import NULL_CODE
from draftmark.model.query.filter_plans import FilterPlan
from draftmark.model.query.point_expressions import LIKELY, evaluate_points
from draftmark.model.query.points import Points, spread_fractions, wrap_exact_values
from draftmark.model.query.table_index import TableIndex
from draftmark.query_budget import ByteScope, check_budget
from draftmark.sql.aggregation import RowExpression
from draftmark.sql.evaluation.row_expressions import collect_expression_columns
from draftmark.sql.expressions import NUMBER_TYPES, SqlType
from draftmark.storage_types import StorageType

_MAX_POINT_COUNT, _MAX_EVALUATION_COUNT = 64, 100_000
_MAX_BISECTION_DEPTH = 6
_MIN_DIVISOR_GAP_RATIO = 10
_RELATIVE_DIFFERENCES = 10.0 ** -np.arange(16)  # Down to the precision of float64.


def list_isolated_values(
    index: TableIndex, plan: FilterPlan, expression: RowExpression, list_values: Callable[[str], np.ndarray]
) -> dict[tuple[str, ...], np.ndarray]:
    """Return [column, candidate] for some tuples of input columns. NaN marks a value that no matching row has.

    A category's candidates are in the order of its shared codes. `list_values` is `list_known_values` of a column.
    """
    result: dict[tuple[str, ...], np.ndarray] = {}
    for name in sorted(collect_expression_columns(expression)):
        summary = index.summaries[name]
        if name in index.dictionaries:
            result[name,] = _list_category_values(index, plan, name)[None]
        elif summary.type is StorageType.TIMESTAMP and len(summary.extents) > 1:
            low, high = plan.find_value_range(name, includes_exact_rows=False)
            if sum(first <= high and last >= low for first, last in summary.extents) > 1:
                result[name,] = np.array([[low, high]])
    divisors = [node.arguments[1] for node in _iterate_nodes(expression) if node.name == "/"]
    for name in sorted(set().union(*map(collect_expression_columns, divisors)).difference(index.dictionaries)):
        is_number = index.summaries[name].type is not StorageType.TIMESTAMP
        if is_number and (small_values := _list_small_values(*list_values(name))):
            result[name,] = _convert_keys(index, plan, name, pa.array(small_values))[None]
    for node in (node for divisor in divisors for node in _iterate_nodes(divisor) if node.name == "-"):
        names = tuple(map(_find_key_column, node.arguments))
        if len(set(names)) == 2 and all(names):
            result[names] = _list_close_pairs(index, plan, names)
    for node in _iterate_nodes(expression):
        names, keys = _find_compared_keys(node)
        if names and all(names) and not (len(names) == 1 and names[0] in index.dictionaries):
            values = np.array([_convert_keys(index, plan, *pair) for pair in zip(names, keys, strict=True)])
            result[names] = np.concatenate([result.get(names, values[:, :0]), values], 1)
    return result


def _list_small_values(values: np.ndarray, row_counts: np.ndarray) -> list[float]:
    """Return the nonzero `values` below the median magnitude that a gap separates from the larger ones."""
    order = np.abs(values).argsort()[np.count_nonzero(values == 0) :]
    values, totals = values[order], row_counts[order].cumsum()
    has_gap = (np.abs(values[1:]) > _MIN_DIVISOR_GAP_RATIO * np.abs(values[:-1])) & (2 * totals[:-1] < totals[-1:])
    return values[: has_gap.nonzero()[0].max(initial=-1) + 1].tolist()


def _list_close_pairs(index: TableIndex, plan: FilterPlan, names: tuple[str, ...]) -> np.ndarray:
    """Return [column, candidate] of unequal values of the two columns `names` with differences that approach 0.

    No statistic bounds the difference away from 0 if their ranges overlap. Disjoint ranges give none.
    """
    lows, highs = np.transpose([plan.find_value_range(name, includes_exact_rows=False) for name in names])
    if lows.max() > highs.min():
        return np.empty((2, 0))
    center = np.full(len(_RELATIVE_DIFFERENCES), lows.max() / 2 + highs.min() / 2)
    pairs = np.array([center + np.abs(center).clip(1) * _RELATIVE_DIFFERENCES, center])
    pairs = np.concatenate([pairs, pairs[::-1]], 1)
    for values, name in zip(pairs, names, strict=True):
        if index.summaries[name].type is not StorageType.DOUBLE:
            values[:] = np.floor(values) + (values > center[0]) * (np.floor(values) <= center[0])
    pairs = pairs.clip(lows[:, None], highs[:, None])
    return pairs[:, pairs[0] != pairs[1]]


def _list_category_values(index: TableIndex, plan: FilterPlan, name: str) -> np.ndarray:
    dictionary = index.dictionaries[name]
    is_text = index.summaries[name].type is StorageType.TEXT
    values = (np.arange(len(dictionary)) if is_text else dictionary.fill_null(0).to_numpy()).astype(np.float64)
    values[NULL_CODE] = NULL_VALUE if index.summaries[name].null_count else np.nan
    is_accepted = np.zeros(len(values), np.bool_)
    for box in plan.boxes:
        is_accepted |= np.asarray(box.get(name, True))
    return np.where(is_accepted, values, np.nan)


def _iterate_nodes(expression: RowExpression) -> Iterator[RowExpression]:
    yield expression
    for argument in expression.arguments:
        yield from _iterate_nodes(argument)


def _read_lookup_table(lookup: RowExpression) -> list[pa.Array]:
    return pa.ipc.open_stream(lookup.table).read_next_batch().columns


def _find_compared_keys(node: RowExpression) -> tuple[tuple[str, ...], list[pa.Array]]:
    """Return the columns that `node` looks up or tests for equality with numbers, and the values that it lists."""
    names = tuple(_find_key_column(each) for each in node.arguments)
    if node.name == "lookup":
        return names, _read_lookup_table(node)[:-1]
    if node.name in ("=", "<>", "in") and SqlType(node.arguments[0].type) in NUMBER_TYPES:
        constants = [each.parameter for each in node.arguments if each.name == "constant" and each.parameter]
        if texts := node.parameter if isinstance(node.parameter, tuple) else constants:
            return (max(names),), [pa.array([float(str(text)) for text in texts])]
    return (), []


def list_extreme_lookups(expression: RowExpression) -> list[RowExpression]:
    """Return copies of `expression` in which one lookup by a computed key finds its smallest or its largest value."""
    arguments = expression.arguments
    result = [
        replace(expression, arguments=(*arguments[:index], variant, *arguments[index + 1 :]))
        for index, argument in enumerate(arguments)
        for variant in list_extreme_lookups(argument)
    ]
    is_number_lookup = expression.name == "lookup" and SqlType(expression.type) in NUMBER_TYPES
    if is_number_lookup and not all(map(_find_key_column, arguments)):
        *keys, values = _read_lookup_table(expression)
        for extreme in pc.min_max(values).values() if values.null_count < len(values) else ():
            row = values.index(extreme).as_py()
            pairs = zip(arguments, keys, strict=True)
            constants = tuple(RowExpression("constant", each.type, str(key[row].as_py())) for each, key in pairs)
            result.append(replace(expression, arguments=constants))
    return result


def _find_key_column(key: RowExpression) -> str:
    """Return the column that `key` is, apart from casts between numbers, or an empty string."""
    while key.name == "cast" and key.type in NUMBER_TYPES and key.arguments[0].type in NUMBER_TYPES:
        key = key.arguments[0]
    return str(key.parameter) if key.name == "column" else ""


def _convert_keys(index: TableIndex, plan: FilterPlan, name: str, keys: pa.Array) -> np.ndarray:
    """Return the `keys` of a lookup as values of the column `name`."""
    keys = keys.dictionary_decode() if pa.types.is_dictionary(keys.type) else keys
    if (index.summaries[name].type is StorageType.TEXT) != pa.types.is_string(keys.type):
        return np.full(len(keys), np.nan)
    if pa.types.is_string(keys.type):
        return pc.index_in(keys, index.dictionaries[name]).cast(pa.float64()).to_numpy(zero_copy_only=False)
    values = keys.cast(pa.float64(), safe=False).to_numpy(zero_copy_only=False)
    is_possible = np.zeros(len(values), np.bool_)
    value_sets = [window.restriction.get_values(name) for window in plan.windows]
    for value_set in value_sets + [delta.get_values(name) for delta in plan.deltas if not delta.run.is_exact]:
        is_possible |= np.ravel(value_set.ranges).searchsorted(values, "right") % 2 == 1
    return np.where(is_possible, values, np.nan)


def measure_residuals(
    index: TableIndex,
    expression: RowExpression,
    points: Points,
    names: tuple[str, ...],
    candidates: np.ndarray,
    control: str | None,
    ratio: float,
) -> np.ndarray:
    """Return the root mean square of `expression` - `ratio` * `control` over some `points`, for each candidate.

    candidates[column, candidate] replace the points' values of the columns `names`.
    """

    def evaluate_candidates(indices: np.ndarray, depth: int) -> None:
        check_budget()
        moved = typical_points.take(np.tile(np.arange(point_count), len(indices)))
        for name, values in zip(names, candidates[:, indices], strict=True):
            moved.columns[name] = wrap_exact_values(values.repeat(point_count))
        try:
            terms, _, is_valid = evaluate_points(index, expression, moved, np.arange(len(moved.groups)), True)
        except DraftmarkError as error:  # No row need have a candidate together with a point's other values.
            if error.code is not ErrorCode.INVALID_REQUEST:
                raise
            for half in np.array_split(indices, 2) if len(indices) > 1 and depth < _MAX_BISECTION_DEPTH else ():
                evaluate_candidates(half, depth + 1)
            return
        errors = (terms - ratio * (np.maximum(moved.columns[control].means, 0) if control else 1)) * is_valid[LIKELY]
        residuals[indices] = np.sqrt((errors.reshape(-1, point_count) ** 2).mean(1))

    residuals, possible = np.zeros(candidates.shape[1]), np.flatnonzero(~np.isnan(candidates).any(0))
    point_count = int(np.clip(_MAX_EVALUATION_COUNT // max(len(possible), 1), 2, _MAX_POINT_COUNT))
    row_counts = points.row_counts.cumsum()
    typical_points = points.take(row_counts.searchsorted(spread_fractions(np.arange(point_count)) * row_counts[-1]))
    for start in range(0, len(possible), _MAX_EVALUATION_COUNT):
        with ByteScope():
            evaluate_candidates(possible[start : start + _MAX_EVALUATION_COUNT], 0)
    return residuals
