"""Draws, thins and concatenates samples. `synopsis.priorities` defines their probabilities."""

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from draftmark.model.coding.reference import cap_outliers
from draftmark.model.fitting.plan import SizeFunction
from draftmark.model.jit import compile_helper, compile_kernel
from draftmark.model.synopsis.parts import Sample
from draftmark.model.synopsis.priorities import CODE_SHIFT, FRACTIONS, MAX_LEVEL, ONE_BITS

# The inclusion probability by [level, size code].
PROBABILITIES = np.minimum(1, FRACTIONS[:, None] / FRACTIONS)
# A plan budgets at most this multiple of a level's lowest probability. Otherwise, at a low sampling rate, a few huge
# values in its pilot would take the whole sample. `size_limits` bounds what such rows add.
_MAX_MEAN_SIZE = 16
_MAX_RATES = _MAX_MEAN_SIZE * FRACTIONS
_GOLDEN_RATIO = np.uint64(0x9E3779B97F4A7C15)
_MAX_FACTOR_SCALE, _BISECTION_COUNT = 1.6, 6
_MIN_MEAN_MAGNITUDE = 1e-300  # Its reciprocal, times any scale, is finite.
_CACHED_ROW_COUNT = 1024
_UNIFORM_BITS = 50  # The product of such a number and a fraction is exact in float64.


@np.errstate(over="ignore")
def _compute_capped_mean(magnitudes: np.ndarray) -> float:
    return float((cap_outliers(magnitudes) / len(magnitudes)).sum())


def learn_size_function(measures: np.ndarray, size_weight: float) -> SizeFunction:
    """`measures` is float64 [measure, pilot row], with NaN for NULL."""
    mean_magnitudes = np.array([_compute_capped_mean(np.abs(np.nan_to_num(values))) for values in measures])
    is_nonzero = mean_magnitudes >= _MIN_MEAN_MAGNITUDE
    factors = is_nonzero * np.sqrt(size_weight / max(len(measures), 1)) / np.where(is_nonzero, mean_magnitudes, 1)
    return _create_size_function(measures, factors)


def _create_size_function(measures: np.ndarray, factors: np.ndarray) -> SizeFunction:
    codes = compute_size_codes(measures, factors) if measures.shape[1] else np.zeros(1, np.uint8)
    return SizeFunction(factors, np.bincount(codes, minlength=MAX_LEVEL + 1) / len(codes))


def calibrate_sizes(function: SizeFunction, measures: np.ndarray, rate: float) -> SizeFunction:
    """Scale the factors of `function` so that a level samples just under `rate`. Levels alone are 14 to 25% apart."""
    low, high = 1 / _MAX_FACTOR_SCALE, _MAX_FACTOR_SCALE
    factors, function = function.factors, _create_size_function(measures, function.factors * low)
    level = choose_level(function.code_shares, rate)
    for _ in range(_BISECTION_COUNT):
        candidate = _create_size_function(measures, factors * (middle := np.sqrt(low * high)))
        if compute_expected_count(candidate.code_shares, level) <= rate:
            function, low = candidate, middle
        else:
            high = middle
    return function


def compute_expected_count(code_counts: np.ndarray, level: int) -> float:
    """Return the planned number of sampled rows, given the number of rows with each size code."""
    return float(min(PROBABILITIES[level] @ code_counts, _MAX_RATES[level] * code_counts.sum()))


def are_sizes_budgeted(code_counts: np.ndarray, level: int) -> bool:
    """Return whether `compute_expected_count` allows for the rows' full sizes."""
    return bool(PROBABILITIES[level] @ code_counts <= _MAX_RATES[level] * code_counts.sum())


def choose_level(code_counts: np.ndarray, max_expected_count: float) -> int:
    """Return the lowest level at which at most `max_expected_count` rows are expected in the sample."""
    expected_counts = np.minimum(PROBABILITIES @ code_counts, _MAX_RATES * code_counts.sum())
    return min(int(np.sum(expected_counts > max_expected_count * (1 + 1e-9))), MAX_LEVEL)


def filter_sample(sample: Sample, level: int, is_kept: np.ndarray | bool = True) -> Sample:
    """Return the rows of at least `level` for which `is_kept` is true."""
    indices = np.flatnonzero((sample.levels >= level) & is_kept)
    columns = sample.columns
    if len(indices) < len(sample.levels):
        columns = {name: values.take(indices) for name, values in columns.items()}
    return Sample(max(level, sample.level), columns, sample.size_codes[indices], sample.levels[indices])


def clear_sample(sample: Sample) -> Sample:
    """Return a sample without rows, which leaves any sample unchanged when the two are concatenated."""
    columns = {name: values[:0] for name, values in sample.columns.items()}
    return Sample(0, columns, sample.size_codes[:0], sample.levels[:0])


def concatenate_samples(samples: list[Sample]) -> Sample:
    """Return one sample of the highest level, with the columns that all of `samples` have."""
    level = max(sample.level for sample in samples)
    samples = [filter_sample(sample, level) for sample in samples]
    names = [name for name in samples[0].columns if all(name in sample.columns for sample in samples)]
    if len(nonempty := [sample for sample in samples if len(sample.levels)]) == 1:
        return replace(nonempty[0], columns={name: nonempty[0].columns[name] for name in names})
    columns = {name: pa.concat_arrays([sample.columns[name] for sample in samples]) for name in names}
    size_codes = np.concatenate([sample.size_codes for sample in samples])
    return Sample(level, columns, size_codes, np.concatenate([sample.levels for sample in samples]))


@compile_kernel
def compute_size_codes(measures: np.ndarray, factors: np.ndarray) -> np.ndarray:
    codes, squares = np.empty(measures.shape[1], np.uint8), np.empty(_CACHED_ROW_COUNT)
    for start in range(0, len(codes), _CACHED_ROW_COUNT):
        part = codes[start : start + _CACHED_ROW_COUNT]
        squares[:] = 1.0
        for index in range(len(measures)):
            values, factor = measures[index, start:], factors[index]
            for row in range(len(part)):
                square = (values[row] * factor) ** 2
                squares[row] += square if square > 0 else 0.0
        for row in range(len(part)):
            bits = int(np.float64(1 / np.sqrt(squares[row])).view(np.int64))
            part[row] = min(-((bits - ONE_BITS) >> CODE_SHIFT), MAX_LEVEL)
    return codes


@compile_helper
def _mix_bits(state: np.uint64) -> np.uint64:
    """The finalizer of SplitMix64."""
    state = (state ^ (state >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    state = (state ^ (state >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return state ^ (state >> np.uint64(31))


@compile_helper
def _draw_uniform(state: np.uint64) -> float:
    return float(np.int64(_mix_bits(state) >> np.uint64(64 - _UNIFORM_BITS))) * 2.0**-_UNIFORM_BITS


@compile_kernel
def draw_uniforms(seed: np.uint64, first_position: int, count: int) -> np.ndarray:
    """Return the numbers in [0, 1) of `count` consecutive row positions."""
    uniforms, origin = np.empty(count), _mix_bits(seed + _GOLDEN_RATIO)
    for row in range(count):
        uniforms[row] = _draw_uniform(origin + np.uint64(first_position + row) * _GOLDEN_RATIO)
    return uniforms


@compile_kernel
def derive_uniforms(row_ids: np.ndarray) -> np.ndarray:
    """Like `draw_uniforms`, for distinct positions that include a random offset."""
    uniforms = np.empty(len(row_ids))
    for row, row_id in enumerate(row_ids):
        uniforms[row] = _draw_uniform(np.uint64(row_id) * _GOLDEN_RATIO)
    return uniforms


@compile_kernel
def compute_levels(priorities: np.ndarray) -> np.ndarray:
    return np.minimum((ONE_BITS - 1 - priorities.view(np.int64)) >> CODE_SHIFT, MAX_LEVEL).astype(np.uint8)
