"""Counter-based random numbers, so that any row can be generated without its predecessors."""

import math
from statistics import NormalDist

import numpy as np

from draftmark.model.jit import compile_kernel

_GOLDEN_GAMMA = np.uint64(0x9E3779B97F4A7C15)
_NORMAL_BIN_COUNT = 2048
_NORMAL_QUANTILES = np.array([NormalDist().inv_cdf(index / _NORMAL_BIN_COUNT) for index in range(1, _NORMAL_BIN_COUNT)])

ALIAS_DTYPE = np.dtype([("probability", np.float32), ("alias", np.int32)])


@compile_kernel
def _mix_bits(bits: np.uint64) -> np.uint64:
    """The SplitMix64 output function."""
    bits = (bits ^ (bits >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    bits = (bits ^ (bits >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return bits ^ (bits >> np.uint64(31))


@compile_kernel
def derive_row_state(seed: int, row_index: int) -> np.uint64:
    return _mix_bits(_mix_bits(np.uint64(seed) + _GOLDEN_GAMMA) + np.uint64(row_index) * _GOLDEN_GAMMA)


@compile_kernel
def draw_uniform(state: np.uint64, stream: int) -> float:
    """Return a value in (0, 1). Different values of `stream` give independent draws from one `state`."""
    bits = _mix_bits(state + np.uint64(stream + 1) * _GOLDEN_GAMMA)
    return (float(np.int64(bits >> np.uint64(12))) + 0.5) * 2.0**-52


@compile_kernel
def draw_normal(state: np.uint64, stream: int) -> float:
    """Return a near-normal value: interpolated quantiles, with exponential tails in the two outermost bins."""
    position = draw_uniform(state, stream) * _NORMAL_BIN_COUNT
    index = int(position)
    fraction = position - index
    edge = _NORMAL_QUANTILES[-1]
    if index == 0:
        return -edge + math.log(fraction) / edge
    if index == _NORMAL_BIN_COUNT - 1:
        return edge - math.log(1 - fraction) / edge
    return _NORMAL_QUANTILES[index - 1] * (1 - fraction) + _NORMAL_QUANTILES[index] * fraction


@compile_kernel
def draw_index(state: np.uint64, stream: int, alias_table: np.ndarray) -> int:
    position = draw_uniform(state, stream) * len(alias_table)
    index = int(position)
    entry = alias_table[index]
    return index + (entry["alias"] - index) * (position - index >= entry["probability"])  # Branch-free.


@compile_kernel
def draw_poisson(state: np.uint64, stream: int, mean: float) -> int:
    """Invert the distribution function, in time proportional to `mean`."""
    value, probability, remainder = 0, math.exp(-mean), draw_uniform(state, stream)
    while remainder > probability > 0:
        remainder -= probability
        value += 1
        probability *= mean / value
    return value


def build_alias_table(weights: np.ndarray) -> np.ndarray:
    """Return the table with which `draw_index` samples indices in proportion to `weights` (Walker's method)."""
    table = np.empty(len(weights), ALIAS_DTYPE)
    table["probability"], table["alias"] = _pair_aliases(weights * (len(weights) / weights.sum()))
    return table


@compile_kernel
def _pair_aliases(masses: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    aliases = np.arange(len(masses))
    small_indices = [index for index in range(len(masses)) if masses[index] < 1]
    large_indices = [index for index in range(len(masses)) if masses[index] >= 1]
    while small_indices and large_indices:
        small, large = small_indices.pop(), large_indices[-1]
        aliases[small] = large
        masses[large] -= 1 - masses[small]
        if masses[large] < 1:
            small_indices.append(large_indices.pop())
    return masses, aliases


def compute_zipf_weights(count: int, exponent: float = 1.0) -> np.ndarray:
    weights = np.arange(1, count + 1, dtype=np.float64) ** -exponent
    return weights / weights.sum()


def draw_zipf_indices(random: np.random.Generator, count: int, size: int, exponent: float = 1.0) -> np.ndarray:
    return random.choice(count, size, p=compute_zipf_weights(count, exponent))
