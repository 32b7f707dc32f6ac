"""Bounds a sample whose rows are larger than their plan expects. See journal/bugs/large-values-thin-the-sample.md.

A higher level would spread to every sample that this one is added to. So the level stays, and the sizes are divided
by a power of two instead, down to less than 2. Each sampled row stores its size, so its probability remains known.
"""

from bisect import bisect_left

import msgspec
import numpy as np
from msgspec.structs import replace

from draftmark.catalog.replaced_rows import SEQUENCE_COLUMN, has_sequence_numbers
from draftmark.model.fitting.columns import read_numbers
from draftmark.model.fitting.sampling import PROBABILITIES, derive_uniforms, draw_uniforms, filter_sample
from draftmark.model.synopsis.parts import ColumnSummary, Synopsis
from draftmark.model.synopsis.priorities import CODE_SHIFT, FRACTIONS, LEVELS_PER_OCTAVE, MAX_LEVEL, ONE_BITS

_MAX_OCTAVE_COUNT = MAX_LEVEL // LEVELS_PER_OCTAVE
_CODES, _OCTAVE_COUNTS = np.arange(MAX_LEVEL + 1), np.arange(_MAX_OCTAVE_COUNT + 1)
# The size code by [octaves of the divisor, size code].
_DIVIDED_CODES = np.maximum(_CODES - LEVELS_PER_OCTAVE * _OCTAVE_COUNTS[:, None], _CODES % LEVELS_PER_OCTAVE)
_BURST_HOST_COUNT, _MIN_BURST_ROW_COUNT = 4, 256
_ROUNDING_MARGIN = 1 + 2.0**-50
_REDRAW_SALT = 0x726564726177 << 16


class SampleExcess(msgspec.Struct, frozen=True):
    """A report or a file may sample `factor` times its planned rows, plus `row_count` for a burst of large values."""

    factor: float = 4.0
    row_count: int = 8192

    def divide_rows(self, host_count: int) -> "SampleExcess":
        """Return the limit of each report of a job. A burst is mostly on few hosts."""
        row_count = max(self.row_count * _BURST_HOST_COUNT // host_count, _MIN_BURST_ROW_COUNT)
        return SampleExcess(self.factor, min(row_count, self.row_count))


def limit_size_codes(size_codes: np.ndarray, level: int, max_expected_count: float) -> tuple[np.ndarray, float]:
    """Return the largest size codes under which at most `max_expected_count` rows are expected, and that number."""
    code_counts = np.bincount(size_codes, minlength=MAX_LEVEL + 1)
    if (expected_count := float(PROBABILITIES[level] @ code_counts)) <= max_expected_count:
        return size_codes, expected_count
    expected_counts = PROBABILITIES[level].take(_DIVIDED_CODES) @ code_counts
    octave_count = min(int(np.sum(expected_counts > max_expected_count)), _MAX_OCTAVE_COUNT)
    return _DIVIDED_CODES[octave_count].astype(np.uint8).take(size_codes), float(expected_counts[octave_count])


def limit_sample(synopsis: Synopsis, max_row_count: float, seed: int) -> Synopsis:
    """Divide the sizes until at most `max_row_count` rows remain sampled, or all sizes are below 2.

    The divisor depends on the draw, but not on the priority of any row that it keeps: that row counts for all smaller
    divisors too. So the kept rows have the probabilities of a fixed divisor, as in priority sampling. `seed` must
    differ between all synopses that a query can combine.
    """
    sample = synopsis.sample
    if len(sample.levels) <= max_row_count or not sample.level:
        return synopsis
    levels = _extend_levels(synopsis, seed)

    def compute_levels(octave_count: int) -> np.ndarray:
        return levels - (_CODES - _DIVIDED_CODES[octave_count]).take(sample.size_codes)

    def is_within_limit(octave_count: int) -> bool:
        return int(np.count_nonzero(compute_levels(octave_count) >= sample.level)) <= max_row_count

    octave_count = bisect_left(range(_MAX_OCTAVE_COUNT), True, key=is_within_limit)
    divided = replace(
        sample,
        size_codes=_DIVIDED_CODES[octave_count].astype(np.uint8).take(sample.size_codes),
        levels=compute_levels(octave_count).clip(0, MAX_LEVEL).astype(np.uint8),
    )
    has_max_size = bool((sample.size_codes == MAX_LEVEL).any())
    summaries = {name: _scale_limits(each, octave_count, has_max_size) for name, each in synopsis.summaries.items()}
    return replace(synopsis, summaries=summaries, sample=filter_sample(divided, sample.level))


def _extend_levels(synopsis: Synopsis, seed: int) -> np.ndarray:
    """Return the rows' levels without their upper limit, which hides the uniform numbers of the rows that reach it."""
    sample = synopsis.sample
    levels, rows = sample.levels.astype(np.int64), np.flatnonzero(sample.levels == MAX_LEVEL)
    if has_sequence_numbers(synopsis.schema):
        uniforms = derive_uniforms(read_numbers(sample.columns[SEQUENCE_COLUMN].take(rows))[0])
        priorities = uniforms * FRACTIONS.take(sample.size_codes[rows])
    else:
        priorities = draw_uniforms(np.uint64(seed ^ _REDRAW_SALT), 0, len(rows)) * FRACTIONS[MAX_LEVEL]
    levels[rows] = (ONE_BITS - 1 - priorities.view(np.int64)) >> CODE_SHIFT
    return levels


def _scale_limits(summary: ColumnSummary, octave_count: int, has_max_size: bool) -> ColumnSummary:
    """The limits of `summary` do not hold for rows of the largest size, but must once their sizes are divided."""
    has_values = summary.row_counts[1:] > 0
    low, high = summary.minimums[1:][has_values].min(initial=0), summary.maximums[1:][has_values].max(initial=0)

    def scale_limit(limit: float, extreme: float) -> float:
        limit = max(limit, extreme * FRACTIONS.item(MAX_LEVEL) * has_max_size)
        return min(limit * 2.0**octave_count, extreme) * _ROUNDING_MARGIN

    return replace(
        summary,
        max_scaled_negative=scale_limit(summary.max_scaled_negative, -float(low)),
        max_scaled_positive=scale_limit(summary.max_scaled_positive, float(high)),
    )
