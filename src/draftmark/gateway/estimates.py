"""Array operations on GroupEstimates: finding wide intervals, substituting exact groups, and scoring coverage."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from draftmark.sql.aggregation import GroupEstimates, Interval
from draftmark.sql.executor import GroupSelector
from draftmark.sql.frames import concatenate_masks

# A model and a scan add floats in different orders, so even a zero-width interval differs by rounding.
_ROUNDING_TOLERANCE = 1e-9


def find_wide_groups(estimates: GroupEstimates, select_groups: GroupSelector, max_error: float) -> np.ndarray:
    """Return the selected groups with a measure whose half-width exceeds `max_error` times its estimate."""
    is_wide = np.zeros(estimates.group_count, dtype=bool)
    for interval in estimates.measures:
        estimate, low, high = _convert_interval(interval)
        with np.errstate(invalid="ignore"):
            is_wide |= high - low > 2 * max_error * np.abs(np.nan_to_num(estimate))
    if not is_wide.any():
        return np.arange(0)
    indices = select_groups(estimates)
    return indices[is_wide[indices]]


def take_groups(estimates: GroupEstimates, indices: np.ndarray) -> GroupEstimates:
    return GroupEstimates(
        tuple(key.take(indices) for key in estimates.keys),
        tuple(
            Interval(m.estimate.take(indices), m.low.take(indices), m.high.take(indices)) for m in estimates.measures
        ),
        len(indices),
        None if estimates.may_be_empty is None else estimates.may_be_empty[indices],
    )


def replace_groups(estimates: GroupEstimates, key_index: int, keys: pa.Array, exact: GroupEstimates) -> GroupEstimates:
    """Replace every group whose key at `key_index` is in `keys` with the groups of `exact`."""
    is_replaced = pc.is_in(estimates.keys[key_index], keys).to_numpy(zero_copy_only=False)
    kept = take_groups(estimates, np.flatnonzero(~is_replaced))
    return GroupEstimates(
        tuple(map(_concatenate, kept.keys, exact.keys)),
        tuple(
            Interval(_concatenate(a.estimate, b.estimate), _concatenate(a.low, b.low), _concatenate(a.high, b.high))
            for a, b in zip(kept.measures, exact.measures, strict=True)
        ),
        kept.group_count + exact.group_count,
        concatenate_masks([kept.may_be_empty, None], [kept.group_count, exact.group_count], False),
    )


def count_covered_cells(served: GroupEstimates, exact: GroupEstimates, functions: list[str]) -> tuple[int, int]:
    """Return how many cells of `served` have a true value, and how many of those hold it in their interval.

    `functions` names each measure. Over no rows COUNT and SUM count as 0, and the other aggregates have no value.
    """
    exact_indices = {key: index for index, key in enumerate(_list_keys(exact))}
    indices = [exact_indices.get(key, exact.group_count) for key in _list_keys(served)]
    cell_count = covered_count = 0
    for function, interval, exact_interval in zip(functions, served.measures, exact.measures, strict=True):
        _, low, high = _convert_interval(interval)
        truth = np.append(_convert_to_floats(exact_interval.estimate), np.nan)[indices]
        if function in ("count", "sum"):
            truth, low, high = np.nan_to_num(truth), np.nan_to_num(low), np.nan_to_num(high)
        tolerance = _ROUNDING_TOLERANCE * np.maximum(np.abs(truth), 1)
        cell_count += int(np.count_nonzero(~np.isnan(truth)))
        covered_count += int(np.count_nonzero((low - tolerance <= truth) & (truth <= high + tolerance)))
    return cell_count, covered_count


def _list_keys(estimates: GroupEstimates) -> list[tuple[object, ...]]:
    return list(zip(*(key.to_pylist() for key in estimates.keys), strict=True)) if estimates.keys else [()]


def _convert_interval(interval: Interval) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    return _convert_to_floats(interval.estimate), _convert_to_floats(interval.low), _convert_to_floats(interval.high)


def _convert_to_floats(values: pa.Array) -> np.ndarray:
    """Return float64 values, with NaN for NULL. Text (MIN and MAX of it) has no numeric interval, and is all NaN."""
    if pa.types.is_string(values.type):
        return np.full(len(values), np.nan)
    if pa.types.is_timestamp(values.type):
        values = values.cast(pa.int64())
    if pa.types.is_decimal(values.type):
        values = values.cast(pa.float64())
    return values.to_numpy(zero_copy_only=False).astype(np.float64, copy=False)


def _concatenate(modelled: pa.Array, exact: pa.Array) -> pa.Array:
    if modelled.type == exact.type:
        return pa.concat_arrays([modelled, exact])
    # An exact SUM of BIGINT may be a decimal where the model's is an integer or a float.
    common_type = exact.type if pa.types.is_decimal(exact.type) else modelled.type
    return pa.concat_arrays([modelled.cast(common_type, safe=False), exact.cast(common_type, safe=False)])
