"""Verifies that the parts of a synopsis describe the same values.

A window and a subtraction join parts that were fitted at different times. Their rows are the same, but a value can
differ: a dropped generated column reads as NULL, a learned measure is NULL in each chunk in which one row fails, and a
plan decides which columns the sample has.
"""

import numpy as np

from draftmark.catalog.schema import LEARNED_NAME_PREFIX
from draftmark.model.fitting.learned_controls import is_defined
from draftmark.model.fitting.resolutions import count_strata
from draftmark.model.synopsis.parts import ColumnSummary, Synopsis
from draftmark.model.synopsis.structure import NULL_BIN


class InconsistentPartsError(ValueError):
    """The rows must be fitted again, with a new sample."""


class MissingSampleColumnError(InconsistentPartsError):
    """A column has strata, but the sample lacks it."""


def verify_summaries(report: Synopsis, deltas: Synopsis) -> None:
    """Both have the same rows and schema. A deletion may have left wider limits in `deltas`."""
    for name, summary in report.summaries.items():
        if name.startswith(LEARNED_NAME_PREFIX):
            if not is_defined(report, name):  # No query reads it.
                continue
            if not is_defined(deltas, name):
                raise InconsistentPartsError("a learned measure is defined in the rows, but not in their deltas")
        other = deltas.summaries[name]
        null_counts = summary.row_counts[NULL_BIN], other.row_counts[NULL_BIN]
        if null_counts[0] != null_counts[1]:
            raise InconsistentPartsError(f"column {name!r} has {null_counts[0]} NULLs, and in deltas {null_counts[1]}")
        if null_counts[0] < report.row_count:
            (low, high), (min_low, max_high) = _find_limits(summary), _find_limits(other)
            if low < min_low or high > max_high:
                raise InconsistentPartsError(f"column {name!r} has values outside the limits in its deltas")


def _find_limits(summary: ColumnSummary) -> tuple[float, float]:
    bins = 1 + np.flatnonzero(summary.row_counts[1:])
    return summary.minimums[bins].min(), summary.maximums[bins].max()


def verify_sample(synopsis: Synopsis) -> None:
    """Each sampled row must be counted in the stratum of each of its categories, and each sampled NULL as a NULL."""
    columns = synopsis.sample.columns
    for stratum_set in synopsis.stratum_sets:
        if missing_names := [name for name in stratum_set.columns if name not in columns]:
            raise MissingSampleColumnError(f"column {missing_names[0]!r} has strata, but the sample lacks it")
        if len(stratum_set.columns) == 1:
            (name,), codes, row_counts = count_strata(stratum_set)
            code_count = len(synopsis.dictionaries[name])
            sampled_counts = np.bincount(columns[name].to_numpy(), minlength=code_count)
            if (sampled_counts > np.bincount(codes[0], row_counts, code_count)).any():
                raise InconsistentPartsError(f"a value of column {name!r} has more sampled rows than rows")
    for name in synopsis.summaries.keys() & columns.keys():
        is_read = not name.startswith(LEARNED_NAME_PREFIX) or is_defined(synopsis, name)
        if is_read and columns[name].null_count > synopsis.summaries[name].row_counts[NULL_BIN]:
            raise InconsistentPartsError(f"column {name!r} has more sampled NULLs than NULLs")


def verify_counts(synopsis: Synopsis) -> None:
    """A subtraction of values that the synopsis did not have leaves a negative count, or strata with too many rows."""
    if any((summary.row_counts < 0).any() for summary in synopsis.summaries.values()):
        raise InconsistentPartsError("a column's summary has a negative row count")
    null_indices = [index for index, moment in enumerate(synopsis.moments) if moment.kind == "nulls"]
    for stratum_set in synopsis.stratum_sets:
        if (row_count := count_strata(stratum_set).row_counts.sum()) != synopsis.row_count:
            raise InconsistentPartsError(f"the strata of {stratum_set.columns} have {row_count:.0f} rows")
        for values in (grid.values for tier in stratum_set.tiers for grid in (tier.totals, tier.bins) if grid):
            row_counts = values[..., 0]
            null_counts = (values[..., index] for index in null_indices if index < values.shape[-1])
            if (row_counts < 0).any() or any(((each < 0) | (each > row_counts)).any() for each in null_counts):
                raise InconsistentPartsError(f"a grid of {stratum_set.columns} has an impossible count")
