"""Array operations on GroupEstimates: substituting exact groups, and scoring coverage."""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from draftmark.sql.aggregation import GroupEstimates, Interval, TopGroups
from draftmark.sql.evaluation.frames import concatenate_intervals, concatenate_masks, is_exact_interval, take_interval
from draftmark.sql.execution.precision import convert_to_floats

# A model and a scan add floats in different orders, so even a zero-width interval differs by rounding.
_ROUNDING_TOLERANCE = 1e-9


def take_groups(estimates: GroupEstimates, indices: np.ndarray) -> GroupEstimates:
    return GroupEstimates(
        tuple(key.take(indices) for key in estimates.keys),
        tuple(take_interval(interval, pa.array(indices)) for interval in estimates.measures),
        len(indices),
        None if estimates.may_be_empty is None else estimates.may_be_empty[indices],
        limits={measure: limits[:, indices] for measure, limits in estimates.limits.items()},
    )


def _append_exact_values(estimated: Interval, exact: Interval) -> Interval:
    """An integer or decimal beyond 2^53 that becomes a float64 is no longer exact."""
    exact_type = exact.estimate.type
    if pa.float64() == _choose_common_type(estimated.estimate.type, exact_type) != exact_type:
        values = convert_to_floats(exact.estimate)
        if (errors := np.where(np.abs(values) >= 2.0**53, np.spacing(np.abs(values)), 0)).any():
            exact = Interval(*(pa.array(values + sign * errors, mask=np.isnan(values)) for sign in (0, -1, 1)))
    return concatenate_intervals((estimated, exact), _unify_types)


def replace_groups(estimates: GroupEstimates, key_index: int, keys: pa.Array, exact: GroupEstimates) -> GroupEstimates:
    """Replace every group whose key at `key_index` is in `keys` with the groups of `exact`."""
    is_replaced = pc.is_in(estimates.keys[key_index], keys).to_numpy(zero_copy_only=False)
    kept = take_groups(estimates, np.flatnonzero(~is_replaced))
    no_limits = np.broadcast_to([[-np.inf], [np.inf]], (2, exact.group_count))
    return GroupEstimates(
        tuple(pa.concat_arrays(_unify_types(pair)) for pair in zip(kept.keys, exact.keys, strict=True)),
        tuple(_append_exact_values(*pair) for pair in zip(kept.measures, exact.measures, strict=True)),
        kept.group_count + exact.group_count,
        concatenate_masks([kept.may_be_empty, None], [kept.group_count, exact.group_count], False),
        selection_error=estimates.selection_error,
        limits={measure: np.hstack([limits, no_limits]) for measure, limits in kept.limits.items()},
    )


def is_pruning_valid(top_groups: TopGroups, pruned: GroupEstimates, refined: GroupEstimates) -> bool:
    """Return whether enough groups still reach the lower bound below which the models dropped groups."""
    before, after = (estimates.measures[top_groups.measure_index] for estimates in (pruned, refined))
    if is_exact_interval(after) or pruned.group_count < top_groups.group_count:  # All groups were scanned or kept.
        return True
    threshold = np.sort(np.fmax(convert_to_floats(before.low), -np.inf))[-top_groups.group_count]
    return int(np.sum(np.fmax(convert_to_floats(after.low), -np.inf) >= threshold)) >= top_groups.group_count


def count_covered_cells(served: GroupEstimates, exact: GroupEstimates, functions: list[str]) -> tuple[int, int]:
    """Return how many cells of `served` have a true value, and how many of those hold it in their interval.

    `functions` names each measure. Over no rows COUNT is 0, and so is a SUM that claims to have a value. The other
    aggregates have no value.
    """
    for index, served_key in enumerate(served.keys):  # `exact` may have a million groups, and `served` has few.
        served_key, exact_key = _unify_types([served_key, exact.keys[index]])
        exact = take_groups(exact, np.flatnonzero(pc.is_in(exact_key, served_key).to_numpy(zero_copy_only=False)))
    exact_indices = {key: index for index, key in enumerate(_list_keys(exact))}
    indices = [exact_indices.get(key, exact.group_count) for key in _list_keys(served)]
    cell_count = covered_count = 0
    for function, interval, exact_interval in zip(functions, served.measures, exact.measures, strict=True):
        estimate, *bounds = map(convert_to_floats, (interval.estimate, interval.low, interval.high))
        # An estimate without bounds is exact unless it is NULL. A single missing bound is infinite.
        lacks_bounds = np.isnan(bounds).all(0)
        low, high = np.where(lacks_bounds, estimate, np.where(np.isnan(bounds), [[-np.inf], [np.inf]], bounds))
        truth = np.append(convert_to_floats(exact_interval.estimate), np.nan)[indices]
        if function in ("count", "sum"):
            masks = [mask for mask in (served.may_be_empty, interval.may_be_null) if mask is not None]
            may_lack_value = np.any(masks, axis=0) & (function == "sum")
            truth = np.where(np.isnan(truth) & ~may_lack_value, 0, truth)
            low, high = np.where(np.isnan(low), 0, low), np.where(np.isnan(high), 0, high)
        tolerance = _ROUNDING_TOLERANCE * np.maximum(np.abs(truth), 1)
        cell_count += int(np.count_nonzero(~np.isnan(truth)))
        covered_count += int(np.count_nonzero((low - tolerance <= truth) & (truth <= high + tolerance)))
    return cell_count, covered_count


def _list_keys(estimates: GroupEstimates) -> list[tuple[object, ...]]:
    return list(zip(*(key.to_pylist() for key in estimates.keys), strict=True)) if estimates.keys else [()]


def _choose_common_type(modelled: pa.DataType, exact: pa.DataType) -> pa.DataType:
    """An exact SUM of BIGINT may be a decimal where the model's is an integer or a float."""
    return exact if pa.types.is_decimal(exact) and exact.scale == 0 else modelled


def _unify_types(arrays: Sequence[pa.Array]) -> list[pa.Array]:
    common_type = _choose_common_type(*(values.type for values in arrays))
    return [values.cast(common_type, safe=False) for values in arrays]
