"""The inputs of the kernels that estimate cells."""

from typing import NamedTuple

import numpy as np

from draftmark.model.cells.constants import ErrorConstants
from draftmark.model.cells.filters import Filters
from draftmark.model.cells.table_trends import TableTrends
from draftmark.model.cells.time_groups import TimeGroups
from draftmark.model.format.bins import TimeGrid
from draftmark.model.format.model import ComponentWeights, Marginals


class SharedErrors(NamedTuple):
    """The squared biases that all cells of a request share."""

    count_variances: np.ndarray  # [time group]: of a cell's passing rows, divided by their square.
    mean_variances: np.ndarray  # [time group]: of the mean of its values, divided by their variance.
    misplaced_sum: float  # From `add_misplaced_sums`. One cell may have all of it.
    fine_bin_variance: float  # The part of `count_variances` that the sample has too, since it stores only fine bins.
    unexpected_share: float  # Of the table's rows: those that pass in the sample, and that the mixture cannot locate.
    unexpected_mean: float  # Of their values.


class Request(NamedTuple):
    """One conjunction of conditions, and one measure, on one family."""

    marginals: Marginals
    component_weights: list[ComponentWeights]  # [tree]
    exact_totals: np.ndarray  # As in Family.
    grid: TimeGrid
    filters: Filters
    time_groups: TimeGroups
    trends: TableTrends
    shared_errors: SharedErrors
    constants: ErrorConstants
    cluster_sizes: np.ndarray  # It and the next are those of Family.
    drift_variances: np.ndarray
    rounding_ratio: float
    sample_weight: float  # The rows that one sampled row stands for, or 0 if the sample is not used.
    scale: float  # The model's unit of the measure, divided by that of the groups.
    dependence: float  # The root of the share of the query's columns' variance that the keys explain.
    filter_dependence: float  # The same for the filters' columns alone.
    group_ratio: float  # The number of groups, divided by that of the keys.
    persistence: float  # The share of a key's own variance that counts as bias, since other cells repeat it.
    independence: float  # The share of a cell's squared bias that counts as variance, since other windows lack it.
    shared_arrivals: (
        np.ndarray
    )  # [time level, (time variance, cut variance)] of the arrivals of a group's keys together.
    is_targeted: bool  # Whether it has so few keys that it may be aimed at an anomaly.
    grouped_time_share: float  # Of the table's rows in all time groups together, or 0 if there is only one.
    sampled_subsets: np.ndarray  # From `count_sampled_subsets`.
