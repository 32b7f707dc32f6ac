"""One pass: estimates every cell's rows, and the count, sum and mean of one value, from all synopses."""

import ctypes
from collections.abc import Callable, Mapping
from typing import NamedTuple

import numpy as np

from draftmark.concurrency.query_budget import charge_bytes, check_budget
from draftmark.model.estimation.allocation import NO_RANKING, Effort, Ranking, find_contenders
from draftmark.model.estimation.cell_state import CELL, RESIDUALS, SLICE
from draftmark.model.estimation.compiled_sources import CompiledSources
from draftmark.model.estimation.intervals import MAX_MAGNITUDE, MIN_MAGNITUDE
from draftmark.model.estimation.rounds import INTERRUPTED, PassSettings, run_rounds
from draftmark.model.estimation.time_extents import EXTENT, TimeRanges
from draftmark.model.estimation.unread_cells import CellResults, create_results

_NO_CELLS = np.empty(0, CELL), np.empty(0, RESIDUALS)


class PassRequest(NamedTuple):
    compiled: CompiledSources
    ranges: TimeRanges
    settings: PassSettings
    targets: np.ndarray  # Those of ROWS, VALUES, SUM and MEAN that need an estimate.
    # By synopsis, what computes the items of its sources' columns that are about to be read, from their row indices.
    buffer_fillers: Mapping[int, Callable[[np.ndarray], None]]
    unpredicted: tuple[np.ndarray, np.ndarray] = _NO_CELLS  # CELL and RESIDUALS of rows whose prediction is 0.


class PassResult(NamedTuple):
    cells: CellResults
    read_row_count: float
    ranking: Ranking  # For the query's further passes.


def run_pass(request: PassRequest, quantile: float, effort: Effort, ranking: Ranking = NO_RANKING) -> PassResult:
    (compiled, ranges, settings, targets, buffer_fillers, unpredicted), errors = request, []

    def prepare_scan(synopsis_index: int, address: int, row_count: int) -> bool:
        """The kernel must free its arrays before an error is raised."""
        try:
            check_budget()
            if row_count:
                buffer_fillers[synopsis_index](np.array((ctypes.c_int64 * row_count).from_address(address)))
        except BaseException as error:
            errors.append(error)
        return not errors

    magnitude = max(-compiled.min_match, compiled.max_match, 0.0)
    if len(unpredicted[0]):
        magnitude = (unpredicted[0]["extremes"] * [-1, 1]).max(initial=magnitude)
    if magnitude and not MIN_MAGNITUDE < magnitude < MAX_MAGNITUDE:
        quantile = np.inf  # Only the hard limits remain.
    range_bytes = compiled.tier_count * EXTENT.itemsize + compiled.stratum_count * SLICE.itemsize
    cell_bytes = 768 + 64 * settings.feature_count
    charge_bytes(len(ranges.groups) * range_bytes + settings.cell_count * cell_bytes, "the groups and their strata")
    results = create_results(settings.cell_count)
    read_row_count = run_rounds(
        compiled.table, ranges, settings, targets, unpredicted, quantile, effort, ranking, id(prepare_scan), results
    )
    if read_row_count == INTERRUPTED:
        raise errors.pop() if errors else KeyboardInterrupt  # Only a signal can raise outside the `try` block.
    if ranking.cell_count:
        ranking = Ranking(is_contender=find_contenders(ranking, results.intervals))
    return PassResult(results, read_row_count, ranking)
