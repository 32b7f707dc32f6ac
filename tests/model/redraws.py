"""Judges coverage over redraws of the sample, since an honest interval misses on some draws.

A check that fails on its first draw pools further draws, and the draws that failed still count.
FIRST_DRAW selects other samples, and MIN_DRAW_COUNT pools at least that many:

    FIRST_DRAW=1000 MIN_DRAW_COUNT=50 pytest tests/model/test_rare_rows.py
"""

import itertools
import math
import os
from collections import Counter

import numpy as np

MISS_RATE = 0.05
FIRST_DRAW = int(os.environ.get("FIRST_DRAW", "0"))
MIN_DRAW_COUNT = int(os.environ.get("MIN_DRAW_COUNT", "1"))
MAX_FURTHER_DRAW_COUNT = 100

# A sequential probability ratio test of a cell's miss rate: MISS_RATE against five times that.
_MISS_SCORE, _COVER_SCORE = math.log(5), math.log((1 - 5 * MISS_RATE) / (1 - MISS_RATE))
_FAILING_SCORE = math.log(1000)


def assert_mean_at_most(limits, measure_draw, min_draw_count=1):
    """`measure_draw` maps the index of a draw to a number, or to one number for each of `limits`."""
    values, min_draw_count = [], max(min_draw_count, MIN_DRAW_COUNT)
    for draw in range(min_draw_count - 1 + MAX_FURTHER_DRAW_COUNT):
        values.append(measure_draw(draw))
        if len(values) >= min_draw_count and np.all(np.mean(values, 0) <= limits):
            return
    raise AssertionError(f"the mean of {len(values)} draws is {np.mean(values, 0)}, and the limit is {limits}")


def assert_each_cell_covers(list_missed_cells):
    """Redraw until each cell that missed is shown to have the stated rate, and fail if one is shown to miss more often.

    `list_missed_cells` maps the index of a draw to hashable cells.
    """
    miss_counts = Counter(cell for draw in range(MIN_DRAW_COUNT) for cell in list_missed_cells(draw))
    for draw_count in itertools.count(MIN_DRAW_COUNT):
        for cell, miss_count in list(miss_counts.items()):
            score = miss_count * _MISS_SCORE + (draw_count - miss_count) * _COVER_SCORE
            assert score < _FAILING_SCORE, f"{cell} missed in {miss_count} of {draw_count} draws"
            if score <= 0:
                del miss_counts[cell]
        if not miss_counts:
            return
        miss_counts.update(cell for cell in list_missed_cells(draw_count) if cell in miss_counts)


def assert_summaries_cover(summarize_draw):
    """`summarize_draw` maps the index of a draw to rows of `summarize_cells`, in the same order for each draw."""

    def measure_draw(draw):
        summaries = summarize_draw(draw)
        for summary in summaries:
            assert summary["zero_width_misses"] == summary["missing"] == summary["empty_unmarked"] == 0, summary
        return [(100 - summary["query_cover_95"], summary["query_gross"] or 0) for summary in summaries]

    assert_mean_at_most((100 * MISS_RATE, 0.1), measure_draw)
