"""The constants of the error model. docs/error-model.md gives each term's formula and assumption."""

import functools
from typing import Any, NamedTuple

from draftmark.model.simd.structs import PackedStructs


class ErrorConstants(NamedTuple):
    """Each multiplies the standard deviation of its term, so 0 removes the term."""

    # Which rows pass
    noise: float = 1.1
    rounding: float = 1.3
    # Cut time buckets
    time_bin: float = 1.6
    arrival_variation: float = 1.5
    shared_arrivals: float = 1.5
    periodic_arrivals: float = 1.0
    time_variation: float = 1.5
    series_variation: float = 0.35
    series_mix: float = 0.6
    attribution: float = 1.5
    edge_values: float = 1.5
    table_trend: float = 0.6
    trend: float = 0.5
    anomaly: float = 0.45
    spike: float = 0.6
    # Cut bins
    fine_bin: float = 0.8
    fine_dependence: float = 0.9
    key_bin: float = 1.9
    bin_mean: float = 0.8
    bin_tilt: float = 1.2
    bin_slope: float = 1.0
    bin_excess: float = 1.0
    bin_nulls: float = 1.0
    drift: float = 0.45
    typical_drift: float = 0.5
    value_drift: float = 2.0
    sum_drift: float = 1.0
    value_times: float = 1.0
    edge_noise: float = 1.4
    bin_drift: float = 1.0
    moved_rows: float = 0.5
    # The mixture
    key_dependence: float = 1.5
    shared_dependence: float = 1.0
    key_excess: float = 0.5
    excess_attribution: float = 0.7
    concentration: float = 0.6
    rare_burst: float = 1.0
    unsummed: float = 0.35
    shift: float = 0.3
    tree_misfit: float = 1.0
    key_misfit: float = 0.01
    interaction: float = 0.42
    key_interaction: float = 0.5
    sampled_interaction: float = 1.0
    extreme_odds: float = 0.6
    joint_drift: float = 0.02
    mixture_drift: float = 0.4
    disagreement: float = 0.65
    min_bias: float = 0.002
    # The sample
    mixture_check: float = 1.0
    unexpected_rows: float = 1.0
    interaction_drift: float = 1.0
    untested: float = 3.0
    evidence: float = 1.0  # 1 or 0.
    # Groups and intervals
    small_group: float = 0.35
    large_row: float = 0.4
    skew: float = 1.0


DEFAULT_CONSTANTS = ErrorConstants()


@functools.lru_cache(1)
def pack_constants(constants: ErrorConstants) -> Any:
    """Return the argument that kernels receive as ErrorConstants."""
    return PackedStructs([ErrorConstants(*map(float, constants))])
