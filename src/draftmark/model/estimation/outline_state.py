"""What a sweep over the grids accumulates for each cell. It reads no sampled row, and is much smaller than a CELL.

A ranking outline bounds the pass's sum, or else its count, in any subset of the matching rows, and guesses that total.
A full outline is one vector of float64. It decides whether a cell needs a pass, and is its answer if it does not.
"""

from typing import Any

import numpy as np

from draftmark.model.estimation.cell_state import HIGH, LOW, ROWS, SUM, VALUES
from draftmark.model.estimation.grid_formulas import (
    GUESSED_ROWS,
    GUESSED_SUM,
    GUESSED_VALUES,
    HIGH_SUM,
    IS_OPEN,
    MAX_MATCH,
    MIN_MATCH,
    READ_ROWS,
    ROUNDING,
)
from draftmark.model.estimation.source_table import Selection
from draftmark.model.jit import compile_helper
from draftmark.model.vectors import broadcast, load_vector, select, store_vector, unpack_mask

RANKING_LIMIT, RANKING_GUESS, RANKING_FIELD_COUNT = range(3)

# The first fields of a full outline's parts. Those that a CELL has too mean the same, except that MODEL includes the
# resolved slices, and that the LOW of EXTREMES is negated.
LIMITS, MODEL, UNSUMMED_ROWS, SUM_ROUNDING, DEMAND, SUPPLY, DETAIL, EXTREMES = 0, 6, 9, 10, 11, 12, 13, 14
# The values of DETAIL: the most that an unresolved slice has besides its totals.
NO_DETAIL, HAS_BINS, HAS_ALL_ROWS = 0.0, 1.0, 2.0
_MAX_LANES = 1 << DETAIL | 3 << EXTREMES  # The others are sums.


@compile_helper
def fill_ranking_addends(has_value: bool, extent: Any, outputs: np.ndarray, addends: np.ndarray) -> None:
    """`outputs` are from `integrate_strata`. Fill a vector for each field."""
    limit, guess = outputs[2 * ROWS + HIGH], outputs[GUESSED_ROWS]
    is_occupied = limit != 0
    if has_value:
        limit = outputs[2 * SUM + HIGH] + outputs[ROUNDING]
        guess = outputs[GUESSED_SUM] if extent.has_sums else broadcast(0.0)
    addends[RANKING_LIMIT], addends[RANKING_GUESS] = select(is_occupied, limit, 0.0), select(is_occupied, guess, 0.0)


@compile_helper
def fill_outline_addends(selection: Selection, extent: Any, outputs: np.ndarray, addends: np.ndarray) -> None:
    """`outputs` are from `integrate_strata`. Fill a vector for each field."""
    is_open = outputs[IS_OPEN] != 0
    for output in range(2 * SUM + 2):
        addends[LIMITS + output] = outputs[output]
    addends[MODEL + ROWS] = select(is_open, outputs[GUESSED_ROWS], outputs[2 * ROWS + HIGH])
    for target, guessed, resolved in ((VALUES, GUESSED_VALUES, 2 * VALUES + HIGH), (SUM, GUESSED_SUM, HIGH_SUM)):
        guess = outputs[guessed] if extent.has_sums else broadcast(0.0)
        addends[MODEL + target] = select(is_open, guess, outputs[resolved])
    addends[UNSUMMED_ROWS] = select(is_open & (extent.has_sums == 0), outputs[GUESSED_ROWS], 0.0)
    addends[SUM_ROUNDING] = select(outputs[2 * ROWS + HIGH] != 0, outputs[ROUNDING], 0.0)
    addends[DEMAND] = select(is_open, outputs[READ_ROWS] * selection.mean_size, 0.0)
    addends[SUPPLY] = select(is_open, outputs[READ_ROWS] * selection.sample_rate, 0.0)
    detail = HAS_ALL_ROWS if selection.sample_rate >= 1 else HAS_BINS if extent.bin_level >= 0 else NO_DETAIL
    addends[DETAIL] = select(is_open, detail, NO_DETAIL)
    addends[EXTREMES + LOW], addends[EXTREMES + HIGH] = -outputs[MIN_MATCH], outputs[MAX_MATCH]


@compile_helper
def add_outline(addend: int, outline: int) -> None:
    """The arguments are the addresses of two full outlines."""
    old, new = load_vector(outline, 0, np.float64), load_vector(addend, 0, np.float64)
    store_vector(outline, 0, select(unpack_mask(_MAX_LANES), max(old, new), old + new))
