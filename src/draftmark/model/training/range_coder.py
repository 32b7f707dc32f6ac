"""An adaptive binary range coder. The sender and the receiver make the same `exchange` calls, which return the value.

Each context depends on the values before it, so coding has to run inside the kernels that predict them.
"""

from typing import NamedTuple

import numpy as np

from draftmark.model.simd.lanes import compile_inline

ENCODE, DECODE = range(2)
KIND_COUNT = 16

_MODE, _LOW, _HIGH, _CODE, _POSITION, _RANDOM = range(6)
_CONTEXTS_PER_KIND = 128
_MAX_EXPONENT = 48
_MASK = 0xFFFFFFFF
_ONE = 1 << 16
_MAX_ADAPTATION_COUNT = 250


class Coder(NamedTuple):
    state: np.ndarray
    buffer: np.ndarray
    statistics: np.ndarray  # [context, decision, (probability of 1, observation count)]


def create_coder(mode: int, seed: int) -> Coder:
    """Both sides must pass the same `seed`, from which they derive the dither."""
    state = np.array([mode, 0, 0, 0, 0, np.random.default_rng(seed).integers(2**62)], np.int64)
    statistics = np.zeros((KIND_COUNT * _CONTEXTS_PER_KIND, 3 * _MAX_EXPONENT, 2), np.int32)
    statistics[..., 0] = _ONE // 2
    return Coder(state, np.empty(0, np.uint8), statistics)


def start_stream(coder: Coder, buffer: np.ndarray) -> Coder:
    """Return a coder that writes or reads `buffer`, and continues with the statistics and the dither of `coder`."""
    is_decoding = coder.state[_MODE] == DECODE
    coder.state[[_LOW, _HIGH, _CODE, _POSITION]] = 0, _MASK, int.from_bytes(buffer[:4].tobytes()), 4 * is_decoding
    return coder._replace(buffer=buffer)


def finish_encoding(coder: Coder) -> np.ndarray:
    size = int(coder.state[_POSITION])
    if size > len(coder.buffer):
        raise ValueError(f"the block takes {size} bytes, but the coder's buffer has {len(coder.buffer)}")
    return np.append(coder.buffer[:size], np.frombuffer(int(coder.state[_LOW]).to_bytes(4), np.uint8))


@compile_inline
def exchange_bit(coder: Coder, kind: int, context: int, decision: int, bit: bool) -> bool:
    state, buffer, statistics = coder
    index = kind * _CONTEXTS_PER_KIND + context
    probability, count = statistics[index, decision, 0], statistics[index, decision, 1]
    low, high = state[_LOW], state[_HIGH]
    middle = low + ((high - low) * probability >> 16)
    if state[_MODE] == DECODE:
        bit = state[_CODE] <= middle
    low, high = (low, middle) if bit else (middle + 1, high)
    step = np.float32((_ONE - 32 if bit else 32) - probability) / np.float32(count + 2)
    statistics[index, decision, 0] = probability + np.int32(step)
    statistics[index, decision, 1] = min(count + 1, _MAX_ADAPTATION_COUNT)
    while (low ^ high) >> 24 == 0:
        position = min(state[_POSITION], len(buffer) - 1)
        if state[_MODE] == DECODE:
            state[_CODE] = (state[_CODE] << 8 & _MASK) | buffer[position]
        else:
            buffer[position] = high >> 24
        state[_POSITION] += 1
        low, high = low << 8 & _MASK, (high << 8 & _MASK) | 0xFF
    state[_LOW], state[_HIGH] = low, high
    return bit


@compile_inline
def _exchange_integer(coder: Coder, kind: int, context: int, value: int) -> int:
    """Exchange the Elias gamma code of 0, 1, -1, 2 and so on."""
    code, exponent = 2 * value if value > 0 else 1 - 2 * value, 0
    while exponent < _MAX_EXPONENT - 1 and exchange_bit(coder, kind, context, 3 * exponent, code >> exponent > 1):
        exponent += 1
    result = 1
    for shift in range(exponent - 1, -1, -1):
        decision = 3 * exponent + (1 if result == 1 else 2)
        result = 2 * result + exchange_bit(coder, kind, context, decision, code >> shift & 1 == 1)
    return -(result >> 1) if result & 1 else result >> 1


@compile_inline
def exchange_count(coder: Coder, kind: int, context: int, count: float, total: float, share: float) -> float:
    """Exchange without loss a `count` that is expected to be the `share` of `total`. `context` is below 4."""
    expected = total * share
    center = np.rint(expected)
    sign = 1 if expected >= center else -1
    # The exponent and first mantissa bit of the variance.
    magnitude = int(np.float32(expected * (1 - share)).view(np.int32) >> 22) - 2 * 120
    context = 32 * context + min(max(magnitude, 0), 31)
    return center + sign * _exchange_integer(coder, kind, context, sign * int(count - center))


@compile_inline
def exchange_partition(coder: Coder, kind: int, counts: np.ndarray, total: float, priors: np.ndarray) -> None:
    """Exchange in place `counts` whose sum is the known `total`, and which are expected in proportion to `priors`."""
    remaining_prior, context = 0.0, 0
    for prior in priors:
        remaining_prior += prior
    for index in range(len(counts)):
        if total == 0 or index == len(counts) - 1:
            counts[index] = total
            return
        share = min(priors[index] / max(remaining_prior, 1e-9), 1)
        counts[index] = count = exchange_count(coder, kind, context, counts[index], total, share)
        surprise = (count - total * share) / np.sqrt(total * share + 0.1)
        context = 0 if abs(surprise) < 1 else 1 if surprise < 0 else 2 if surprise < 3 else 3
        total, remaining_prior = total - count, remaining_prior - priors[index]


@compile_inline
def exchange_real(coder: Coder, kind: int, context: int, value: float, expected: float, step: float) -> float:
    """Return `value` with an independent, uniform error of at most `step` / 2, by subtractive dither.

    `context` is below 32.
    """
    coder.state[_RANDOM] = coder.state[_RANDOM] * 6364136223846793005 + 1442695040888963407
    dither = (coder.state[_RANDOM] >> 40) / 2.0**24
    sign = 1 if dither >= 0 else -1
    integer = sign * int(min(max(np.rint((value - expected) / step + dither), -(2.0**45)), 2.0**45))
    integer = sign * _exchange_integer(coder, kind, 4 * context + int(7.99 * abs(dither)), integer)
    return expected + (integer - dither) * step
